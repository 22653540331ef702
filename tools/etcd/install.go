package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sort"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/pkg/v3/pbutil"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"golang.org/x/sys/unix"
)

// install replaces a member's disk with one built around the database that write puts in staging, and the Raft log that it returns.
func install(dir string, cluster *membership.RaftCluster, peerURL string, write func(staging string) (*raftLog, error)) error {
	staging := filepath.Join(dir, "staging")
	if err := os.RemoveAll(staging); err != nil {
		return err
	}
	defer os.RemoveAll(staging)
	if err := os.MkdirAll(datadir.ToSnapDir(staging), 0o700); err != nil {
		return err
	}
	log, err := write(staging)
	if err != nil {
		return err
	}
	if err := errors.Join(writeLog(staging, cluster, peerURL, log), syncDir(datadir.ToSnapDir(staging))); err != nil {
		return err
	}
	return exchange(datadir.ToMemberDir(staging), datadir.ToMemberDir(dir))
}

// writeLog writes a Raft log in the name of the member at peerURL.
func writeLog(dir string, cluster *membership.RaftCluster, peerURL string, from *raftLog) error {
	db := backend.NewDefaultBackend(zap.NewNop(), datadir.ToBackendFileName(dir))
	defer db.Close()
	roster, _ := schema.NewMembershipBackend(zap.NewNop(), db).MustReadMembersFromBackend()
	var members []*membership.Member
	var self uint64
	for _, wanted := range cluster.Members() {
		// The list has no digest, but its addresses are known beforehand.
		member, err := memberAt(roster, wanted.PeerURLs[0])
		if err != nil {
			return err
		}
		members = append(members, member)
		if wanted.PeerURLs[0] == peerURL {
			self = uint64(member.ID)
		}
	}
	sort.Sort(membership.MembersByID(members))
	clusterID := clusterIDOf(members)

	identity := pbutil.MustMarshalMessage(&etcdserverpb.Metadata{NodeID: &self, ClusterID: &clusterID})
	log, err := wal.Create(zap.NewNop(), datadir.ToWALDir(dir), identity)
	if err != nil {
		return err
	}
	return errors.Join(
		log.SaveSnapshot(&walpb.Snapshot{Index: &from.startIndex, Term: &from.startTerm, ConfState: allVote(members)}),
		// The member may have voted in this term. A vote for itself keeps it from voting again.
		log.Save(&raftpb.HardState{Term: &from.term, Vote: &self, Commit: &from.commit}, from.entries),
		log.Close(),
	)
}

// exchange swaps two directories in one step, so that a crash here never costs the log a good disk.
func exchange(fresh, old string) error {
	if err := os.MkdirAll(old, 0o700); err != nil {
		return err
	}
	if err := unix.Renameat2(unix.AT_FDCWD, fresh, unix.AT_FDCWD, old, unix.RENAME_EXCHANGE); err != nil {
		return fmt.Errorf("exchanging %s with %s: %w", fresh, old, err)
	}
	return syncDir(filepath.Dir(old))
}

func syncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
