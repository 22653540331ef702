package main

import (
	"archive/tar"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/datadir"
)

const lockPatience = 2 * time.Second

// lendDisk prints the disk of a member that cannot run, as an archive. It writes nothing to that disk.
func lendDisk(args []string) error {
	flags := flag.NewFlagSet("lend-disk", flag.ExitOnError)
	dir := flags.String("data-dir", "", "the member's disk")
	flags.Parse(args)

	// While the database is open here, no etcd can start on this disk.
	db, err := bolt.Open(datadir.ToBackendFileName(*dir), 0, &bolt.Options{ReadOnly: true, Timeout: lockPatience})
	if err != nil {
		return err
	}
	defer db.Close()
	archive := tar.NewWriter(os.Stdout)
	if err := archive.AddFS(os.DirFS(datadir.ToMemberDir(*dir))); err != nil {
		return err
	}
	return archive.Close()
}

// adoptDisk gives a stopped member the log of the archive that it reads, if that ends later than its own. To Raft it is
// as if the last leader of that log had reached this member too.
func adoptDisk(args []string) error {
	flags := flag.NewFlagSet("adopt-disk", flag.ExitOnError)
	dir := flags.String("data-dir", "", "the member's disk")
	peerURL := flags.String("peer-url", "", "the member's own peer URL")
	members := flags.String("initial-cluster", "", "every member, as NAME=PEER-URL,...")
	flags.Parse(args)

	cluster, err := clusterOf(*members)
	if err != nil {
		return err
	}
	own, err := readLog(*dir)
	if err != nil {
		return err
	}
	return install(*dir, cluster, *peerURL, func(staging string) (*raftLog, error) {
		if err := unpack(os.Stdin, datadir.ToMemberDir(staging)); err != nil {
			return nil, fmt.Errorf("receiving the disk: %w", err)
		}
		lent, err := examine(staging, false)
		if err != nil {
			return nil, err
		} else if !lent.end().isAfter(own.end()) {
			return nil, errors.New("the other log ends no later than this one")
		}
		lent.term = max(lent.term, own.term)
		// That one names its own member.
		return lent, os.RemoveAll(datadir.ToWALDir(staging))
	})
}

func unpack(from io.Reader, dir string) error {
	archive := tar.NewReader(from)
	// One that is cut short between two files is at worst an earlier log, which will not do for the supervisor.
	for {
		header, err := archive.Next()
		if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		} else if header.Typeflag == tar.TypeReg && filepath.IsLocal(header.Name) {
			if err := writeFile(filepath.Join(dir, header.Name), archive); err != nil {
				return err
			}
		}
	}
}

func writeFile(path string, from io.Reader) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, from)
	return errors.Join(err, file.Sync(), file.Close())
}
