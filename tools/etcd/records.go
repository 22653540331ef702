package main

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/pkg/v3/pbutil"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/raft/v3/raftpb"
)

// versions are those that an etcd of Ferry's has ever written. A log has the first until its members have met.
var versions = []string{"3.0.0", "3.7.0"}

// records is what etcd keeps for itself in the database. None has a digest, but each is known beforehand, or follows
// from something that has one. Ferry uses no leases and no accounts, and never adds or removes a member.
type records struct {
	// index and term are those of the last entry of the Raft log that the database has taken in.
	index, term uint64
	compacted   int64
	isAlarmed   bool
	members     map[types.ID]*membership.Member
	voters      []uint64
}

func (r *records) add(bucket string, key, value []byte) error {
	isSound := false
	switch name := bucket + "/" + string(key); {
	case name == "meta/consistent_index" && len(value) == 8:
		r.index, isSound = binary.BigEndian.Uint64(value), true
	case name == "meta/term" && len(value) == 8:
		r.term, isSound = binary.BigEndian.Uint64(value), true
	case name == "meta/scheduledCompactRev", name == "meta/finishedCompactRev":
		revision := mvcc.BytesToRev(value)
		r.compacted, isSound = max(r.compacted, revision.Main), revision.Sub == 0
	case name == "meta/confState":
		var state raftpb.ConfState
		isSound = decodeExactly(value, &state)
		r.voters = state.Voters
	case name == "meta/storageVersion", name == "cluster/clusterVersion":
		isSound = slices.Contains(versions, string(value))
	case name == "auth/authRevision":
		isSound = bytes.Equal(value, binary.BigEndian.AppendUint64(nil, 1))
	case bucket == "members":
		return r.addMember(key, value)
	case bucket == "alarm":
		var alarm etcdserverpb.AlarmMember
		pbutil.MustUnmarshalMessage(&alarm, key)
		r.isAlarmed, isSound = true, alarm.Alarm == etcdserverpb.AlarmType_NOSPACE
	}
	if !isSound {
		return fmt.Errorf("etcd's own record %q in %q is not as it was written", key, bucket)
	}
	return nil
}

func (r *records) addMember(key, value []byte) error {
	var member membership.Member
	isWhole := decodeExactly(value, &member) && string(key) == member.ID.String()
	if !isWhole || !fitsItsAddress(&member) {
		return fmt.Errorf("the log can have no member at %q with the id %q", member.PeerURLs, key)
	}
	r.members[member.ID] = &member
	return nil
}

// decodeExactly notices a changed name too, which JSON's decoder would pass over.
func decodeExactly(text []byte, value any) bool {
	if json.Unmarshal(text, value) != nil {
		return false
	}
	again, err := json.Marshal(value)
	return err == nil && bytes.Equal(again, text)
}

func (r *records) check(lastRevision int64) error {
	listed := allVote(slices.Collect(maps.Values(r.members)))
	switch {
	case r.index == 0 || r.term == 0:
		return fmt.Errorf("the database does not say how much of the Raft log it has")
	case r.compacted > lastRevision:
		return fmt.Errorf("revision %d is compacted, and the last is %d", r.compacted, lastRevision)
	case len(r.voters) == 0 || !slices.Equal(slices.Sorted(slices.Values(r.voters)), slices.Sorted(slices.Values(listed.Voters))):
		return fmt.Errorf("the voters are not the members")
	}
	return nil
}

// checkAgainst compares the database's place in the Raft log with that log, which has checksums. etcd would skip the
// entries up to a place that is too late. One that is too early does no harm: a write of Ferry's lands only once.
func (c *contents) checkAgainst(log *raftLog) error {
	if term, ok := log.termAt(c.own.index); !ok || term != c.own.term {
		return fmt.Errorf("the Raft log has no entry %d of term %d, where the database ends", c.own.index, c.own.term)
	}
	putAt := map[string]uint64{}
	for _, entry := range log.entries {
		for _, op := range transaction(entry).GetSuccess() {
			putAt[string(op.GetRequestPut().GetKey())] = entry.GetIndex()
		}
	}
	for _, entry := range log.entries {
		// A full database turns writes down.
		if entry.GetIndex() > c.own.index || c.own.isAlarmed {
			break
		}
		// A part that was stored later may have been missing then.
		mayHaveFailed := func(compare *etcdserverpb.Compare) bool {
			return c.fails(compare) || needsKey(compare) && putAt[string(compare.Key)] > entry.GetIndex()
		}
		if txn := transaction(entry); endsItsCondition(txn) && !slices.ContainsFunc(txn.GetCompare(), mayHaveFailed) {
			return fmt.Errorf("the database ends at entry %d, and lacks entry %d", c.own.index, entry.GetIndex())
		}
	}
	return nil
}

// endsItsCondition says whether a write changes a key that it compares, as all do that move the head. Only such a write
// shows by its condition that it has not been made. A heartbeat or a part of a large value leaves its own as it was.
func endsItsCondition(txn *etcdserverpb.TxnRequest) bool {
	return slices.ContainsFunc(txn.GetSuccess(), func(op *etcdserverpb.RequestOp) bool {
		return op.GetRequestPut() != nil && slices.ContainsFunc(txn.GetCompare(), func(compare *etcdserverpb.Compare) bool {
			return !needsKey(compare) && within(compare.Key, compare.RangeEnd)(string(op.GetRequestPut().Key))
		})
	})
}

// catchUp makes the writes that the Raft log has, and the database has yet to take in. They may have been confirmed.
func (c *contents) catchUp(log *raftLog) {
	for _, entry := range log.entries[c.own.index-log.startIndex:] {
		txn := transaction(entry)
		if slices.ContainsFunc(txn.GetCompare(), c.fails) {
			continue
		}
		for _, op := range txn.GetSuccess() {
			if put := op.GetRequestPut(); put != nil {
				c.live[string(put.Key)] = put.Value
			} else if deletion := op.GetRequestDeleteRange(); deletion != nil {
				isDeleted := within(deletion.Key, deletion.RangeEnd)
				maps.DeleteFunc(c.live, func(key string, _ []byte) bool { return isDeleted(key) })
			}
		}
	}
}

// transaction is nil for any other kind of entry.
func transaction(entry *raftpb.Entry) *etcdserverpb.TxnRequest {
	var request etcdserverpb.InternalRaftRequest
	if entry.GetType() == raftpb.EntryNormal {
		pbutil.MustUnmarshalMessage(&request, entry.GetData())
	}
	return request.GetTxn()
}

// fails knows Ferry's three conditions: that a key has a value, that a key exists, and that there is no key in a range.
func (c *contents) fails(compare *etcdserverpb.Compare) bool {
	if compare.Target == etcdserverpb.Compare_VALUE {
		return !bytes.Equal(c.live[string(compare.Key)], compare.GetValue())
	}
	if needsKey(compare) {
		return c.live[string(compare.Key)] == nil
	}
	return slices.ContainsFunc(slices.Collect(maps.Keys(c.live)), within(compare.Key, compare.RangeEnd))
}

func needsKey(compare *etcdserverpb.Compare) bool {
	return compare.Result == etcdserverpb.Compare_GREATER
}

func within(first, end []byte) func(key string) bool {
	return func(key string) bool { return key == string(first) || string(first) < key && key < string(end) }
}
