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

// line is what a trainer prints; see docs/standin.md.
type line struct {
	history.Record
	Loss      float64  `json:"loss"`
	Convicted []string `json:"convicted"`
}

// fact tells lines apart that several chips print alike.
type fact struct {
	kind string
	history.Point
}

// fault is a chip's first injection under one of the scenario's corruptions.
type fault struct {
	corruption, chip string
	step             int
	at               time.Time
}

// Python writes these though JSON has no such numbers.
var notFinite = regexp.MustCompile(`: (NaN|-?Infinity)`)

// hear handles a line of a worker's output. The worker may be paused until it returns.
func (j *job) hear(w *worker, p *process.Process, text []byte) {
	var l line
	if err := json.Unmarshal(notFinite.ReplaceAll(text, []byte(": null")), &l); err != nil {
		j.drill.story.note(j.ID+" output", "%s printed %q: %v", w.name, text, err)
		return
	}
	j.heed(w, l)
	if slices.Contains(j.pauseOn, l.Kind) {
		_, _ = io.WriteString(p.Stdin, "\n") // The event may have killed it.
	}
}

// heed returns once the events that the line sets off are staged.
func (j *job) heed(w *worker, l line) {
	l.Run = j.ID
	j.mu.Lock()
	m := j.learn(w, l)
	j.mu.Unlock()
	if m.on != "" {
		m.job = j
		j.drill.cues.announce(m)
	}
}

// learn records a line, and returns the moment that it marks, if any. The caller holds the lock.
func (j *job) learn(w *worker, l line) moment {
	switch l.Kind {
	case "step":
		j.step, j.highest, j.loss = l.Step, max(j.highest, l.Step), l.Loss
		return moment{on: "step", step: l.Step}
	case "injected":
		return j.learnInjection(l)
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

	if j.told[fact{l.Kind, l.Point()}] {
		return moment{}
	}
	j.told[fact{l.Kind, l.Point()}], l.Chip = true, ""
	j.drill.history.Add(l.Record)
	switch l.Kind {
	case "attempt":
		resumed := !j.begun && j.restarts > 0 || j.OnNamed != "replace_and_resume"
		j.attempt = l.Attempt
		j.begun, j.step, j.stepAtNaming = true, l.FromStep, min(j.stepAtNaming, l.FromStep)
		j.tell("attempt", "attempt %d trains from step %d to %d", l.Attempt, l.FromStep+1, j.Steps)
		if resumed {
			return moment{on: "resumed"}
		}
	case "alarm":
		j.tell("alarm", "alarm in step %d: %s", l.Step, l.Reason)
	case "stopped":
		j.tell("stop", "the job stops before applying step %d", l.Step)
	case "checkpoint":
		j.checkpoints = append(j.checkpoints, l.Record)
		if l.Rescue {
			j.tell("rescue", "rescue checkpoint %d is written", l.Step)
		}
	case "finished":
		j.finished = true
		j.tell("", "finished step %d with state %.16s", l.Step, l.SHA256)
	}
	return moment{}
}

func (j *job) learnInjection(l line) moment {
	for _, c := range j.plan {
		if c.ID == l.ID {
			l.ID = c.Of
			break
		}
	}
	j.drill.history.Add(l.Record)
	j.tell("fault", "fault: %s corrupts its %s in step %d (%s, during %s)", l.Chip, l.Output, l.Step, l.ID, l.During)
	if first := (fact{kind: "injected " + l.ID + " " + l.Chip}); !j.told[first] {
		j.told[first] = true
		j.faults, j.auditor = append(j.faults, fault{l.ID, l.Chip, l.Step, time.Now()}), ""
		close(j.hurried)
		j.hurried = make(chan struct{})
	}
	return moment{on: "injected", step: l.Step, culprit: l.Chip, corruption: l.ID}
}
