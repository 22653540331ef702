package main

import (
	"encoding/binary"
	"fmt"
)

// bbolt's layout: a page has a header, and then one element for each child or key.
const (
	pageHeaderBytes, elementBytes, bucketHeaderBytes = 16, 16, 16
	branchPage, leafPage                             = 1, 2
	bucketElement                                    = 1
)

// pages is a database's file. bbolt follows its pointers blindly, and never returns if they form a loop.
type pages struct {
	file []byte
	size uint64
	seen map[uint64]bool
}

// checkTree fails unless each page under this one is reached once. It panics on a pointer that leaves the file.
func (p pages) checkTree(id uint64) error {
	if p.seen[id] {
		return fmt.Errorf("page %d is reached twice", id)
	}
	p.seen[id] = true
	return p.checkPage(p.file[id*p.size:], false)
}

func (p pages) checkPage(page []byte, isInline bool) (err error) {
	order := binary.NativeEndian
	kind, count := order.Uint16(page[8:]), int(order.Uint16(page[10:]))
	if kind != leafPage && (kind != branchPage || isInline) {
		return fmt.Errorf("a page of kind %d is among the keys", kind)
	}
	// A small bucket's only page lies inside its value, and has no bucket of its own.
	for n := 0; n < count && err == nil && !isInline; n++ {
		element := page[pageHeaderBytes+n*elementBytes:]
		if kind == branchPage {
			err = p.checkTree(order.Uint64(element[8:]))
		} else if order.Uint32(element)&bucketElement != 0 {
			bucket := element[order.Uint32(element[4:]):][order.Uint32(element[8:]):]
			if root := order.Uint64(bucket); root != 0 {
				err = p.checkTree(root)
			} else {
				err = p.checkPage(bucket[bucketHeaderBytes:], true)
			}
		}
	}
	return err
}
