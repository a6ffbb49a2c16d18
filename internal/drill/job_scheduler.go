package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/drill/history"
	"github.com/replayaudit/replayaudit/internal/drill/process"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// outcome is how one start of all of a job's workers ended.
type outcome int

const (
	running outcome = iota
	finished
	stopped          // By an inquest, or because a chip was named.
	lost             // A worker was lost, and the others could not wait for it.
	refused          // A worker rejected its input, such as a damaged checkpoint.
	broken           // A worker hit a bug.
	restartRequested // An event restarts the job.
	void             // The synthetic hosts could not keep up their load.
)

// restartRequest is a restart that an event asks for.
type restartRequest struct {
	from     *history.Record // Nil means the checkpoint that the service recommends.
	dataSeed *int64
	rollback bool
	remap    bool
}

const (
	// maxFruitless bounds the restarts in a row that reach no new step and replace no host.
	maxFruitless = 4
	// windDown is how long the scheduler waits for the other workers to end by themselves once one has.
	windDown = 10 * time.Second
	// How long the scheduler waits for a working service to name a convicted chip, and then to certify the
	// newest checkpoint.
	namingTimeout = 20 * time.Second
	rescueTimeout = 4 * time.Second
)

// run is the scheduler: it starts the job, and restarts it as the run's keys say, until it ends.
func (j *job) run(ctx context.Context) (err error) {
	why := "the time limit was reached"
	defer func() {
		j.mu.Lock()
		defer j.mu.Unlock()
		j.ended = why
	}()
	if j.trainer != nil {
		defer j.trainer.close()
	}
	if j.Audit != "off" && j.synthetic == nil {
		j.startAgents()
	}
	from := history.Record{}
	for fruitless, furthest := 0, 0; ctx.Err() == nil; {
		launch := j.launch
		if j.synthetic != nil {
			launch = j.generate
		} else if err := j.trainer.prepare(j); err != nil {
			return err
		}
		result, detail := launch(ctx, from.Path)
		if highest := locked(j, func() int { return j.highest }); highest > furthest {
			fruitless, furthest = 0, highest
		}
		switch result {
		case finished:
			why = "finished"
			return nil
		case void:
			why = detail
			return fmt.Errorf("run %s: %s", j.ID, detail)
		case refused, broken:
			j.drill.console.note(j.ID, "%s", detail)
			if fruitless++; fruitless > maxFruitless || !locked(j, func() bool { return len(j.seen) > 0 }) {
				why = "the trainer cannot run"
				return fmt.Errorf("run %s cannot go on: %s", j.ID, detail)
			}
			if j.Audit == "off" && result == refused { // No service will say that this one is damaged.
				j.mu.Lock()
				j.checkpoints = slices.DeleteFunc(j.checkpoints, func(r history.Record) bool { return r.Path == from.Path })
				j.mu.Unlock()
			}
			process.Sleep(ctx, 2*time.Second) // The service may not have seen the damage to a checkpoint yet.
		case lost:
			j.replaceNamed(false)
		case stopped:
			convicted := j.awaitNaming(ctx)
			if j.replaceNamed(fruitless > 0) || !convicted && j.replaceLoneSuspects(ctx) {
				fruitless = 0
			} else if fruitless++; fruitless > maxFruitless {
				why = "it keeps being stopped, and no host can be replaced"
				j.logf("", "the run is given up: %s", why)
				return nil
			}
		}
		from = j.nextStart(ctx)
		j.replaceNamed(false) // A verdict may have come meanwhile, and the job would refuse to start.
	}
	return nil
}

// launch runs all workers from the checkpoint resume until they end, and leaves none running. Lost workers
// are restarted to rejoin, if the run allows that.
func (j *job) launch(ctx context.Context, resume string) (result outcome, detail string) {
	defer j.killWorkers()
	tick := time.NewTicker(200 * time.Millisecond)
	defer tick.Stop()
	var deadline time.Time
	for ctx.Err() == nil {
		j.mu.Lock()
		now, why, alive := j.checkWorkers(resume, result == running)
		j.mu.Unlock()
		if result == running && now != running {
			deadline = time.Now().Add(windDown)
		}
		if result == running || result == lost && now != running || now == finished || now == restartRequested {
			result, detail = now, why
		}
		if result != running && (alive == 0 || time.Now().After(deadline)) {
			return result, detail
		}
		select {
		case <-ctx.Done():
		case <-j.wake:
		case <-tick.C:
		}
	}
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		dumpStacks(each(j.allWorkers(), func(w *worker) *process.Program { return &w.Program }))
	}
	return running, ""
}

// checkWorkers works out the job's outcome so far, and starts any missing workers if mayStart is set. alive
// counts those that are worth waiting for. The caller holds the lock.
func (j *job) checkWorkers(resume string, mayStart bool) (result outcome, detail string, alive int) {
	var missing []*worker
	exits, holders := map[int]*worker{}, 0
	for _, h := range j.slots {
		for _, w := range h.workers {
			if w.started != nil && !w.started.Ended() {
				if alive++; w.holdsState {
					holders++
				}
				continue
			}
			missing = append(missing, w)
			if w.started != nil && !w.started.Killed {
				exits[w.started.Code] = w
			}
		}
	}
	switch {
	case j.restartRequest != nil:
		return restartRequested, "", 0
	case j.finished:
		return finished, "", alive
	case exits[exitStopped] != nil:
		return stopped, "", alive
	case exits[exitBadInput] != nil:
		return refused, j.describeExit(exits[exitBadInput]), 0
	}
	for code, w := range exits {
		if code != exitFinished && code != exitPeerLost {
			return broken, j.describeExit(w), 0
		}
	}
	mayRejoin := j.OnWorkerLoss == "rejoin" && j.Audit != "off" && !j.UsesTorch() && holders > 0 && exits[exitFinished] == nil
	switch {
	case len(missing) == 0 && j.mustEvict():
		return stopped, "", 0
	case j.begun && (holders == 0 || len(missing) > 0 && !mayRejoin):
		return lost, "", holders
	case j.begun:
		resume = ""
	}
	for _, w := range missing {
		if !mayStart {
			break
		}
		if err := j.start(w, resume); err != nil {
			return broken, err.Error(), 0
		}
	}
	return running, "", alive
}

// mustEvict reports whether the scheduler must stop the job to replace a named chip that did not stop it,
// such as a faulty witness. It waits for the job to take another step first: if the job is about to stop by
// itself, it may be writing its rescue checkpoint.
func (j *job) mustEvict() bool {
	return j.OnNamed == "replace_and_resume" && len(j.spares) > 0 && len(j.namedHosts()) > 0 && j.step > j.stepAtNaming
}

func (j *job) start(w *worker, resume string) error {
	command := j.trainer.command(j, w, slices.Index(j.slots, w.host), resume)
	command.Log = j.drill.logPath(j.ID + "." + w.name)
	command.OnLine = func(p *process.Process, line []byte) { j.handleOutput(w, p, line) }
	started, err := w.Start(command)
	if started != nil {
		w.started, w.holdsState = started, false
		go func() { <-started.Done; j.wakeScheduler() }()
	}
	return err
}

func (j *job) killWorkers() {
	workers := j.allWorkers()
	for _, w := range workers {
		w.Kill()
	}
	for _, w := range workers {
		if w.started != nil {
			<-w.started.Done
		}
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	for _, w := range workers {
		w.started = nil
	}
	j.begun, j.restarts = false, j.restarts+1
}

// describeExit gives a worker's exit code and the last line of its log.
func (j *job) describeExit(w *worker) string {
	path := j.drill.logPath(j.ID + "." + w.name)
	log, _ := os.ReadFile(path) // Without it there is still the exit code.
	lines := strings.Split(strings.TrimSpace(string(log)), "\n")
	return fmt.Sprintf("%s ended with exit code %d: %s (%s)", w.name, w.started.Code, lines[len(lines)-1], path)
}

// awaitNaming waits for the service to name the chips that the job convicted, and reports whether there were
// any.
func (j *job) awaitNaming(ctx context.Context) (convicted bool) {
	j.awaitResumePoint(ctx, namingTimeout, func(*api.NewestCleanResponse) bool {
		return locked(j, func() bool {
			return !slices.ContainsFunc(j.convicted, func(chip string) bool { return !j.named[chip] })
		})
	})
	j.mu.Lock()
	defer j.mu.Unlock()
	convicted, j.convicted = len(j.convicted) > 0, nil
	return convicted
}

// replaceLoneSuspects is for a job that stopped with nobody to convict. As 'replayaudit supervise'
// does, it swaps a host that an unresolved case suspects alone for a spare, and reports whether it did.
func (j *job) replaceLoneSuspects(ctx context.Context) (swapped bool) {
	if j.OnNamed != "replace_and_resume" || locked(j, func() bool { return len(j.spares) == 0 }) {
		return false
	}
	stoppedIn := locked(j, func() uint32 { return uint32(j.stoppedIn) })
	var cases []*api.Case
	j.awaitResumePoint(ctx, rescueTimeout, func(*api.NewestCleanResponse) bool {
		cases = slices.DeleteFunc(j.askStatus(ctx).GetUnresolved(), func(c *api.Case) bool { return c.Work.GetAttempt() < stoppedIn })
		return len(cases) > 0
	})
	for _, c := range cases {
		active := j.activeHosts()
		if i := slices.IndexFunc(active, func(h *host) bool { return h.name == c.LoneSuspect }); i >= 0 && j.replace(active[i]) {
			j.logf("", "there is no verdict against %s; it is left out as the lone suspect of step %d", c.LoneSuspect, c.Work.Step)
			j.drill.history.Add(history.Record{Kind: "left_out", Run: j.ID, Attempt: int(stoppedIn), Step: int(c.Work.Step), Target: c.LoneSuspect})
			swapped = true
		}
	}
	return swapped
}

// replaceNamed swaps every host that has a named chip for a spare, and reports whether it swapped any. A job
// with on_named = "repair" keeps its hosts unless it is stuck, as when a chip errs every time that the step
// is redone.
func (j *job) replaceNamed(stuck bool) (swapped bool) {
	for j.OnNamed == "replace_and_resume" || j.OnNamed == "repair" && stuck {
		named := locked(j, j.namedHosts)
		if len(named) == 0 || !j.replace(named[0]) {
			break
		}
		swapped = true
	}
	return swapped
}

// nextStart applies an event's restart request, if there is one, and returns the checkpoint to start from.
func (j *job) nextStart(ctx context.Context) (from history.Record) {
	j.mu.Lock()
	o := cmp.Or(j.restartRequest, &restartRequest{})
	j.restartRequest, j.dataSeed = nil, cmp.Or(o.dataSeed, j.dataSeed)
	if o.remap {
		j.slots = append(j.slots[1:], j.slots[0])
	}
	j.mu.Unlock()

	newest, _ := j.findCheckpoint(newestWritten)
	switch {
	case o.from != nil:
		from, from.Reason = *o.from, "as ordered"
	case o.remap && !o.rollback || j.Audit == "off":
		from, from.Reason = newest, "the newest"
	default:
		answer := j.awaitResumePoint(ctx, rescueTimeout, func(a *api.NewestCleanResponse) bool {
			return a.Path == newest.Path || len(a.Lost) > 0 && a.Lost[0].Path == newest.Path
		})
		if from.Reason = cmp.Or(answer.GetProblem(), "nothing is certified"); answer.GetAvailable() {
			from = history.Record{Attempt: int(answer.Attempt), Step: int(answer.Step), Path: answer.Path, Reason: answer.Grade.String()}
			if answer.Doubt != "" {
				j.logf("", "accepting a doubtful checkpoint, as with --accept-doubtful: %s", answer.Doubt)
			}
			if answer.Grade != pb.Grade_clean {
				j.logf("", "going on, unproved, as with --accept %s", answer.Grade)
			}
		}
	}
	if ctx.Err() == nil {
		j.drill.history.Add(history.Record{Kind: "resumed", Run: j.ID, Attempt: from.Attempt, Step: from.Step, Path: from.Path, Reason: from.Reason})
		j.logf("resume", "resume point: checkpoint %d (%s)", from.Step, from.Reason)
	}
	return from
}
