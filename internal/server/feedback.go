package server

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/checkpoint"
	"github.com/replayaudit/replayaudit/internal/judge"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// The leader checks the files, has package choice work out the pins, and sends them to agents as feedback.

const (
	pinsFreshFor = 200 * time.Millisecond
	// A reply waits this long for new pins, and then carries the old ones. Old pins are safe:
	// retention also keeps everything newer than `certified`.
	pinsWait = 20 * time.Millisecond
	// If the leader cannot see a run's files, one agent checks them. Another takes over once that agent has
	// been silent for checkerTimeout.
	checkerTimeout = 5 * time.Second
	// Of each grade, the files of this many usable checkpoints and of this many lost ones are checked again
	// and again. If a grade has no usable one, the older lost ones take turns of lostTurn.
	watchedUsable   = 4
	watchedLost     = 8
	lostTurn        = 2 * time.Second
	maxProblemBytes = 512
)

// pins is the result of the leader's latest check of a run's files. It is guarded by files.mu.
type pins struct {
	refreshing  bool
	refreshedAt time.Time
	seq         uint64 // the length of the run's stream at that time
	feedback    *pb.Feedback
	unseen      []*pb.Checkpoint // checkpoints that this node cannot see, for an agent to check

	checker   string // the agent that checks them
	checkerAt time.Time
	checked   []*api.FileCheck // its findings, for the next refresh
}

// feedback returns what an agent should leave for its workers, and which checkpoints it should check. Only
// agents' calls trigger a refresh, so a run that has ended costs nothing.
func (s *server) feedback(l *leader, r *run, request *api.SubmitRequest) (feedback *pb.Feedback, check []*pb.Checkpoint) {
	f, seq, now := &r.files, r.entries.end().Seq, time.Now()
	f.mu.Lock()
	defer f.mu.Unlock()
	p := &f.pins
	isChecker := request.Agent != "" && (request.Agent == p.checker || now.Sub(p.checkerAt) > checkerTimeout)
	if isChecker {
		p.checker, p.checkerAt, p.checked = request.Agent, now, request.Checked
	}
	if !p.refreshing && (p.seq != seq || now.Sub(p.refreshedAt) > pinsFreshFor) {
		checked, done := p.checked, make(chan struct{})
		p.refreshing, p.seq, p.checked = true, seq, nil
		f.mu.Unlock()
		go func() {
			defer close(done)
			s.refreshPins(l.ctx, r, checked)
		}()
		select {
		case <-done:
		case <-time.After(pinsWait):
		}
		f.mu.Lock()
	}
	if p.feedback != nil {
		feedback = &pb.Feedback{Pinned: p.feedback.Pinned, Certified: p.feedback.Certified}
	}
	if isChecker {
		check = p.unseen
	}
	return feedback, check
}

// refreshPins checks the watched checkpoints and works out the pins. It records any change in their state in
// the ledger, for the nodes that cannot see the files. checked has an agent's findings.
func (s *server) refreshPins(ctx context.Context, r *run, checked []*api.FileCheck) {
	s.inherit(r)
	f := &r.files
	var unseen []*pb.Checkpoint
	var changes []*api.FileCheck
	after := f.checks.end()
	for _, c := range r.watched() {
		finding := &api.FileCheck{Id: c.FolderID}
		switch err := f.checkLocally(ctx, c); {
		case errors.Is(err, checkpoint.ErrUnfinished):
			continue
		case errors.Is(err, checkpoint.ErrUnseen):
			if folder, err := r.folderOf(ctx, c); err == nil { // if not, the next refresh tries again
				unseen = append(unseen, folder)
			}
			i := slices.IndexFunc(checked, func(check *api.FileCheck) bool { return check.Id == c.FolderID })
			if i < 0 {
				continue
			}
			finding.Problem = checked[i].Problem
		case err != nil:
			finding.Problem = err.Error()
		}
		if (finding.Problem == "") != (f.reported(c) == nil) {
			finding.Problem = strings.ToValidUTF8(finding.Problem[:min(len(finding.Problem), maxProblemBytes)], "?")
			changes = append(changes, finding)
		}
	}
	if len(changes) > 0 {
		if err := f.checks.append(ctx, after, changes); err != nil {
			s.Log.Warn("cannot record what was found in checkpoints' files", "run", r.name, "error", err)
		}
	}
	feedback := r.choice().Pins(func(c judge.Checkpoint) error { return f.check(ctx, c) }, r.toReturnTo)

	f.mu.Lock()
	defer f.mu.Unlock()
	if f.pins.refreshing = false; ctx.Err() == nil {
		f.pins.refreshedAt, f.pins.feedback, f.pins.unseen = time.Now(), feedback, unseen
	}
}

// watched returns the checkpoints that are, or could soon be, a resume point, also for one who accepts a doubt.
func (r *run) watched() []judge.Checkpoint {
	watched := r.watchedOf(judge.NoDoubt)
	if r.choice().Doubtful().Checkpoints > 0 {
		for _, c := range slices.Concat(r.watchedOf(judge.NotWithdrawn), r.watchedOf(judge.AnyDoubt)) {
			if !slices.ContainsFunc(watched, func(other judge.Checkpoint) bool { return other.Id == c.Id }) {
				watched = append(watched, c)
			}
		}
	}
	return watched
}

func (r *run) watchedOf(t judge.Tolerance) (watched []judge.Checkpoint) {
	usable, lost, enough := map[pb.Grade]int{}, map[pb.Grade][]judge.Checkpoint{}, map[pb.Grade]bool{}
	for c := range r.choice().Tolerable(t, pb.Grade_sampled) {
		if enough[c.Grade] {
			continue
		}
		if r.files.reported(c) == nil {
			usable[c.Grade]++
			watched = append(watched, c)
		} else if lost[c.Grade] = append(lost[c.Grade], c); len(lost[c.Grade]) <= watchedLost {
			watched = append(watched, c)
		}
		// Stop early if many are lost: a job that keeps only a few checkpoints has deleted all older ones.
		if usable[c.Grade] == watchedUsable || usable[c.Grade] > 0 && len(lost[c.Grade]) > watchedLost {
			enough[c.Grade] = true
		}
	}
	for grade, all := range lost {
		if usable[grade] == 0 && len(all) > watchedLost {
			turns := slices.Collect(slices.Chunk(all[watchedLost:], watchedLost))
			watched = append(watched, turns[time.Now().UnixNano()/int64(lostTurn)%int64(len(turns))]...)
		}
	}
	return watched
}
