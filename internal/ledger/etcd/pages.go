package etcd

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/fnv"
	"os"
	"syscall"
	"time"

	"go.etcd.io/bbolt"
)

// database reads a bbolt file that may be damaged.
//
// bbolt itself trusts its pages: it follows their offsets with unchecked pointers, and a page that points
// back at itself overflows the stack, which Go cannot recover from. So bbolt is used only to find the root,
// which has a checksum, and the tree is read here through slices. A bad offset then causes an ordinary panic.
type database struct {
	file      []byte
	pageBytes uint64
	root      uint64
}

// The layout of version 2 of bbolt's files. It opens no other.
const (
	pageHeaderBytes   = 16 // id 8, kind 2, count 2, further pages 4
	elementBytes      = 16 // of a branch: key 8, child's id 8; of a leaf: flags 4, offset 4, key size 4, value size 4
	bucketHeaderBytes = 16 // root's id 8, sequence 8; if the id is 0, the bucket's only page follows
	metaBytes         = 64 // of the first two pages; it ends with the commit's number 8, checksum 8
	branchPage        = 1
	leafPage          = 2
	maxTreeDepth      = 64 // each level at least doubles the pages
)

var native = binary.NativeEndian

// LastCommit returns the number of a running node's last commit to its database. That is 0 if the file does not say, as in
// the middle of one.
func LastCommit(f *os.File) (commits uint64, err error) {
	for page := range 2 {
		meta, sum := make([]byte, metaBytes), fnv.New64a()
		if _, err := f.ReadAt(meta, int64(page*os.Getpagesize()+pageHeaderBytes)); err != nil {
			return 0, fmt.Errorf("reading its database: %w", err)
		}
		if sum.Write(meta[:metaBytes-8]); sum.Sum64() != native.Uint64(meta[metaBytes-8:]) {
			return 0, nil
		}
		commits = max(commits, native.Uint64(meta[metaBytes-16:]))
	}
	return commits, nil
}

func withDatabase(path string, read func(database) error) error {
	db, err := bbolt.Open(path, 0o400, &bbolt.Options{ReadOnly: true, Timeout: time.Second})
	if err != nil {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	defer db.Close()
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	return db.View(func(tx *bbolt.Tx) error {
		file, err := syscall.Mmap(int(f.Fd()), 0, int(tx.Size()), syscall.PROT_READ, syscall.MAP_SHARED)
		if err != nil {
			return err
		}
		defer syscall.Munmap(file)
		return read(database{file, uint64(db.Info().PageSize), uint64(tx.Cursor().Bucket().Root())})
	})
}

// rows visits a bucket in the order of its keys. The slices are valid only until withDatabase returns.
func (d database) rows(bucket []byte, visit func(key, value []byte) error) error {
	var header []byte
	err := d.descend(d.root, 0, func(name, value []byte) error {
		if bytes.Equal(name, bucket) {
			header = value
		}
		return nil
	})
	switch {
	case err != nil:
		return err
	case header == nil:
		return fmt.Errorf("%w: the database has no bucket %q", ErrDamaged, bucket)
	case native.Uint64(header) == 0:
		return leafRows(header[bucketHeaderBytes:], visit)
	}
	return d.descend(native.Uint64(header), 0, visit)
}

func (d database) descend(id uint64, depth int, visit func(key, value []byte) error) error {
	page := d.file[id*d.pageBytes:]
	if native.Uint64(page) != id || depth > maxTreeDepth {
		return fmt.Errorf("%w: page %d is out of place", ErrDamaged, id)
	}
	page = cut(page, 0, (1+uint64(native.Uint32(page[12:])))*d.pageBytes)
	if native.Uint16(page[8:]) != branchPage {
		return leafRows(page, visit)
	}
	for i := range uint64(native.Uint16(page[10:])) {
		if err := d.descend(native.Uint64(page[pageHeaderBytes+i*elementBytes+8:]), depth+1, visit); err != nil {
			return err
		}
	}
	return nil
}

func leafRows(page []byte, visit func(key, value []byte) error) error {
	if native.Uint16(page[8:]) != leafPage {
		return fmt.Errorf("%w: a page of an unknown kind", ErrDamaged)
	}
	for i := range uint64(native.Uint16(page[10:])) {
		element := page[pageHeaderBytes+i*elementBytes:]
		at, keyBytes, valueBytes := uint64(native.Uint32(element[4:])), uint64(native.Uint32(element[8:])), uint64(native.Uint32(element[12:]))
		if err := visit(cut(element, at, keyBytes), cut(element, at+keyBytes, valueBytes)); err != nil {
			return err
		}
	}
	return nil
}

// cut returns part of b with no spare capacity, so that later slicing cannot reach past it.
func cut(b []byte, at, size uint64) []byte { return b[at : at+size : at+size] }
