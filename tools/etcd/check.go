package main

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/pkg/v3/pbutil"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

// firstSealedFormat is the first whose values end with a digest. Every value begins with its format.
const firstSealedFormat = 4

// errOldFormat is no damage: such a disk must be left as it is, for the program that wrote it.
var errOldFormat = errors.New("its log has an older format. Go back to the program that wrote it, or restore " +
	`a backup from that on empty disks: see "An upgrade" in docs/runbook.md`)

// checkDatabase touches every page in use, and checks what Ferry has stored: see crates/node/src/log/schema.rs.
// Opening the database also waits for a dying etcd to let go.
func checkDatabase(path string) error {
	db, err := bolt.Open(path, 0, &bolt.Options{ReadOnly: true})
	if err != nil {
		return err
	}
	defer db.Close()
	log := contents{live: map[string][]byte{}}
	return db.View(func(tx *bolt.Tx) error {
		err := tx.ForEach(func(name []byte, bucket *bolt.Bucket) error {
			return bucket.ForEach(func(revision, value []byte) error {
				if string(name) == "key" {
					log.add(revision, value)
				}
				return nil
			})
		})
		return errors.Join(err, log.check())
	})
}

// contents is what the revisions of all keys add up to.
type contents struct {
	// live has each key's value, without its digest.
	live map[string][]byte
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
	switch {
	case mvcc.IsTombstone(revision):
		delete(c.live, key)
	case mvcc.BytesToRev(revision).Main != pair.ModRevision:
		c.damage = fmt.Errorf("%q is filed under another revision than its own", key)
	case strings.HasPrefix(key, copiedPrefix):
	case bytes.Equal(sum[:], pair.Value[end:]):
		c.live[key] = pair.Value[:end]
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
	}
	if head := c.live["head"]; len(head) >= 8 {
		last = binary.BigEndian.Uint64(head[len(head)-8:])
	}
	if reached != last {
		return fmt.Errorf("the head is at batch %d, and the log ends at %d", last, reached)
	}
	return nil
}
