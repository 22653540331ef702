package main

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
	"runtime/debug"
	"slices"
	"strings"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/pkg/v3/pbutil"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

// firstSealedFormat is the first whose values end with a digest. Every value begins with its format.
const firstSealedFormat = 4

// errOldFormat is no damage: such a disk must be left as it is, for the program that wrote it.
var errOldFormat = errors.New("its log has an older format. Go back to the program that wrote it, or restore " +
	`a backup from that on empty disks: see "An upgrade" in docs/runbook.md`)

// buckets are all that a database may have.
var buckets = []string{"alarm", "auth", "authRoles", "authUsers", "cluster", "key", "lease", "members", "members_removed", "meta"}

// checkDatabase touches every page in use. It checks what Ferry has stored (see crates/node/src/log/schema.rs), and
// etcd's own records. Opening the database also waits for a dying etcd to let go.
func checkDatabase(path string) (log *contents, err error) {
	debug.SetPanicOnFault(true)
	defer catchPanic(&err)
	// bbolt would take it for a new database, and try to write to it.
	if file, err := os.Stat(path); err == nil && file.Size() == 0 {
		return nil, errors.New("the database is an empty file")
	}
	db, err := bolt.Open(path, 0, &bolt.Options{ReadOnly: true})
	if err != nil {
		return nil, err
	}
	defer db.Close()
	file, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	log = &contents{live: map[string][]byte{}, revision: 1, own: records{members: map[types.ID]*membership.Member{}}}
	return log, db.View(func(tx *bolt.Tx) error {
		tree := pages{file, uint64(db.Info().PageSize), map[uint64]bool{}}
		if err := tree.checkTree(uint64(tx.Cursor().Bucket().Root())); err != nil {
			return err
		}
		err := tx.ForEach(func(name []byte, bucket *bolt.Bucket) error {
			if !slices.Contains(buckets, string(name)) {
				return fmt.Errorf("etcd has no bucket %q", name)
			}
			return bucket.ForEach(func(key, value []byte) error {
				if string(name) != "key" {
					return log.own.add(string(name), key, value)
				}
				log.add(key, value)
				return nil
			})
		})
		if err != nil {
			return err
		}
		return cmp.Or(log.check(), log.own.check(log.revision))
	})
}

// catchPanic is for deferring. Both etcd and bbolt answer damage with a panic, or with a fault in a mapped file.
func catchPanic(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("%v", cause)
	}
}

// contents is what the revisions of all keys add up to.
type contents struct {
	// live has each key's value.
	live map[string][]byte
	// revision is the last. A database with no keys is at the first.
	revision int64
	own      records
	// damage is the last that was found.
	damage error
	// sealed and old count the values that match their digests, and those that do not and name an old format.
	sealed, old int
}

func (c *contents) add(revision, value []byte) {
	var pair mvccpb.KeyValue
	pbutil.MustUnmarshalMessage(&pair, value)
	key, end := string(pair.Key), max(len(pair.Value)-sha256.Size, 0)
	sum := sha256.Sum256(slices.Concat(pair.Key, pair.Value[:end]))
	c.revision = mvcc.BytesToRev(revision).Main
	switch {
	case mvcc.IsTombstone(revision):
		delete(c.live, key)
	case c.revision != pair.ModRevision:
		c.damage = fmt.Errorf("%q is filed under another revision than its own", key)
	case pair.Lease != 0 || pair.Version <= 0 || pair.CreateRevision <= 0 || pair.CreateRevision > c.revision:
		c.damage = fmt.Errorf("etcd's own record of %q is not as it was written", key)
	case strings.HasPrefix(key, copiedPrefix):
	case bytes.Equal(sum[:], pair.Value[end:]):
		c.live[key] = bytes.Clone(pair.Value)
		c.sealed++
	default:
		c.damage = fmt.Errorf("%q does not match its digest", key)
		if len(pair.Value) > 0 && pair.Value[0] < firstSealedFormat {
			c.old++
		}
	}
}

// check also finds a key that is missing, or that should be: the batches run from the snapshot to the head.
func (c *contents) check() error {
	if c.old > 0 && c.sealed == 0 {
		return errOldFormat
	} else if c.damage != nil {
		return c.damage
	}
	var reached, last uint64
	for _, key := range slices.Sorted(maps.Keys(c.live)) {
		var index uint64
		var kind string
		if _, err := fmt.Sscanf(key, "log/%d/%s", &index, &kind); err != nil {
			continue
		}
		if kind == "snapshot" && reached > 0 || kind == "batch" && index != reached+1 {
			return fmt.Errorf("%s follows batch %d", key, reached)
		}
		reached = index
		if err := c.checkParts(c.live[key]); err != nil {
			return err
		}
	}
	if head := c.live["head"]; len(head) >= 8+sha256.Size {
		last = binary.BigEndian.Uint64(head[len(head)-8-sha256.Size:])
	}
	if reached != last {
		return fmt.Errorf("the head is at batch %d, and the log ends at %d", last, reached)
	}
	return nil
}

// checkParts takes the value of a batch or a snapshot. A large one has only the key of its last part there.
func (c *contents) checkParts(sealed []byte) error {
	last := string(sealed[:len(sealed)-sha256.Size])
	if !strings.HasPrefix(last, "parts/") {
		return nil
	}
	folder, _ := path.Split(last)
	for number := 0; ; number++ {
		part := fmt.Sprintf("%s%05d", folder, number)
		if c.live[part] == nil {
			return fmt.Errorf("%s is missing", part)
		} else if part == last {
			return nil
		}
	}
}
