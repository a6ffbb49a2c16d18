package ledger

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io/fs"
	"strings"

	"github.com/replayaudit/replayaudit/internal/ledger/etcd"
)

// holdings is what a disk holds that has not yet been found in the copy that is to replace it.
type holdings struct {
	// committed has the last entry of each stream in the database. Its hash covers those before it.
	committed map[string]Head
	// logged has the entries that are only in raft's log. They may or may not have been acknowledged.
	logged     []loggedEntry
	isMissing  map[Head]bool // of those
	unreadable bool
}

type loggedEntry struct {
	stream string
	Entry
}

// survey lists what the current copy holds. Unlike scan it reads on past damage, as far as it can.
func (d *disk) survey() *holdings {
	h := &holdings{committed: map[string]Head{}, isMissing: map[Head]bool{}}
	dir, heads := d.path(currentDir), map[string]Head{}
	var start position
	var log []etcd.LogEntry
	logErr := recoverDamage(func() (err error) { start, log, err = d.readLog(dir); return err })
	err := recoverDamage(func() error {
		_, err := etcd.ReadDatabase(databaseAt(dir, start), func(kv etcd.Record) error {
			if stream, _, e, err := decodeEntry(kv.Key, kv.Value); err == nil {
				h.committed[stream], heads[stream] = e.Head, e.Head
			}
			return nil
		})
		return err
	})
	for _, err := range []error{logErr, err} {
		_, failed := errors.AsType[*fs.PathError](err)
		h.unreadable = h.unreadable || failed && !errors.Is(err, fs.ErrNotExist)
	}
	_ = recoverDamage(func() error {
		for _, record := range log {
			write, _ := etcd.WriteIn(record)
			for _, put := range write.Puts {
				stream, before, e, err := decodeEntry(put.Key, put.Value)
				if err != nil || before != heads[stream] {
					break // the write's new head, or a write whose fence did not hold
				}
				heads[stream], h.isMissing[e.Head] = e.Head, true
				h.logged = append(h.logged, loggedEntry{stream, e})
			}
		}
		return nil
	})
	return h
}

// tickOff is the visitor of the new copy.
func (h *holdings) tickOff(stream string, e Entry) error {
	if h.committed[stream] == e.Head {
		delete(h.committed, stream)
	}
	delete(h.isMissing, e.Head)
	return nil
}

// keep sees to it that nothing is destroyed of what the new copy lacks.
//
// A missing committed entry means that two ledgers have parted, so the whole old copy is set aside. But any
// leader that is cut off leaves appends in its log that nobody acknowledged, and a copy for each such fault
// would fill the disk. Those entries go to a small file instead.
func (d *disk) keep(h *holdings) error {
	if len(h.committed) > 0 || h.unreadable {
		d.log.Error("the old copy may hold entries that the cluster lacks, so it is set aside in " + d.dir)
		return writeFile(d.path(partialDir, keepOldFile), strings.NewReader(""))
	}
	var lines bytes.Buffer
	for _, each := range h.logged {
		if h.isMissing[each.Head] && each.stream != rosterStream {
			line, _ := json.Marshal(lineOf(each.stream, each.Entry)) // plain fields cannot fail
			lines.Write(append(line, '\n'))
		}
	}
	if lines.Len() == 0 {
		return nil
	}
	path := d.path("unconfirmed-" + timestamp() + ".jsonl")
	return cmp.Or(writeFile(path, &lines), syncPaths(path))
}
