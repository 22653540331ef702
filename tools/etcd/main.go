// Command etcd is the etcd server at the version that go.mod pins, with six more commands for the
// supervisor that `ferry log-member` runs. They are here because only etcd's packages know its disk format.
//
//	etcd inspect-disk  prints how far a member's disk has got
//	etcd found-disk    gives a member the disk of a new log
//	etcd copy-disk     replaces a member's disk with a copy of the leader's
//	etcd check-member  prints what is wrong with a running member's database, if anything
//	etcd lend-disk     prints the disk of a member that cannot run
//	etcd adopt-disk    gives a member the log of such a disk
package main

import (
	"fmt"
	"os"

	"go.etcd.io/etcd/server/v3/etcdmain"
	"go.etcd.io/etcd/server/v3/storage/wal"
)

var commands = map[string]func(args []string) error{
	"inspect-disk": inspectDisk,
	"found-disk":   foundDisk,
	"copy-disk":    copyDisk,
	"check-member": checkMember,
	"lend-disk":    lendDisk,
	"adopt-disk":   adoptDisk,
}

func main() {
	// Two segments are allocated ahead. At the default of 64 MB they would dwarf all that Ferry stores.
	wal.SegmentSizeBytes = 8 << 20

	if len(os.Args) < 2 || commands[os.Args[1]] == nil {
		etcdmain.Main(os.Args)
	} else if err := commands[os.Args[1]](os.Args[2:]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}
