package ledger

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

// Empty disks may be new or lost, so they begin a ledger only with a permit: a file on one of them, with the time at
// which it was given. It must never begin a second ledger. So its holder is the node that begins, and only once it is the
// only holder. A node gives its permit up as soon as it sees a used disk. One that no node has seen expires.
const (
	permitFile = "may-begin"
	permitFor  = time.Hour
)

// Init lets the node that uses dir, running or not, begin a ledger within the hour if all its cluster's disks are empty.
func Init(dir string) error {
	d := &disk{dir: dir}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	if !d.empty() {
		return fmt.Errorf("%w: %s has a ledger already; just start the node", ErrInvalid, filepath.Dir(dir))
	}
	now, _ := time.Now().UTC().MarshalText()
	draft := d.path(permitFile + "-draft") // The node may be another user.
	return errors.Join(os.WriteFile(draft, now, 0o644), os.Chmod(draft, 0o644), os.Rename(draft, d.path(permitFile)))
}

// readPermit returns when this node's permit was given, or zero if it has none that is still good.
func (l *Ledger) readPermit() (given time.Time) {
	text, err := os.ReadFile(l.disk.path(permitFile))
	l.mu.Lock()
	defer l.mu.Unlock()
	if err != nil || given.UnmarshalText(text) != nil || time.Since(given).Abs() > permitFor || given.Equal(l.highWater.Spent) {
		return time.Time{}
	}
	return given
}

// spendPermit gives up this node's permit, if it has one.
func (l *Ledger) spendPermit() error {
	if given := l.readPermit(); !given.IsZero() {
		l.changeHighWater(func(h *highWater) { h.Spent = given })
	}
	err := os.Remove(l.disk.path(permitFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return syncPaths(l.disk.dir)
}

// reviewPermit gives up a permit that is not needed, and publishes whether the node holds one. It reports whether that is news.
func (l *Ledger) reviewPermit(rs reports) bool {
	holds := !l.readPermit().IsZero()
	if holds && rs.any(func(r report) bool {
		isUsed := r.Phase == running || r.DiskState != nil && (r.DiskState.Roster.History != "" || r.DiskState.Damage != "")
		return isUsed || r.MayBegin && r.Name < l.cfg.Name
	}) {
		holds = l.spendPermit() != nil
	}
	if holds == rs[l.cfg.Name].MayBegin {
		return false
	}
	l.update(func() { l.mayBegin = holds })
	return true
}

// checkPermit returns an error if the plan would begin a ledger without the one permit.
func (l *Ledger) checkPermit(plan bootstrapPlan, rs reports) error {
	source := rs[plan.source]
	switch {
	case !l.cfg.NeedsInit || source.DiskState.Roster.History != "":
		return nil
	case !source.MayBegin:
		data, _ := filepath.Abs(filepath.Dir(l.cfg.Dir)) // The operator's shell may be in another folder.
		return fmt.Errorf("every disk is empty. To begin a new ledger, run `replayaudit ledger init --data %q` on the machine of %s. "+
			"If the disks were lost, bring one back or restore a backup instead", data, l.cfg.Name)
	case rs.any(func(r report) bool { return r.MayBegin && r.Name != source.Name }):
		return errors.New("waiting until only one node may begin the ledger")
	}
	return nil
}
