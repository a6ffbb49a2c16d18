package etcd

import (
	"encoding/binary"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
)

// ErrReplaced means that a running node's file is no longer the one that etcd has written.
var ErrReplaced = errors.New("its files were replaced while it ran; see that nothing else uses its folder, and restart it")

// CheckInPlace returns nil if the name by which a file was opened still leads to it. It needs no descriptor.
func CheckInPlace(f *os.File) error {
	named, err := os.Stat(f.Name())
	if err != nil {
		return err
	}
	open, err := f.Stat()
	if errors.Is(err, syscall.ESTALE) || err == nil && !os.SameFile(named, open) { // NFS forgets what another host deletes.
		return ErrReplaced
	}
	return err
}

// frameStart is the beginning of a record of raft's log: its length in 8 bytes, its type, and a checksum of the log so far.
// It is zero past the log's end.
type frameStart [16]byte

// frameBytes includes the length itself and the padding.
func (f frameStart) frameBytes() int64 {
	length := int64(binary.LittleEndian.Uint64(f[:]) & (1<<56 - 1))
	if length == 0 {
		return 0
	}
	return 8 + (length+7)/8*8
}

// LogEnd remembers the last record that a running node has logged. A copy that is written over the log lacks that record,
// and the next start would read nothing that etcd has appended since. It is not safe for concurrent use.
type LogEnd struct {
	dir     string
	segment *os.File
	at      int64
	last    frameStart // zero before the segment's first
	// outgrown says that etcd may have begun a segment that is not open here yet.
	outgrown bool
}

// OpenLogEnd must be called before the node starts.
func OpenLogEnd(dir string) (*LogEnd, error) {
	e := &LogEnd{dir: dir, outgrown: true}
	if err := e.Follow(); err != nil {
		e.Close()
		return nil, err
	}
	return e, nil
}

// Close closes the segment.
func (e *LogEnd) Close() { e.segment.Close() }

// Check returns nil if the log still has that record.
func (e *LogEnd) Check() error {
	if e.outgrown {
		if err := e.openNewest(); err != nil {
			return err
		}
		e.outgrown = false
	}
	if err := CheckInPlace(e.segment); err != nil || e.last == (frameStart{}) {
		return err
	}
	found, err := e.read(e.at)
	if err == nil && found != e.last {
		return ErrReplaced
	}
	return err
}

// Follow moves on to the last record. Call it when etcd has synced at least one more, and is not writing.
func (e *LogEnd) Follow() error {
	if err := e.Check(); err != nil {
		return err
	}
	for grew := false; ; grew = true {
		at := e.at + e.last.frameBytes()
		next, err := e.read(at)
		switch {
		case err != nil:
			return err
		case next.frameBytes() > 0:
			e.at, e.last = at, next
		case at >= wal.SegmentSizeBytes:
			full := e.segment
			e.outgrown = true
			if err := e.Check(); err != nil || e.segment == full {
				return err
			}
		case !grew:
			return ErrReplaced
		default:
			return nil
		}
	}
}

func (e *LogEnd) read(at int64) (f frameStart, err error) {
	if _, err = e.segment.ReadAt(f[:], at); err == io.EOF {
		return frameStart{}, nil
	}
	return f, err
}

func (e *LogEnd) openNewest() error {
	entries, err := os.ReadDir(datadir.ToWALDir(e.dir))
	if err != nil {
		return err
	}
	for _, entry := range slices.Backward(entries) {
		path := filepath.Join(datadir.ToWALDir(e.dir), entry.Name())
		if filepath.Ext(path) != ".wal" {
			continue
		} else if e.segment != nil && path <= e.segment.Name() {
			return nil
		}
		newest, err := os.Open(path)
		if err == nil {
			e.Close()
			e.segment, e.at, e.last = newest, 0, frameStart{}
		}
		return err
	}
	return os.ErrNotExist
}
