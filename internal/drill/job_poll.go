package drill

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/drill/history"
	"github.com/replayaudit/replayaudit/internal/drill/process"
	"github.com/replayaudit/replayaudit/internal/drill/readers"
	"github.com/replayaudit/replayaudit/internal/pb"
)

const (
	pollPeriod            = 250 * time.Millisecond
	recommendedPollPeriod = time.Second
	// For fastPollFor after a new fault, verdicts are polled faster, so that the wait for one is measured
	// precisely.
	fastPollPeriod = 20 * time.Millisecond
	fastPollFor    = 15 * time.Second
	// finalTimeout is how long a node that ought to serve has to give an up-to-date final answer.
	finalTimeout = 15 * time.Second
)

func (j *job) asker(client string, n *node, repeat time.Duration) *readers.Asker {
	return &readers.Asker{Client: client, Node: n.name, Conn: n.conn, Run: j.Run, History: j.drill.history, Repeat: repeat}
}

// upToDate reports whether an answer is not stale. That includes the answer that there is no such run.
func upToDate(answer interface{ GetStale() bool }, err error) bool {
	return err == nil && !answer.GetStale() || connect.CodeOf(err) == connect.CodeNotFound
}

// poll asks one node for the resume point and the verdicts until ctx ends.
func (j *job) poll(ctx context.Context, n *node) {
	// This has a goroutine of its own, so that its waits do not count in those for a verdict.
	var beside sync.WaitGroup
	defer beside.Wait()
	beside.Go(func() {
		for a := j.asker("poll", n, 0); process.Sleep(ctx, recommendedPollPeriod); {
			_, _ = a.Recommended(ctx) // Only the history needs the answer.
		}
	})
	verdicts, resume := j.asker("poll", n, pollPeriod/2), j.asker("poll", n, 0)
	for due := time.Now(); ctx.Err() == nil; {
		newFault := locked(j, func() chan struct{} { return j.newFault })
		j.askVerdicts(ctx, verdicts)
		if time.Now().After(due) {
			due = time.Now().Add(pollPeriod)
			sent := j.drill.history.Now()
			if j.askResume(ctx, resume) != nil {
				j.drill.cluster.markServed(n, sent)
			}
		}
		pause := time.Until(due)
		if slices.ContainsFunc(j.unnamedFaults(), func(f fault) bool { return time.Since(f.at) < fastPollFor }) {
			pause = fastPollPeriod
		}
		select {
		case <-ctx.Done():
		case <-newFault:
		case <-time.After(pause):
		}
	}
}

func (j *job) unnamedFaults() []fault {
	j.mu.Lock()
	defer j.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(j.faults), func(f fault) bool { return j.named[f.chip] })
}

// askResume asks for the resume point. It returns nil unless the answer is up to date.
func (j *job) askResume(ctx context.Context, a *readers.Asker) *api.NewestCleanResponse {
	answer, err := a.NewestClean(ctx)
	if !upToDate(answer, err) {
		return nil
	}
	answer = cmp.Or(answer, &api.NewestCleanResponse{})
	j.mu.Lock()
	defer j.mu.Unlock()
	j.resume = answer
	return answer
}

// askVerdicts asks for the verdicts, announces any new one, and reports whether the answer is up to date.
func (j *job) askVerdicts(ctx context.Context, a *readers.Asker) bool {
	answer, err := a.Verdicts(ctx)
	for _, v := range answer.GetVerdicts() {
		j.mu.Lock()
		known := j.named[v.Chip]
		if !known {
			j.named[v.Chip], j.stepAtNaming = true, j.step+1
		}
		j.mu.Unlock()
		if !known {
			witnesses := each(v.Witnesses, func(w *api.Witness) string { return w.Chip })
			j.logf("witnesses", "witnesses %s replayed step %d and agree on %.12s; %s claimed %.12s",
				strings.Join(witnesses, ", "), v.Step, cmp.Or(v.Witnesses...).GetFingerprint(), v.Chip, v.Claimed)
			j.logf("verdict", "verdict: %s on %s is named, and a majority of the ledger has it", v.Chip, v.Host)
			j.drill.triggers.announce(moment{on: "verdict_acked", job: j, culprit: v.Chip})
		}
	}
	return upToDate(answer, err)
}

// awaitResumePoint polls the resume point, as a real scheduler would, until enough accepts it or the timeout
// passes, and returns the last answer. Only time in which the service answers counts towards the timeout. It
// returns nil if ctx ends first.
func (j *job) awaitResumePoint(ctx context.Context, timeout time.Duration, enough func(*api.NewestCleanResponse) bool) *api.NewestCleanResponse {
	const period = 50 * time.Millisecond
	nodes := j.drill.cluster.nodes
	askers := each(nodes, func(n *node) *readers.Asker { return j.asker("scheduler", n, time.Second) })
	for i := 0; ctx.Err() == nil; process.Sleep(ctx, period) {
		asked := time.Now()
		quick, cancel := context.WithTimeout(ctx, time.Second)
		answer := j.askResume(quick, askers[i])
		cancel()
		if answer == nil {
			i = (i + 1) % len(nodes)
		} else if timeout -= period + time.Since(asked); timeout < 0 || enough(answer) {
			return answer
		}
	}
	return nil
}

// askStatus returns nil unless some node's answer is up to date.
func (j *job) askStatus(ctx context.Context) *api.RunStatus {
	for _, n := range j.drill.cluster.nodes {
		if status, err := n.status(ctx, j.ID); err == nil && !client.IsStale(status) && len(status.Runs) == 1 {
			return status.Runs[0]
		}
	}
	return nil
}

// readFinalAnswers records each node's final answers, once it serves or finalTimeout has passed.
func (j *job) readFinalAnswers(ctx context.Context) {
	var all sync.WaitGroup
	for _, n := range j.drill.cluster.nodes {
		all.Go(func() {
			waiting, cancel := context.WithTimeout(ctx, finalTimeout)
			defer cancel()
			a := j.asker("final", n, 0)
			for j.drill.cluster.mayServe(n) && j.askResume(waiting, a) == nil && process.Sleep(waiting, pollPeriod) {
			}
			a.Final = true
			served := j.askVerdicts(ctx, a)
			_, _ = a.Recommended(ctx)
			if j.askResume(ctx, a) == nil || !served {
				if j.drill.cluster.mayServe(n) && ctx.Err() == nil {
					j.drill.console.note(n.name+" final", "%s gave no up-to-date final answer", n.name)
				}
			} else if status, err := n.status(ctx, j.ID); err == nil && len(status.Runs) == 1 {
				j.mu.Lock()
				defer j.mu.Unlock()
				j.status = status.Runs[0]
			}
		})
	}
	all.Wait()
	status := locked(j, func() *api.RunStatus { return j.status })
	for _, c := range slices.Backward(status.GetUnresolved()) {
		if c.LoneSuspect != "" && c.Work.Kind == pb.Work_message {
			j.drill.history.Add(history.Record{
				Kind: "path_suspected", Run: j.ID, Attempt: int(c.Work.Attempt), Step: int(c.Work.Step), Chip: c.Suspects[0].Name,
			})
		}
	}
	// A wrong certificate may have been disputed before any reader saw it. It was still wrong.
	for _, c := range status.GetDisputed() {
		j.drill.history.Add(history.Record{
			Kind: "disputed", Run: j.ID, Attempt: int(c.Attempt), Step: int(c.Step), Path: c.Path, Grade: c.Grade.String(), Reason: c.Problem,
		})
	}
}
