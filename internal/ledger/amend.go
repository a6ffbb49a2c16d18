package ledger

import (
	"bytes"
	"maps"
	"slices"

	"github.com/replayaudit/replayaudit/internal/credential"
)

// Addition is an entry that is appended to those of a backup or a disk, before a cluster starts from them.
type Addition struct {
	Stream string
	Data   []byte
}

// KeyKeeper amends the revocations of a ledger that may have lost its newest, in an override or a restore. The older ones
// could shut out the nodes, and with them the quorum that it takes to record another.
type KeyKeeper struct {
	// Stream holds the revocations.
	Stream string
	// Amend is given that stream, the keys that the members use now, and those that an operator has named.
	Amend func(entries [][]byte, inUse, named []credential.Key) ([]Addition, error)
}

// filler passes the entries of a new database to add.
type filler func(add visitor) error

// followedBy returns f with more entries, which are asked for once all of f's have been read.
func (f filler) followedBy(more func() ([]Addition, error)) filler {
	return func(add visitor) error {
		heads := map[string]Head{}
		follow := func(stream string, e Entry) error { heads[stream] = e.Head; return add(stream, e) }
		if err := f(follow); err != nil {
			return err
		}
		additions, err := more()
		for _, a := range additions {
			if err == nil {
				err = follow(a.Stream, Entry{heads[a.Stream].Next(a.Stream, a.Data), a.Data})
			}
		}
		return err
	}
}

// amendment returns what a cold start does to the entries of its disk.
func (k KeyKeeper) amendment(plan bootstrapPlan, rs reports) func(filler) filler {
	var inUse, named []credential.Key
	for _, name := range slices.Sorted(maps.Keys(rs)) {
		if plan.roster.voter(name) != (voter{}) {
			inUse, named = append(inUse, rs[name].Key), append(named, rs[name].Named...)
		}
	}
	return func(fill filler) filler {
		if k.Amend == nil || !plan.mayLack {
			return fill
		}
		var entries [][]byte
		return filler(func(add visitor) error {
			return fill(func(stream string, e Entry) error {
				if stream == k.Stream {
					entries = append(entries, bytes.Clone(e.Data))
				}
				return add(stream, e)
			})
		}).followedBy(func() ([]Addition, error) { return k.Amend(entries, inUse, named) })
	}
}
