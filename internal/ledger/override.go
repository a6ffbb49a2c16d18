package ledger

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

// An override can lose verdicts, and a node that needs one cannot read the ledger's list of revoked credentials. So no
// credential can give it. It is asked for by a file in the node's data directory, which the node renames to answer.
const (
	overrideAsked   = "override-asked"
	overrideGranted = "override-granted"
	overrideRefused = "override-refused"
	// overrideFor is how long an override stays in force, so that a forgotten one cannot apply to a later outage.
	overrideFor = time.Minute
)

// Override lets a cluster without a quorum start from the best disk that answers within the next minute. Entries
// that were acknowledged only by the other disks are lost. dir is the data directory of a running node.
func Override(ctx context.Context, dir string) error {
	path := func(name string) string { return filepath.Join(dir, name) }
	tidy := func() {
		for _, name := range []string{overrideAsked, overrideGranted, overrideRefused} {
			os.Remove(path(name))
		}
	}
	tidy()
	defer tidy()
	if err := os.WriteFile(path(overrideAsked), nil, 0o600); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: no node has used %s; run this on a node's own machine, with its --data", ErrInvalid, dir)
	} else if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, silenceLimit)
	defer cancel()
	for ; ctx.Err() == nil; sleep(ctx, waitingPoll) {
		if _, err := os.Stat(path(overrideGranted)); err == nil {
			return nil
		} else if _, err := os.Stat(path(overrideRefused)); err == nil {
			return fmt.Errorf("%w: the cluster has a quorum, and needs no override", ErrInvalid)
		}
	}
	return fmt.Errorf("%w: no node that uses %s has answered; start it first", ErrUnavailable, dir)
}

// takeOverrides answers Override until ctx ends.
func (l *Ledger) takeOverrides(ctx context.Context) {
	asked := l.disk.path(overrideAsked)
	for ; ctx.Err() == nil; sleep(ctx, untilTick(steadyPoll)) {
		if request, err := os.Stat(asked); err != nil {
			continue
		} else if time.Since(request.ModTime()) > overrideFor { // Its command was killed while this node was paused.
			os.Remove(asked)
		} else if l.pollPeers(ctx, l.Status().Members).any(func(r report) bool { return r.Status.Ready }) {
			os.Rename(asked, l.disk.path(overrideRefused))
		} else if os.Rename(asked, l.disk.path(overrideGranted)) == nil {
			l.cfg.Log.Warn("ledger: an operator allows a start that may lose acknowledged entries")
			l.update(func() { l.overrideUntil = time.Now().Add(overrideFor) })
		}
	}
}
