package server

import (
	"cmp"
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

const (
	pinsFreshFor = 200 * time.Millisecond
	// A reply waits this long for new pins, and then carries the old ones. Old pins are safe:
	// retention also keeps everything newer than `certified`.
	pinsWait = 20 * time.Millisecond
	// One agent checks a run's files, until it has been silent for this long.
	checkerTimeout = 5 * time.Second
	// Findings are kept current for this many usable checkpoints of each grade, and this many lost ones.
	watchedUsable   = 4
	watchedLost     = 8
	maxProblemBytes = 512
)

// pins is the leader's latest survey of a run's files. It is guarded by files.mu.
type pins struct {
	surveying  bool
	surveyedAt time.Time
	seq        uint64 // how many of the judge's entries it took in
	feedback   *pb.Feedback
	unseen     []*pb.Checkpoint

	checker   string
	checkerAt time.Time
	checked   []*api.FileCheck // from the checker, for the next survey
}

// feedback returns what an agent should leave for its workers, and what it should check.
// Agents' calls drive the surveys, so a run that has ended costs nothing.
func (s *server) feedback(l *leader, r *run, request *api.SubmitRequest) (feedback *pb.Feedback, check []*pb.Checkpoint) {
	f, seq, now := &r.files, r.entries.end().Seq, time.Now()
	f.mu.Lock()
	defer f.mu.Unlock()
	p := &f.pins
	isChecker := request.Agent != "" && (request.Agent == p.checker || now.Sub(p.checkerAt) > checkerTimeout)
	if isChecker {
		p.checker, p.checkerAt, p.checked = request.Agent, now, request.Checked
	}
	if !p.surveying && (p.seq != seq || now.Sub(p.surveyedAt) > pinsFreshFor) {
		checked, done := p.checked, make(chan struct{})
		p.surveying, p.seq, p.checked = true, seq, nil
		f.mu.Unlock()
		go func() {
			defer close(done)
			s.survey(l.reign, r, checked)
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

// survey records any change in the files that matter, for the nodes that cannot see them, and
// works out the pins.
func (s *server) survey(ctx context.Context, r *run, checked []*api.FileCheck) {
	f := &r.files
	var unseen []*pb.Checkpoint
	var changes []*api.FileCheck
	after := f.checks.end()
	for _, c := range r.watched() {
		finding := &api.FileCheck{Id: c.FolderID}
		switch err := f.look(ctx, c); {
		case errors.Is(err, checkpoint.ErrUnfinished):
			continue
		case errors.Is(err, checkpoint.ErrUnseen):
			if folder, err := r.folderOf(ctx, c); err == nil { // or else at the next survey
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
	feedback := r.pin(ctx)

	f.mu.Lock()
	defer f.mu.Unlock()
	if f.pins.surveying = false; ctx.Err() == nil {
		f.pins.surveyedAt, f.pins.feedback, f.pins.unseen = time.Now(), feedback, unseen
	}
}

// watched returns the checkpoints that are, or could soon be, a resume point.
func (r *run) watched() (watched []judge.Checkpoint) {
	usable, lost, enough := map[pb.Grade]int{}, 0, map[pb.Grade]bool{}
	for c := range r.resumable(pb.Grade_sampled, enough) {
		if r.files.reported(c) == nil {
			usable[c.Grade]++
			watched = append(watched, c)
		} else if lost++; lost <= watchedLost {
			watched = append(watched, c)
		}
		// A job that keeps only a few has deleted all the rest.
		if usable[c.Grade] == watchedUsable || usable[c.Grade] > 0 && lost > watchedLost {
			enough[c.Grade] = true
		}
	}
	return watched
}

// pin picks the newest usable checkpoint of each grade. One that is still being checked is pinned
// too, but does not release the one before it.
func (r *run) pin(ctx context.Context) *pb.Feedback {
	feedback, unfinished, enough := &pb.Feedback{}, map[pb.Grade]int{}, map[pb.Grade]bool{}
	for c := range r.resumable(pb.Grade_sampled, enough) {
		switch err := r.files.check(ctx, c); {
		case err == nil:
			enough[c.Grade] = true
			feedback.Certified = cmp.Or(feedback.Certified, &pb.Point{Attempt: c.Attempt, Step: c.Step})
		case errors.Is(err, checkpoint.ErrUnfinished):
			if unfinished[c.Grade]++; unfinished[c.Grade] == maxUnfinished {
				enough[c.Grade] = true
			}
		default:
			continue
		}
		feedback.Pinned = append(feedback.Pinned, c.Path)
	}
	return feedback
}
