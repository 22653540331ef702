package main

import (
	"crypto/sha1"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"net/url"
	"slices"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
)

// fitsItsAddress says whether a member's id is the hash of its URL, as a founder's is, or its URL has the checksum
// that `ferry log-move` puts there.
func fitsItsAddress(member *membership.Member) bool {
	urls, err := types.NewURLs(member.PeerURLs)
	if err != nil || len(urls) != 1 {
		return false
	}
	sum := sha256.Sum256([]byte(member.ID.String() + " " + urls[0].Host))
	hasMoved := member.PeerURLs[0] == "https://"+hex.EncodeToString(sum[:8])+"@"+urls[0].Host
	return hasMoved || membership.NewMember(member.Name, urls, clusterName, nil).ID == member.ID
}

// memberAt finds the member that a database lists at this URL, whether or not it has moved there.
func memberAt(roster map[types.ID]*membership.Member, peerURL string) (*membership.Member, error) {
	for _, member := range roster {
		if len(member.PeerURLs) != 1 {
			continue
		}
		if listed, err := url.Parse(member.PeerURLs[0]); err == nil && "https://"+listed.Host == peerURL {
			return member, nil
		}
	}
	return nil, fmt.Errorf("the log has no member at %s: give every member the same --members, or see `ferry log-move`", peerURL)
}

// clusterIDOf is the id that etcd gave the log when these members founded it. Moving one changes no id.
func clusterIDOf(members []*membership.Member) uint64 {
	var ids []byte
	for _, id := range slices.Sorted(slices.Values(allVote(members).Voters)) {
		ids = binary.BigEndian.AppendUint64(ids, id)
	}
	sum := sha1.Sum(ids)
	return binary.BigEndian.Uint64(sum[:8])
}
