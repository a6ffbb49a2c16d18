package notes

import (
	"bytes"
	"fmt"
)

// Marks are the agents' notes of how many halts and disputes a run's ledger had, by attempt. See internal/agent.
type Marks struct {
	folder    string
	byAttempt map[uint32]uint32
}

// ReadMarks leaves out the attempts up to vetted, which were another run's.
func ReadMarks(folder string, vetted uint32) (Marks, error) {
	r, m := &reader{folder: folder}, Marks{folder, map[uint32]uint32{}}
	r.visit([]string{"attempts"}, func(name string) bool { // There is no bound on a run's attempts.
		var attempt, count uint32
		if _, err := fmt.Sscanf(name, "%d.marks-%d", &attempt, &count); err == nil && attempt > vetted && count > 0 {
			m.byAttempt[attempt] = max(m.byAttempt[attempt], count)
		}
		return true
	})
	return m, r.err
}

// MarksSince returns the most halts and disputes that a ledger was seen to have for the run, from an attempt on.
func (f *Folder) MarksSince(attempt uint32) (most uint32) {
	for each, count := range f.marks.byAttempt {
		if each >= attempt {
			most = max(most, count)
		}
	}
	return most
}

// Lost reports whether a ledger that holds some marks lacks one that may concern a checkpoint of an attempt. Earlier
// attempts count if they are of the training that began with another, and had the same service.
func (m Marks) Lost(held, attempt, trainingBegan uint32) (bool, error) {
	r := &reader{folder: m.folder}
	service := func(attempt uint32) []byte { return r.read("attempts", fmt.Sprint(attempt, ".shared")) }
	for each, count := range m.byAttempt {
		if count > held && (each >= attempt || each >= trainingBegan && bytes.Equal(service(each), service(attempt))) {
			return true, r.err
		}
	}
	return false, r.err
}
