package main

import (
	"flag"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
)

const foundingIndex, foundingTerm = 1, 1

const clusterName = "ferry"

// foundDisk writes the beginning of a log, which comes out the same on every member.
//
// etcd could do that itself, but first asks each peer about itself. Members that start together all
// ask before any answers, and wait two seconds for each other.
func foundDisk(args []string) error {
	flags := flag.NewFlagSet("found-disk", flag.ExitOnError)
	dir := flags.String("data-dir", "", "the member's disk")
	peerURL := flags.String("peer-url", "", "the member's own peer URL")
	members := flags.String("initial-cluster", "", "every member, as NAME=PEER-URL,...")
	flags.Parse(args)

	cluster, err := clusterOf(*members)
	if err != nil {
		return err
	}
	return install(*dir, cluster, *peerURL, func(staging string) (*raftLog, error) {
		return logFrom(foundingIndex, foundingTerm), writeMembers(datadir.ToBackendFileName(staging), cluster.Members())
	})
}

// clusterOf gives the log and its members their ids, which follow from their addresses.
func clusterOf(members string) (*membership.RaftCluster, error) {
	urls, err := types.NewURLsMap(members)
	if err != nil {
		return nil, err
	}
	return membership.NewClusterFromURLsMap(zap.NewNop(), clusterName, urls)
}

func writeMembers(path string, members []*membership.Member) error {
	db := backend.NewDefaultBackend(zap.NewNop(), path)
	roster := schema.NewMembershipBackend(zap.NewNop(), db)
	roster.MustCreateBackendBuckets()
	for _, member := range members {
		roster.MustSaveMemberToBackend(member)
	}
	tx := db.BatchTx()
	tx.LockOutsideApply()
	schema.UnsafeCreateMetaBucket(tx)
	schema.UnsafeUpdateConsistentIndex(tx, foundingIndex, foundingTerm)
	schema.MustUnsafeSaveConfStateToBackend(zap.NewNop(), tx, allVote(members))
	tx.Unlock()
	return db.Close()
}

func allVote(members []*membership.Member) *raftpb.ConfState {
	state := &raftpb.ConfState{}
	for _, member := range members {
		state.Voters = append(state.Voters, uint64(member.ID))
	}
	return state
}
