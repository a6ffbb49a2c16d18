package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/checkpoint"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/pb"
)

const (
	// The pause between calls is minPause just after a record, when its verdict or certificate is likely, and
	// grows to maxPause.
	minPause = 200 * time.Millisecond
	maxPause = 10 * time.Second
	// urgentPause is the longest pause after a failure, while recent records are held, and while checking
	// files. It bounds how long a new leader waits for the records that the old one held.
	urgentPause = 500 * time.Millisecond
	urgentFor   = 30 * time.Second
	// failurePause is added with each failure in a row, up to urgentPause.
	failurePause = 50 * time.Millisecond
	// refusedPause is added for records that the service has refused, so that other calls get through in between.
	refusedPause = 2 * time.Second

	callTimeout      = 3 * time.Second
	slowestBytesPerS = 256 << 10
	checkWait        = 20 * time.Millisecond
	// firstBatchBytes is the size of the first call, and of the first after a failure. It then doubles with
	// each call, so that a service that is behind does not get every host's backlog at once.
	firstBatchBytes = 32 << 10
)

// shipper sends one run's records to the service. Each run has its own, so that no run's accusations wait for another.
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
	newsAt  time.Time
	jobSize senders // of the newest report

	named        string         // the service that the job named, if any
	service      *client.Client // of that, or else the agent's own
	epoch        string         // of the judge that holds our records
	feedback     *pb.Feedback
	namedVersion string // of feedback.Named
	notes        ledgerNotes
	batchBytes   int
	askedToWait  time.Duration // by the service's last answer, or for lack of one
	timedOut     bool          // the last call
	misreadAt    time.Time     // when it last did not understand a list's digest
	refusedHosts []string      // the names for which the service refuses this credential, the latest last
	monitors     map[string]*checkpoint.Monitor
	newMonitors  bool // some monitors have not been reported on yet
	// foundAt is when checkFiles last had a result, or nothing to check. looksGivenUp counts how often that was too long ago.
	foundAt      time.Time
	looksGivenUp int
}

// record is a record in the spool that is not yet settled. Only the shipper's own goroutine uses its times.
type record struct {
	name      string
	host      string // as its job called this host
	senders   senders
	accuses   bool      // as in api.Accuses
	heldSince time.Time // zero until the service has taken it
	due       time.Time
	done      bool
}

// turn puts claims and case files first, and then the reports that a busy service would not turn away.
func (r *record) turn() int {
	switch {
	case r.senders == 0:
		return 0
	case r.accuses:
		return 1
	}
	return 2
}

// add takes a new record. progress says that it is a report without a checkpoint, such as a heartbeat.
func (s *shipper) add(name, host string, c senders, progress, accuses bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.addedAt, s.jobSize = time.Now(), cmp.Or(c, s.jobSize)
	if !progress {
		s.newsAt = s.addedAt
	}
	s.records = append(s.records, &record{name: name, host: host, senders: c, accuses: accuses, due: s.addedAt.Add(c.delay())})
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

// waiting drops the records that are done. It returns the others, and the time since newsAt.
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

// ship calls the service until ctx ends: when a record is due, and otherwise now and then for feedback.
func (s *shipper) ship(ctx context.Context) {
	failures, turnedAway, callAt, refused := 0, 0, time.Now(), false
	if records, _ := s.waiting(); len(records) > 0 {
		callAt = callAt.Add(maxPollInterval)
	}
	for ; s.sleep(ctx, callAt); s.behind.Store(s.hasUnsent()) {
		done := s.awaitTurn(ctx)
		err := s.submit(ctx)
		if done(); ctx.Err() != nil {
			return
		}
		var pause time.Duration
		if err == nil {
			turnedAway = 0
		}
		if wait := api.WaitIn(err); wait > 0 {
			turnedAway++
			wait = max(wait, s.currentJobSize().delayIfHuge(turnedAway))
			s.deferReports(wait)
			callAt = time.Now().Add(max(urgentPause, s.pollInterval(wait)))
			continue
		} else if records, _ := s.waiting(); err != nil && len(records) == 0 && s.service != s.Service {
			pause = s.pause() // An earlier job's service may be gone for good, and no evidence waits for it.
		} else if err != nil {
			// Log a refusal even after other failures, because retrying will not fix it.
			code := connect.CodeOf(err)
			refusal := code == connect.CodePermissionDenied || code == connect.CodeInvalidArgument
			if failures++; failures == 1 || refusal && !refused {
				trouble := "the service is away"
				if refused = refusal; refused {
					trouble = "the service refuses this host"
				}
				s.Log.Warn(trouble+", so evidence stays in the spool; see 'replayaudit doctor'", "run", s.run, "error", client.Message(err))
				s.noteTrouble(s.run, trouble+": "+client.Message(err))
			}
			pause = min(time.Duration(failures)*failurePause, urgentPause)
			if overloaded(err) {
				pause += s.currentJobSize().backOff(failures)
			}
			s.batchBytes = 0
			s.resendAll(jitter(pause))
			s.askedToWait = pause + s.currentJobSize().delayAfter(failures)
			if len(records) == 0 && len(s.monitors) == 0 { // Those who have evidence to send come first.
				s.askedToWait += s.currentJobSize().pollDelayAfter(failures)
			}
			s.deferReports(s.askedToWait)
		} else {
			if pause = s.pause(); failures > 0 && !slices.ContainsFunc(records, s.isRefused) {
				s.Log.Info("reached the service again", "run", s.run)
				s.noteTrouble(s.run, "")
				failures = 0
			}
		}
		callAt = time.Now().Add(jitter(max(pause, s.pollInterval(s.askedToWait))))
	}
}

// jitter shortens a pause at random, so that a job's hosts do not all call at once.
func jitter(pause time.Duration) time.Duration { return pause - rand.N(pause/4+1) }

// sleep waits until callAt, or until an unsent record is due. It returns false if ctx ends first.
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

// pause returns the time until the next call, after one that succeeded.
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

// pollInterval returns the least pause, which is longer in a larger job, or if the service asked for that. It is 0 for
// an agent that is checking files or holds a claim or a case file.
func (s *shipper) pollInterval(asked time.Duration) time.Duration {
	records, _ := s.waiting()
	if len(s.monitors) > 0 || slices.ContainsFunc(records, func(r *record) bool { return r.senders == 0 }) {
		return 0
	}
	return max(asked, s.currentJobSize().pollInterval())
}

func (s *shipper) currentJobSize() senders {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.jobSize
}

// overloaded reports whether an error means that the service is busy or slow, as opposed to unreachable.
func overloaded(err error) bool {
	return connect.CodeOf(err) == connect.CodeResourceExhausted || errors.Is(err, context.DeadlineExceeded)
}

// submit makes one call with the next batch of records, and acts on the reply.
func (s *shipper) submit(ctx context.Context) error {
	request := &api.SubmitRequest{Run: s.run, Agent: s.id, SetAside: s.spool.asideCount()}
	request.Checked, request.Blind = s.checkFiles(ctx)
	batch, bytes := s.fill(request)
	request.Membership = s.membership.Load()
	if err := s.chooseService(); err != nil {
		return fmt.Errorf("cannot tell which service the job named: %w", err)
	}
	request.NamedVersion, request.SentS = s.namedVersion, float64(time.Now().UnixMicro())/1e6
	ctx, cancel := context.WithTimeout(ctx, callTimeout+time.Duration(bytes)*time.Second/slowestBytesPerS)
	defer cancel()
	began := time.Now()
	response, err := s.call(ctx, request)
	s.timedOut = err != nil && ctx.Err() != nil
	s.askedToWait = time.Duration(min(response.GetPauseS(), api.MaxWait.Seconds()) * float64(time.Second))
	s.askedToWait = max(s.askedToWait, s.currentJobSize().pauseAfter(time.Since(began)))
	if len(batch) > 0 {
		s.noteAnswerFor(batch[0].host, err)
	}
	if s.timedOut {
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
	// Write the feedback before deleting records: a worker that sees its record gone may rely on the feedback
	// that came with the receipt.
	s.saveFeedback(response.Feedback, response.NamedVersion)
	if s.Spool != "" { // Simulated hosts have no storage.
		s.notes.update(s.run, request.Membership.GetFolder(), response.Feedback)
	}
	for i, r := range batch {
		s.applyReceipt(r, response.Receipts[i])
	}
	s.monitor(response.Check)
	return nil
}

// noteAnswerFor keeps refusedHosts up to date, given the outcome of a call with records of the given host.
func (s *shipper) noteAnswerFor(host string, err error) {
	refused := connect.CodeOf(err) == connect.CodePermissionDenied
	if refused || err == nil {
		s.refusedHosts = slices.DeleteFunc(s.refusedHosts, func(each string) bool { return each == host })
	}
	if refused {
		s.refusedHosts = append(s.refusedHosts, host)
	}
}

func (s *shipper) isRefused(r *record) bool { return slices.Contains(s.refusedHosts, r.host) }

// chooseService follows what the run's job has named. An agent outlives the job that started it, so its own
// service may be another's. A job names its service before it writes a record, so this comes after reading them.
func (s *shipper) chooseService() error {
	named, err := s.spool.serviceOf(s.run)
	if err != nil || s.service != nil && named == s.named {
		return err
	}
	service := s.Service
	if named != "" {
		if service, err = s.Service.To(named); err != nil { // That error quotes the file, which could be a hard link to a secret.
			return errors.New("the run's file in the spool's folder services is not a list of HOST:PORT")
		}
	}
	if service != s.Service {
		s.Log.Info("this run's evidence goes to the service that its job named", "run", s.run, "service", named)
	}
	s.named, s.service, s.namedVersion = named, service, ""
	return nil
}

// resendAll marks every record as unsent and due after the given time, because the service may have forgotten
// those that it held.
func (s *shipper) resendAll(after time.Duration) {
	records, _ := s.waiting()
	for _, r := range records {
		if r.heldSince, r.due = (time.Time{}), time.Now().Add(after+r.senders.delay()); s.isRefused(r) {
			r.due = r.due.Add(refusedPause)
		}
	}
}

// deferReports lets the reports wait for at least some time, unless they accuse. New ones will have their own times.
func (s *shipper) deferReports(wait time.Duration) {
	records, _ := s.waiting()
	for _, r := range records {
		due := time.Now().Add(wait)
		if r.turn() < 2 {
			due = time.Now().Add(min(wait, failurePause))
		}
		if r.due.Before(due) {
			r.due = due
		}
	}
}

// fill adds the next batch of records to request: first the unsent ones, and then the held ones that are due.
//
// Claims and case files go first. An unsent report may go before it is due, since the call is being made
// anyway, but not along with claims: when many chips fail at once every witness is calling, and their reports
// would swamp the service.
//
// The service refuses a whole call for one record under a name that the credential lacks, as after a start with a
// wrong host name. So a batch is of one name, and the records of refused names wait, and take turns.
func (s *shipper) fill(request *api.SubmitRequest) (batch []*record, bytes int) {
	records, _ := s.waiting()
	slices.SortStableFunc(records, func(a, b *record) int {
		return cmp.Or(cmp.Compare(slices.Index(s.refusedHosts, a.host), slices.Index(s.refusedHosts, b.host)),
			cmp.Compare(a.turn(), b.turn()))
	})
	now := time.Now()
	for _, wantHeld := range []bool{false, true} {
		for _, r := range records {
			if len(batch) == api.MaxRecords || bytes >= max(s.batchBytes, firstBatchBytes) {
				return batch, bytes
			}
			held := !r.heldSince.IsZero()
			mustWait := held || s.isRefused(r) || r.senders > 0 && len(batch) > 0 && batch[0].senders == 0
			if held != wantHeld || mustWait && now.Before(r.due) || len(batch) > 0 && r.host != batch[0].host {
				continue
			}
			_, body, ok := s.spool.read(r.name)
			if r.done = !ok; ok {
				batch, request.Records, bytes = append(batch, r), append(request.Records, body), bytes+len(body)
				request.Checksums = append(request.Checksums, crc32.ChecksumIEEE(body))
			}
		}
	}
	return batch, bytes
}

// applyReceipt deletes a settled record, sets a rejected one aside, and schedules a held one to be sent
// again.
func (s *shipper) applyReceipt(r *record, receipt *api.Receipt) {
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
			if r.heldSince = now; s.Held != nil {
				s.Held(s.agent.spool.path(r.name))
			}
		}
		r.due = now.Add(min(now.Sub(r.heldSince)/2+minPause/2, maxPause))
	}
}

// saveFeedback writes feedback to the spool if it has changed. The service leaves out the named chips if
// namedVersion is the one that we sent.
func (s *shipper) saveFeedback(feedback *pb.Feedback, namedVersion string) {
	if feedback == nil {
		return
	}
	if namedVersion != "" && namedVersion == s.namedVersion {
		feedback.Named = s.feedback.Named
	}
	if err := s.spool.writeFeedback(s.run, feedback); err != nil {
		s.Log.Warn("cannot write feedback", "run", s.run, "error", err)
		return
	}
	s.feedback, s.namedVersion = feedback, namedVersion
}

// monitor replaces the set of checkpoints whose files the service wants this agent to check.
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

// firstLookPatience is how long an agent keeps the task of checking files without any result. Its mount may hang.
const firstLookPatience = 15 * time.Second

// checkFiles returns the results of the checks that finish at once. Slower ones go with a later call. blind says
// that there are none, and that this host cannot read some of the files, or has had no result for long.
func (s *shipper) checkFiles(ctx context.Context) (checked []*api.FileCheck, blind bool) {
	ctx, cancel := context.WithTimeout(ctx, checkWait)
	defer cancel()
	for id, monitor := range s.monitors {
		if err := monitor.Check(ctx); err == nil {
			checked = append(checked, &api.FileCheck{Id: id})
		} else if errors.Is(err, checkpoint.ErrUnseen) {
			blind = true
		} else if !errors.Is(err, checkpoint.ErrUnfinished) {
			checked = append(checked, &api.FileCheck{Id: id, Problem: err.Error()})
		}
	}
	if len(checked) > 0 || len(s.monitors) == 0 || s.foundAt.IsZero() {
		s.foundAt = time.Now()
	} else if time.Since(s.foundAt) > firstLookPatience<<s.looksGivenUp { // If all hosts are as slow, one waits long enough in the end.
		blind, s.looksGivenUp = true, min(s.looksGivenUp+1, 8)
	}
	return checked, blind && len(checked) == 0
}
