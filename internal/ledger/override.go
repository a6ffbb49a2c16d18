package ledger

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/replayaudit/replayaudit/internal/credential"
)

// An override can lose verdicts, and a node that needs one cannot read the ledger's list of revoked credentials. So no
// credential can give it. It is asked for by a file in the node's data directory, which the node renames to answer.
const (
	overrideDraft   = "override-draft"
	overrideAsked   = "override-asked"
	overrideGranted = "override-granted"
	overrideRefused = "override-refused"
	overrideBadKeys = "override-bad-keys"
	// overrideFor is how long an override stays in force, so that a forgotten one cannot apply to a later outage.
	overrideFor = time.Minute
)

// Override lets a cluster without a quorum start from the best disk that answers within the next minute. Entries
// that were acknowledged only by the other disks are lost. dir is the data directory of a running node. Each of keep
// becomes the only good credential of its holder.
func Override(ctx context.Context, dir string, keep ...*credential.Credential) error {
	path := func(name string) string { return filepath.Join(dir, name) }
	tidy := func() {
		for _, name := range []string{overrideDraft, overrideAsked, overrideGranted, overrideRefused, overrideBadKeys} {
			os.Remove(path(name))
		}
	}
	tidy()
	defer tidy()
	var certificates [][]byte
	for _, c := range keep {
		certificates = append(certificates, c.Certificate())
	}
	request, _ := json.Marshal(certificates) // Bytes cannot fail.
	draft := path(overrideDraft)             // The node may be another user.
	if err := errors.Join(os.WriteFile(draft, request, 0o644), os.Chmod(draft, 0o644), os.Rename(draft, path(overrideAsked))); errors.Is(err, fs.ErrNotExist) {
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
		} else if _, err := os.Stat(path(overrideBadKeys)); err == nil {
			return fmt.Errorf("%w: a credential in --keep is not of this node's authority, so no node would accept it", ErrInvalid)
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
		} else if named, err := l.keysIn(asked); err != nil {
			os.Rename(asked, l.disk.path(overrideBadKeys))
		} else if os.Rename(asked, l.disk.path(overrideGranted)) == nil {
			l.cfg.Log.Warn("ledger: an operator allows a start that may lose acknowledged entries")
			until := time.Now().Add(overrideFor)
			l.update(func() { l.overrideUntil, l.named = until, named })
			l.cfg.Credential.HeedOverride(named, until)
		}
	}
}

// keysIn returns the credentials that a request for an override names.
func (l *Ledger) keysIn(request string) (keys []credential.Key, err error) {
	var certificates [][]byte
	data, err := os.ReadFile(request)
	if err == nil && len(data) > 0 {
		err = json.Unmarshal(data, &certificates)
	}
	for _, certificate := range certificates {
		key, invalid := l.cfg.Credential.KeyIn(certificate)
		keys, err = append(keys, key), errors.Join(err, invalid)
	}
	return keys, err
}
