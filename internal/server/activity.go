package server

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/credential"
	"github.com/replayaudit/replayaudit/internal/identity"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// A job whose evidence does not arrive is not being audited, and that must not look healthy. So a few of its
// hosts send a report every 2 s as a heartbeat, however long its steps take, and all hosts send a last one
// when it ends. The leader watches for these. It records each change between training, silent and ended in
// the run's stream, so that the state survives a failover.

const (
	// DefaultSilentAfter leaves room for the agents of a large job, which hold a report back for up to 16 s.
	DefaultSilentAfter = 20 * time.Second
	activityPeriod     = 250 * time.Millisecond
	// stalledAfter is the gap between two checks that shows that this node was itself stalled. It could not
	// have received anything meanwhile, so that time does not count as silence.
	stalledAfter = 3 * time.Second
	// A file's time comes from a coarse clock, and may be this much too early.
	fileClockTick = 50 * time.Millisecond
)

// heartbeats tracks the reports that this node, as the leader, has received from a run's hosts.
type heartbeats struct {
	mu sync.Mutex
	// newest is the newest step that was reported, and needed is how many hosts must be heard from.
	newest *pb.Point
	needed int
	// latest has the last `needed` hosts that were heard from, the most recent last.
	latest []heartbeat
	// ended lists the hosts that said that the newest attempt has ended.
	ended []string
	// stopped is set if any of them did not say that training is complete. plannedSteps is what the last said.
	stopped      bool
	plannedSteps uint32
	// listeningSince is when the silence timer was last reset, by a new attempt or a return to training.
	listeningSince time.Time
}

type heartbeat struct {
	host string
	at   time.Time
}

type stepOfAttempt interface {
	GetAttempt() uint32
	GetStep() uint32
}

// isAfter reports whether a is a later step than b. A later attempt is always later.
func isAfter(a, b stepOfAttempt) bool {
	return cmp.Or(cmp.Compare(a.GetAttempt(), b.GetAttempt()), cmp.Compare(a.GetStep(), b.GetStep())) > 0
}

// hostsNeeded is how many of a job's hosts must reach the service for a checkpoint to be certified. In a job
// of three, two can relay the third's report.
func hostsNeeded(hosts uint32) int {
	if hosts > 3 {
		return 3
	}
	return int(min(hosts, 2))
}

// record notes a report from host. Reports of earlier attempts are ignored.
func (h *heartbeats) record(host string, report *pb.Report, now time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	l := report.Lineage
	if l.Attempt < h.newest.GetAttempt() {
		return
	}
	if l.Attempt > h.newest.GetAttempt() {
		h.ended, h.stopped, h.listeningSince = nil, false, now
	}
	if isAfter(l, h.newest) {
		h.newest, h.needed = &pb.Point{Attempt: l.Attempt, Step: l.Step}, hostsNeeded(report.Hosts)
	}
	if !report.Ended {
		h.latest = append(slices.DeleteFunc(h.latest, func(b heartbeat) bool { return b.host == host }), heartbeat{host, now})
		h.latest = h.latest[max(0, len(h.latest)-h.needed):]
	} else if len(h.ended) < h.needed && !slices.Contains(h.ended, host) {
		h.ended, h.stopped, h.plannedSteps = append(h.ended, host), h.stopped || !report.Finished, report.PlannedSteps
	}
}

// heardWithin lists the hosts that have reported within period. It knows only the last few, so the list is
// complete only while the run is silent.
func (h *heartbeats) heardWithin(period time.Duration) (hosts []string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, beat := range h.latest {
		if time.Since(beat.at) < period {
			hosts = append(hosts, beat.host)
		}
	}
	return hosts
}

// next returns the activity that should follow recorded (which may be nil), or nil if nothing has changed.
// reached is the newest step that the judge knows of, and since is when this node began to listen.
func (h *heartbeats) next(recorded *pb.Activity, reached *pb.Point, since, now time.Time, silentAfter time.Duration) *pb.Activity {
	h.mu.Lock()
	defer h.mu.Unlock()
	var heardAt time.Time // when enough hosts had last been heard from
	if h.needed > 0 && len(h.latest) >= h.needed {
		heardAt = h.latest[0].at
	}
	expectedAt := slices.MaxFunc([]time.Time{heardAt, since, h.listeningSince}, time.Time.Compare)
	change := func(state pb.Activity_State, at time.Time) *pb.Activity {
		return &pb.Activity{State: state, Attempt: reached.Attempt, Step: reached.Step, Since: timestamppb.New(at)}
	}
	switch state := recorded.GetState(); {
	case state == pb.Activity_ended && !isAfter(reached, recorded):
	case h.needed > 0 && len(h.ended) >= h.needed && h.newest.Attempt == reached.Attempt:
		end := change(pb.Activity_ended, now)
		end.Finished, end.PlannedSteps = !h.stopped, h.plannedSteps
		return end
	case state == pb.Activity_ended, state == pb.Activity_silent && now.Sub(heardAt) < silentAfter:
		h.listeningSince = now
		return change(pb.Activity_training, now)
	case state == pb.Activity_training && now.Sub(expectedAt) > silentAfter:
		return change(pb.Activity_silent, expectedAt)
	}
	return nil
}

// recordHeartbeats counts a request's settled reports as heartbeats. A held report does not count, because
// its agent keeps sending it even after the job has died.
//
// A host's last report is changed to held until the end of the run is in the ledger, so that a new leader
// would receive it too.
func (r *run) recordHeartbeats(evidence map[*api.Receipt]*pb.Evidence) {
	for receipt, e := range evidence {
		report := e.GetReport()
		if report == nil || receipt.Outcome != api.Receipt_settled {
			continue
		}
		if !r.accepts(e) {
			if report.Ended && report.Hosts > 1 { // It will count once a second host has reached its attempt.
				receipt.Outcome = api.Receipt_held
			}
			continue
		}
		r.heartbeats.record(e.Sender.Host, report, time.Now())
		if report.Ended && !r.isOver(report.Lineage.Attempt) {
			receipt.Outcome = api.Receipt_held
		}
	}
}

func (r *run) accepts(e *pb.Evidence) bool {
	r.entries.RLock()
	defer r.entries.RUnlock()
	return r.judge.Accepts(e)
}

// isOver reports whether the ledger already shows that an attempt has ended or been replaced.
func (r *run) isOver(attempt uint32) bool {
	r.entries.RLock()
	defer r.entries.RUnlock()
	a := r.activity
	return attempt < r.reached().Attempt || a.GetState() == pb.Activity_ended && attempt <= a.Attempt
}

// reached returns the newest step that was reported. The caller must hold the lock on the run's entries.
func (r *run) reached() *pb.Point {
	p := r.judge.Progress()
	reached := &pb.Point{Attempt: p.Attempt, Step: p.Step}
	if isAfter(r.activity, reached) {
		reached.Attempt, reached.Step = r.activity.Attempt, r.activity.Step
	}
	return reached
}

// watchActivity records changes in every run's activity, whenever this node is the leader.
func (s *server) watchActivity(ctx context.Context) {
	var since, lookedAt time.Time
	for {
		select {
		case <-time.After(activityPeriod):
		case <-ctx.Done():
			return
		}
		l := s.leader.Load()
		if !l.here {
			<-l.ctx.Done() // until the leader changes, or the node stops
			continue
		}
		if s.mustBeCaughtUp() != nil {
			continue
		}
		now := time.Now()
		if now.Sub(lookedAt) > stalledAfter || l.since.After(since) {
			since = now
		}
		lookedAt = now
		for _, r := range s.recordedRuns() {
			// Time before a new run's first evidence is not silence, however long this node has been leading.
			since := slices.MaxFunc([]time.Time{since, r.createdAt}, time.Time.Compare)
			// If the append fails, the next tick finds the same change again.
			_ = s.recordActivity(l.ctx, r, func() *pb.Activity {
				return r.heartbeats.next(r.activity, r.reached(), since, now, s.SilentAfter)
			})
		}
	}
}

// watchFolders looks in the folders of ended runs, to find any that were resumed but whose evidence is not
// arriving.
func (s *server) watchFolders(ctx context.Context) {
	for {
		select {
		case <-time.After(s.SilentAfter / 4):
		case <-ctx.Done():
			return
		}
		l := s.leader.Load()
		if !l.here || time.Since(l.since) < s.SilentAfter || s.mustBeCaughtUp() != nil {
			continue
		}
		for _, r := range s.recordedRuns() {
			r.entries.RLock()
			ended := r.activity.GetState() == pb.Activity_ended
			r.entries.RUnlock()
			if !ended {
				continue
			}
			seen := s.folders.label(ctx, r.describe().Folder)
			_ = s.recordActivity(l.ctx, r, func() *pb.Activity { return UnheardAttempt(r.name, r.activity, seen, s.SilentAfter) })
		}
	}
}

// UnheardAttempt detects a resumed run whose evidence does not arrive. If the recorded activity says that the
// run has ended, but its folder (seen) shows that a later attempt began over silentAfter ago, it returns a
// silent Activity. Otherwise it returns nil.
func UnheardAttempt(run string, recorded *pb.Activity, seen identity.FolderState, silentAfter time.Duration) *pb.Activity {
	if recorded.GetState() != pb.Activity_ended || seen.Run != run || seen.Attempt <= recorded.Attempt || time.Since(seen.Since) < silentAfter {
		return nil
	}
	if recorded.ByOperator && recorded.Since.AsTime().Sub(seen.Since) > fileClockTick {
		return nil
	}
	// Any host of the run can write that file. So believe only that there was a next attempt, and not its
	// number.
	return &pb.Activity{State: pb.Activity_silent, Attempt: recorded.Attempt + 1, Since: timestamppb.New(seen.Since)}
}

// recordActivity calls change with the run's entries locked, and appends the result unless it is nil.
func (s *server) recordActivity(ctx context.Context, r *run, change func() *pb.Activity) error {
	r.entries.RLock()
	a, after := change(), r.entries.head
	if a == nil {
		r.entries.RUnlock()
		return nil
	}
	entry := r.judge.ActivityEntry(a)
	r.entries.RUnlock()
	entry.Time = timestamppb.Now()
	if err := r.entries.append(ctx, after, []*pb.Entry{entry}); err != nil {
		return err
	}
	s.Log.Info("the run is now "+a.State.String(), "run", r.name, "attempt", a.Attempt, "step", a.Step)
	return nil
}

// End implements the API. If the job turns out to be alive, its next reported step undoes this.
func (s *server) End(ctx context.Context, request *api.EndRequest) (*api.EndResponse, error) {
	r, stale, err := s.runForReading(ctx, request.Run)
	if err != nil {
		return nil, err
	} else if stale {
		return nil, unavailable("the end cannot be recorded now: %s", s.problem())
	}
	caller, _ := credential.Caller(ctx)
	response := &api.EndResponse{}
	err = s.recordActivity(ctx, r, func() *pb.Activity {
		// A run that has ended is ended again, since its folder may show the caller an attempt that no node can see.
		if response.Activity = cmp.Or(r.activity, &pb.Activity{}); response.Activity.State == pb.Activity_training {
			return nil
		}
		reached, before := r.reached(), response.Activity
		response.Activity = &pb.Activity{
			State: pb.Activity_ended, Attempt: reached.Attempt, Step: reached.Step, Since: timestamppb.Now(), Operator: caller.Name,
			ByOperator: true,
		}
		if !isAfter(reached, before) { // Only the job can say that it has finished.
			response.Activity.Finished, response.Activity.PlannedSteps = before.Finished, before.PlannedSteps
		}
		return response.Activity
	})
	if err != nil {
		return nil, unavailable("the end may not have been recorded; try again: %s", client.Message(err))
	}
	return response, nil
}
