package ledger

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

// Disks that were rolled back hold the same bytes as disks after a power cut, so only a memory outside them can tell.
// Each node keeps one in a small file. It can only hold up a cold start, so it may lag or be lost at no cost.

// highWaterEvery is the least time between two writes of that file.
const highWaterEvery = 100 * time.Millisecond

// highWater is how far a node has seen its ledger committed.
type highWater struct {
	History string   `json:"history"`
	End     position `json:"end"`
	// Spent is the time of the last permit that the node has used up, which a copy of its disk may bring back.
	Spent time.Time `json:"spent,omitzero"`
}

// isBeyond reports whether a disk is an earlier state of the same ledger. An override lengthens the history, so no
// mark holds against one.
func (h highWater) isBeyond(disk *diskState) bool {
	if h.History == disk.Roster.History {
		return h.End.compare(disk.End) > 0
	}
	return disk.Roster.History != "" && strings.HasPrefix(h.History, disk.Roster.History)
}

// checkHighWater returns an error if some node has seen more committed than the best disk holds, or if that disk is of
// a ledger that the nodes have since left, as by a restore. A disk that was just restored or begun leaves theirs.
func checkHighWater(rs reports, names []string, best report) error {
	var stayed, left []string
	// A mark that is only slow may be all that can tell. One that has been read stands in for the others.
	if i := slices.IndexFunc(names, func(name string) bool { return rs[name].HighWaterUnread }); i >= 0 &&
		!rs.any(func(r report) bool { return r.HighWater.History != "" }) {
		return fmt.Errorf("%s cannot read its high-water mark yet, and no node has one: mend its XDG_STATE_HOME, which hangs", names[i])
	}
	for _, name := range names {
		switch mark := rs[name].HighWater; {
		case mark.isBeyond(best.DiskState):
			return fmt.Errorf("every disk that answers is older than the ledger that %s last served: "+
				"bring a newer disk back, and stop any machine that was replaced", name)
		case !strings.HasPrefix(best.DiskState.Roster.History, mark.History):
			left = append(left, name)
		case mark.History != "":
			stayed = append(stayed, name)
		}
	}
	if best.DiskState.End.Term > seedTerm && len(left) > 0 && len(left) >= len(stayed) {
		return fmt.Errorf("the disks that answer hold another ledger than %s last served, perhaps from before a restore: "+
			"bring that ledger's disk back", strings.Join(left, " and "))
	}
	return nil
}

// checkMoveIsRemembered fails if a member is to get a new address that only the ledger's own disks would know of.
// If those were then lost or rolled back, the machine that it replaces could start the cluster without it.
func checkMoveIsRemembered(r roster, in Peer, rs reports) error {
	old := r.voter(in.Name)
	remembers := func(s voter) bool {
		return s != old && (rs[s.Name].KeepsHighWater || slices.Contains(rs[s.Name].Status.Cluster, in))
	}
	if old == (voter{}) || old.Peer == in || slices.ContainsFunc(r.Voters, remembers) {
		return nil
	}
	return fmt.Errorf("%w: no other node can write its high-water mark, so the machine at %s could later answer for %s; "+
		"first restart one with a writable XDG_STATE_HOME, or with %[3]s=%s in its --cluster", ErrInvalid, old.Addr, in.Name, in.Addr)
}

// highWaterPatience is how long a node waits for that file, which may be in a home folder that hangs.
const highWaterPatience = 5 * time.Second

var errHighWaterHangs = errors.New("its folder does not answer")

// highWaterFile serialises the uses of Config.HighWaterFile.
type highWaterFile struct {
	sync.Mutex
	failed bool
	// overdue gets the result of a use that took too long. No other begins before that.
	overdue chan error
}

// use runs a read or a write, and fails if that takes too long.
func (file *highWaterFile) use(do func() error) error {
	if file.overdue != nil && len(file.overdue) == 0 {
		return errHighWaterHangs
	}
	done := make(chan error, 1)
	go func() { done <- do() }()
	select {
	case err := <-done:
		return err
	case <-time.After(highWaterPatience):
		file.overdue = done
		return errHighWaterHangs
	}
}

// loadHighWater reads the mark that an earlier process left. If that takes too long the node goes on, and says in its
// reports that the mark is unread until it comes.
func (l *Ledger) loadHighWater() {
	l.highWaterUnread = true
	err := l.highWaterFile.use(func() error {
		var mark highWater
		f, err := os.Open(l.cfg.HighWaterFile)
		if err == nil {
			err = json.NewDecoder(f).Decode(&mark) // The end of a longer one may follow.
			f.Close()
		}
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.highWaterUnread = false; err == nil && l.highWater == (highWater{}) {
			l.highWater = mark
		}
		return err
	})
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		l.cfg.Log.Warn("ledger: cannot read its high-water mark, so it cannot tell whether the disks were rolled back", "err", err)
	}
}

// followHighWater raises the mark for as long as member m runs. No append waits for it.
func (l *Ledger) followHighWater(m *member, history string) {
	l.changeHighWater(func(h *highWater) {
		if h.History != history {
			h.History, h.End = history, position{}
		}
	})
	var noted position
	for wasReady, ended := false, false; !ended; {
		changed := l.Changed()
		ended = m.ctx.Err() != nil
		// Until it has had a leader, a member that began a generation counts entries that only its own disk holds.
		wasReady = wasReady || l.Status().Ready
		if end := position(m.etcd.CommittedUpTo()); wasReady && end != noted {
			noted = end
			l.changeHighWater(func(h *highWater) {
				if end.compare(h.End) > 0 {
					h.End = end
				}
			})
			sleep(m.ctx, highWaterEvery)
		}
		select {
		case <-changed:
		case <-m.ctx.Done():
		}
	}
}

// changeHighWater changes the mark, and writes it in place. A power cut may leave an earlier one.
func (l *Ledger) changeHighWater(change func(*highWater)) {
	path, file := l.cfg.HighWaterFile, &l.highWaterFile
	if path == "" {
		return
	}
	file.Lock()
	defer file.Unlock()
	l.mu.Lock()
	change(&l.highWater)
	data, _ := json.Marshal(l.highWater) // Plain fields cannot fail.
	l.mu.Unlock()

	err := file.use(func() error {
		os.MkdirAll(filepath.Dir(path), 0o700) // The next call tells of a failure.
		f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
		if err != nil {
			return err
		}
		_, err = f.Write(data)
		return errors.Join(err, f.Close())
	})
	if err != nil && !file.failed {
		l.cfg.Log.Warn("ledger: cannot write its high-water mark, and so will not notice if the disks are rolled back; set XDG_STATE_HOME", "err", err)
	}
	file.failed = err != nil
	l.mu.Lock()
	defer l.mu.Unlock()
	l.keepsHighWater = err == nil
}
