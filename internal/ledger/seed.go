package ledger

import (
	"fmt"
	"maps"
	"slices"

	"github.com/replayaudit/replayaudit/internal/ledger/etcd"
)

// seed writes a new database at path with the entries that fill adds, followed by r, whose voters become
// raft's members. fill returns the position of the log that those entries reflect.
func (d *disk) seed(path string, r roster, fill func(add visitor) (position, error)) error {
	var members []etcd.Member
	for _, s := range r.Voters {
		members = append(members, d.net.raftMember(s))
	}
	return etcd.Seed(d.log, path, members, func(commit func([]etcd.Record)) (etcd.Position, error) {
		// One revision takes a batch of entries and their streams' heads.
		var batch []etcd.Record
		var batchBytes int
		heads, grown := map[string]Head{}, map[string]bool{}
		flush := func() {
			for _, stream := range slices.Sorted(maps.Keys(grown)) {
				batch = append(batch, etcd.Record{Key: []byte(headPrefix + stream), Value: heads[stream].encode()})
			}
			commit(batch)
			batch, batchBytes, grown = nil, 0, map[string]bool{}
		}
		add := func(stream string, e Entry) error {
			if heads[stream].Next(stream, e.Data) != e.Head {
				return fmt.Errorf("%w: entry %d of %q is out of order", ErrDamaged, e.Seq, stream)
			}
			if len(batch) == MaxAppendEntries || batchBytes > MaxAppendBytes {
				flush()
			}
			batch = append(batch, etcd.Record{Key: entryKey(stream, e.Seq), Value: encodeEntry(heads[stream], e)})
			heads[stream], grown[stream], batchBytes = e.Head, true, batchBytes+len(e.Data)
			return nil
		}
		end, err := fill(add)
		if err == nil {
			err = add(rosterStream, Entry{heads[rosterStream].Next(rosterStream, r.encode()), r.encode()})
		}
		if err == nil {
			flush()
		}
		return etcd.Position(end), err
	})
}
