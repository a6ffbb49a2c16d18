package drill

import (
	"encoding/json"
	"io"
	"regexp"
	"slices"
	"time"

	"github.com/replayaudit/replayaudit/internal/drill/history"
	"github.com/replayaudit/replayaudit/internal/drill/process"
)

// line is what a trainer prints; see scenarios/README.md.
type line struct {
	history.Record
	Loss      float64  `json:"loss"`
	Convicted []string `json:"convicted"`
}

// lineKey identifies a line that several chips print, so that it is recorded only once.
type lineKey struct {
	kind string
	history.Point
}

// fault is a chip's first injection under one of the scenario's corruptions.
type fault struct {
	corruption, chip string
	step             int
	at               time.Time
}

// notFinite matches the numbers that Python writes although JSON does not allow them.
var notFinite = regexp.MustCompile(`: (NaN|-?Infinity)`)

// handleOutput handles one line of a worker's output. The worker may be paused until it returns.
func (j *job) handleOutput(w *worker, p *process.Process, text []byte) {
	var l line
	if err := json.Unmarshal(notFinite.ReplaceAll(text, []byte(": null")), &l); err != nil {
		j.drill.console.note(j.ID+" output", "%s printed %q: %v", w.name, text, err)
		return
	}
	j.handleLine(w, l)
	if slices.Contains(j.pauseOn, l.Kind) {
		_, _ = io.WriteString(p.Stdin, "\n") // The event may have killed it.
	}
}

// handleLine records a line, and returns once the events that it triggers are staged.
func (j *job) handleLine(w *worker, l line) {
	l.Run = j.ID
	j.mu.Lock()
	m := j.recordLine(w, l)
	j.mu.Unlock()
	if m.on != "" {
		m.job = j
		j.drill.triggers.announce(m)
	}
}

// recordLine updates the job and the history from a line, and returns the moment that it marks, if any. The
// caller holds the lock.
func (j *job) recordLine(w *worker, l line) moment {
	switch l.Kind {
	case "step":
		j.step, j.highest, j.loss = l.Step, max(j.highest, l.Step), l.Loss
		return moment{on: "step", step: l.Step}
	case "injected":
		return j.recordInjection(l)
	case "replay_started":
		j.auditor = l.Chip
		return moment{on: "replay_started", step: l.Step, auditor: l.Chip}
	case "replayed":
		j.drill.history.Add(l.Record)
		return moment{on: "first_replay_done", step: l.Step, auditor: l.Chip}
	case "attempt":
		w.holdsState, l.Step = true, 0
	case "stopped":
		j.convicted = l.Convicted
	}

	if j.seen[lineKey{l.Kind, l.Point()}] {
		return moment{}
	}
	j.seen[lineKey{l.Kind, l.Point()}], l.Chip = true, ""
	j.drill.history.Add(l.Record)
	switch l.Kind {
	case "attempt":
		resumed := !j.begun && j.restarts > 0 || j.OnNamed != "replace_and_resume"
		if !j.begun {
			j.stoppedIn = l.Attempt
		}
		j.begun, j.step, j.stepAtNaming = true, l.FromStep, min(j.stepAtNaming, l.FromStep)
		j.logf("attempt", "attempt %d trains from step %d to %d", l.Attempt, l.FromStep+1, j.Steps)
		if resumed {
			return moment{on: "resumed"}
		}
	case "alarm":
		j.stoppedIn = max(j.stoppedIn, l.Attempt)
		j.logf("alarm", "alarm in step %d: %s", l.Step, l.Reason)
		return moment{on: "alarm", step: l.Step}
	case "stopped":
		j.logf("stop", "the job stops before applying step %d", l.Step)
	case "checkpoint":
		j.checkpoints = append(j.checkpoints, l.Record)
		if l.Rescue {
			j.logf("rescue", "rescue checkpoint %d is written", l.Step)
		}
	case "finished":
		j.finished = true
		j.logf("", "finished step %d with state %.16s", l.Step, l.SHA256)
	}
	return moment{}
}

func (j *job) recordInjection(l line) moment {
	for _, c := range j.plan {
		if c.ID == l.ID {
			l.ID = c.Of
			break
		}
	}
	j.drill.history.Add(l.Record)
	j.logf("fault", "fault: %s corrupts its %s in step %d (%s, during %s)", l.Chip, l.Output, l.Step, l.ID, l.During)
	if first := (lineKey{kind: "injected " + l.ID + " " + l.Chip}); !j.seen[first] {
		j.seen[first] = true
		j.faults, j.auditor = append(j.faults, fault{l.ID, l.Chip, l.Step, time.Now()}), ""
		close(j.newFault)
		j.newFault = make(chan struct{})
	}
	return moment{on: "injected", step: l.Step, culprit: l.Chip, corruption: l.ID}
}
