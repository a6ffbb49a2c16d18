package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/checkpoint"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/pb"
)

const (
	// Calls come soon after a record, when its verdict or certificate is likely, and then less often.
	minPause = 200 * time.Millisecond
	maxPause = 10 * time.Second
	// The longest pause after a failure, while fresh records are held, and while checking files.
	// It bounds how long a new leader waits for what the old one forgot.
	urgentPause = 500 * time.Millisecond
	urgentFor   = 30 * time.Second

	callTimeout      = 3 * time.Second
	slowestBytesPerS = 256 << 10
	checkWait        = 20 * time.Millisecond
	// Calls are this small at first and after a failure, and then double. So a service that is
	// behind is not sent every backlog at once.
	firstBatchBytes = 32 << 10
)

// shipper ships one run's records, so that no run waits for another.
type shipper struct {
	*agent
	spool outbox
	run   string
	stop  context.CancelFunc
	wake  chan struct{}
	// behind is set while there are records that the service may not have.
	behind atomic.Bool
	// membership comes from the run's records, and goes with every call.
	membership atomic.Pointer[pb.Membership]

	mu      sync.Mutex
	records []*record // oldest first
	addedAt time.Time
	// newsAt is when a record was last added from which a verdict or a certificate may follow.
	newsAt time.Time
	crowd  crowd // of the newest report

	epoch        string
	feedback     *pb.Feedback
	namedVersion string // of feedback.Named
	batchBytes   int
	monitors     map[string]*checkpoint.Monitor
	newMonitors  bool // have yet to be reported on
}

// record's times belong to the shipper's own goroutine.
type record struct {
	name      string
	crowd     crowd
	heldSince time.Time // zero until the service has taken it
	due       time.Time
	done      bool
}

// add takes a new record. progress says that it is a report without a checkpoint, such as a heartbeat.
func (s *shipper) add(name string, c crowd, progress bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.addedAt, s.crowd = time.Now(), cmp.Or(c, s.crowd)
	if !progress {
		s.newsAt = s.addedAt
	}
	s.records = append(s.records, &record{name: name, crowd: c, due: s.addedAt.Add(c.turn())})
	s.behind.Store(true)
	signal(s.wake)
}

func (s *shipper) quietFor() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.records) > 0 {
		return 0
	}
	return time.Since(s.addedAt)
}

// waiting forgets the records that are done, and returns the others.
func (s *shipper) waiting() (records []*record, sinceNews time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.records = slices.DeleteFunc(s.records, func(r *record) bool {
		if r.done {
			s.known.Delete(r.name)
		}
		return r.done
	})
	return slices.Clone(s.records), time.Since(s.newsAt)
}

func (s *shipper) ship(ctx context.Context) {
	failures, callAt, refused := 0, time.Now(), false
	if records, _ := s.waiting(); len(records) > 0 {
		callAt = callAt.Add(maxRest)
	}
	for ; s.sleep(ctx, callAt); s.behind.Store(s.hasUnsent()) {
		err := s.submit(ctx)
		if ctx.Err() != nil {
			return
		}
		var pause time.Duration
		if err != nil {
			// A refusal is news even after other failures, since trying again will not mend it.
			code := connect.CodeOf(err)
			refusal := code == connect.CodePermissionDenied || code == connect.CodeInvalidArgument
			if failures++; failures == 1 || refusal && !refused {
				trouble := "the service is away"
				if refused = refusal; refused {
					trouble = "the service refuses this host"
				}
				s.Log.Warn(trouble+", so evidence stays in the spool; see 'replayaudit doctor'", "run", s.run, "error", client.Message(err))
				s.noteTrouble(trouble + ": " + client.Message(err))
			}
			pause = min(time.Duration(failures)*50*time.Millisecond, urgentPause)
			if overloaded(err) {
				pause += s.jobCrowd().backOff(failures)
			}
			s.batchBytes = 0
			s.resendAll(jitter(pause))
		} else {
			if failures > 0 {
				s.Log.Info("reached the service again", "run", s.run)
				s.noteTrouble("")
			}
			failures, pause = 0, s.pause()
		}
		callAt = time.Now().Add(jitter(max(pause, s.rest())))
	}
}

// jitter keeps a job's hosts from calling in step.
func jitter(pause time.Duration) time.Duration { return pause - rand.N(pause/4+1) }

// sleep waits until callAt, or until it is the turn of a record that the service does not have.
func (s *shipper) sleep(ctx context.Context, callAt time.Time) bool {
	for {
		records, _ := s.waiting()
		for _, r := range records {
			if r.heldSince.IsZero() && r.due.Before(callAt) {
				callAt = r.due
			}
		}
		select {
		case <-time.After(time.Until(callAt)):
			return true
		case <-s.wake:
		case <-ctx.Done():
			return false
		}
	}
}

func (s *shipper) hasUnsent() bool {
	records, _ := s.waiting()
	return slices.ContainsFunc(records, func(r *record) bool { return r.heldSince.IsZero() })
}

func (s *shipper) pause() time.Duration {
	records, sinceNews := s.waiting()
	switch {
	case s.newMonitors:
		return 0
	case len(records) > 0 && sinceNews < urgentFor, len(s.monitors) > 0:
		return min(max(sinceNews, minPause), urgentPause)
	}
	return min(max(2*sinceNews, minPause), maxPause)
}

// rest holds back the agents of a large job, except those that check files or hold a part of a case.
func (s *shipper) rest() time.Duration {
	records, _ := s.waiting()
	if len(s.monitors) > 0 || slices.ContainsFunc(records, func(r *record) bool { return r.crowd == 0 }) {
		return 0
	}
	return s.jobCrowd().rest()
}

func (s *shipper) jobCrowd() crowd {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.crowd
}

// overloaded tells a service that is busy or slow from one that is not there.
func overloaded(err error) bool {
	return connect.CodeOf(err) == connect.CodeResourceExhausted || errors.Is(err, context.DeadlineExceeded)
}

func (s *shipper) submit(ctx context.Context) error {
	request := &api.SubmitRequest{Run: s.run, Agent: s.id, SetAside: s.spool.asideCount(), Checked: s.checkFiles(ctx), NamedVersion: s.namedVersion}
	batch, bytes := s.fill(request)
	request.Membership = s.membership.Load()
	ctx, cancel := context.WithTimeout(ctx, callTimeout+time.Duration(bytes)*time.Second/slowestBytesPerS)
	defer cancel()
	response, err := client.Call(ctx, s.Service, apiconnect.AuditClient.Submit, request)
	if err != nil && ctx.Err() != nil {
		return fmt.Errorf("%w: %s", ctx.Err(), client.Message(err))
	} else if err != nil {
		return err
	}
	s.batchBytes = min(2*bytes, api.MaxRecordBytes)
	if len(response.Receipts) != len(batch) {
		return fmt.Errorf("the service gave %d receipts for %d records", len(response.Receipts), len(batch))
	}
	if response.Epoch != s.epoch {
		s.epoch = response.Epoch
		s.resendAll(0)
	}
	// Feedback first: whoever sees that a record is gone may rely on the feedback that came with it.
	s.keep(response.Feedback, response.NamedVersion)
	for i, r := range batch {
		s.file(r, response.Receipts[i])
	}
	s.monitor(response.Check)
	return nil
}

// resendAll is for when the service may have forgotten what it held.
func (s *shipper) resendAll(after time.Duration) {
	records, _ := s.waiting()
	for _, r := range records {
		r.heldSince, r.due = time.Time{}, time.Now().Add(after+r.crowd.turn())
	}
}

// fill takes the records that the service does not have, and then the held ones that are due. Claims
// and case files go first. A report goes along even before its turn, but not with them: in a storm every witness has one.
func (s *shipper) fill(request *api.SubmitRequest) (batch []*record, bytes int) {
	records, _ := s.waiting()
	slices.SortStableFunc(records, func(a, b *record) int { return cmp.Compare(min(a.crowd, 1), min(b.crowd, 1)) })
	now := time.Now()
	for _, wantHeld := range []bool{false, true} {
		for _, r := range records {
			if len(batch) == api.MaxRecords || bytes >= max(s.batchBytes, firstBatchBytes) {
				return batch, bytes
			}
			held := !r.heldSince.IsZero()
			mustWait := held || r.crowd > 0 && len(batch) > 0 && batch[0].crowd == 0
			if held != wantHeld || mustWait && now.Before(r.due) {
				continue
			}
			_, body, ok := s.spool.read(r.name)
			if r.done = !ok; ok {
				batch, request.Records, bytes = append(batch, r), append(request.Records, body), bytes+len(body)
			}
		}
	}
	return batch, bytes
}

func (s *shipper) file(r *record, receipt *api.Receipt) {
	switch receipt.Outcome {
	case api.Receipt_settled:
		s.spool.remove(r.name)
		r.done = true
	case api.Receipt_rejected:
		s.spool.setAside(r.name, receipt.Reason)
		r.done = true
	default:
		now := time.Now()
		if r.heldSince.IsZero() {
			r.heldSince = now
		}
		r.due = now.Add(min(now.Sub(r.heldSince)/2+minPause/2, maxPause))
	}
}

func (s *shipper) keep(feedback *pb.Feedback, namedVersion string) {
	if feedback == nil {
		return
	}
	if namedVersion != "" && namedVersion == s.namedVersion {
		feedback.Named = s.feedback.Named
	}
	if !proto.Equal(feedback, s.feedback) {
		if err := s.spool.writeFeedback(s.run, feedback); err != nil {
			s.Log.Warn("cannot write feedback", "run", s.run, "error", err)
			return
		}
	}
	s.feedback, s.namedVersion = feedback, namedVersion
}

// monitor takes the list of checkpoints that the service wants looked at.
func (s *shipper) monitor(checkpoints []*pb.Checkpoint) {
	s.newMonitors = false
	monitors := make(map[string]*checkpoint.Monitor, len(checkpoints))
	for _, c := range checkpoints {
		id := checkpoint.ID(c)
		if monitors[id] = s.monitors[id]; monitors[id] == nil {
			monitors[id] = checkpoint.NewMonitor(c)
			s.newMonitors = true
		}
	}
	s.monitors = monitors
}

// checkFiles reports the checks that end at once. Slower ones go with a later call.
func (s *shipper) checkFiles(ctx context.Context) (checked []*api.FileCheck) {
	ctx, cancel := context.WithTimeout(ctx, checkWait)
	defer cancel()
	for id, monitor := range s.monitors {
		// Every host of a run sees its folder, so here an unseen folder is a lost one.
		if err := monitor.Check(ctx); err == nil {
			checked = append(checked, &api.FileCheck{Id: id})
		} else if !errors.Is(err, checkpoint.ErrUnfinished) {
			checked = append(checked, &api.FileCheck{Id: id, Problem: err.Error()})
		}
	}
	return checked
}
