package history

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
)

// History is a history file, sorted by run and kind.
type History struct {
	Events []Record // Of the kinds "event", "healed" and "serving".
	Reads  []Record
	runs   map[string]*Run
}

// Run is all that was recorded about one run, in the order of time.
type Run struct {
	Attempts, Injected, Replayed, Checkpoints, Resumed, Disputed []Record
	SuspectedPaths                                               []Record
	Finished                                                     *Record
	Answers                                                      []Answer

	parents map[int]Point
}

// Answer is a node's answer to "newest_clean", "recommended" or "verdicts".
type Answer struct {
	Sent, T     float64
	Node, Query string
	Final       bool
	*Body
}

// Body holds the fields of all queries' answers.
type Body struct {
	Point
	Grade     string    `json:"grade"`
	Path      string    `json:"path"`
	Available bool      `json:"available"`
	Stale     bool      `json:"stale"`
	Verdicts  []Verdict `json:"verdicts,omitempty"`
	// Doubtful is set if any checkpoint of the run is in doubt.
	Doubtful *struct{} `json:"doubtful,omitempty"`
}

// Verdict names a chip.
type Verdict struct {
	ID string `json:"id"`
	Point
	Host      string    `json:"host"`
	Chip      string    `json:"chip"`
	Claimed   string    `json:"claimed"`
	Witnesses []Witness `json:"witnesses"`
}

// Witness is a replay that a verdict rests on.
type Witness struct {
	Host        string `json:"host"`
	Chip        string `json:"chip"`
	Fingerprint string `json:"fingerprint"`
}

// Point is the training state after a step of an attempt.
type Point struct {
	Attempt int `json:"attempt"`
	Step    int `json:"step"`
}

func (p Point) String() string { return fmt.Sprintf("step %d of attempt %d", p.Step, p.Attempt) }

// Compare orders points by attempt, then by step.
func (p Point) Compare(q Point) int { return cmp.Or(p.Attempt-q.Attempt, p.Step-q.Step) }

// Point is where in training the record belongs.
func (r Record) Point() Point { return Point{r.Attempt, r.Step} }

// Taints reports whether an injection corrupted training itself, and not only a replay or evidence.
func (r Record) Taints() bool {
	return r.During != "replay" && !slices.Contains([]string{"evidence", "tally", "checkpoint", "checker"}, r.Output)
}

// OnLink reports whether an injection damaged a message on its way, which can name nobody.
func (r Record) OnLink() bool { return r.Output == "sent" || r.Output == "received" }

// Run returns the records of one run, which may be none.
func (h *History) Run(id string) *Run {
	if h.runs[id] == nil {
		h.runs[id] = &Run{parents: map[int]Point{}}
	}
	return h.runs[id]
}

func (h *History) add(r Record, bodies map[[4]string]*Body) error {
	run := h.Run(r.Run)
	switch r.Kind {
	case "event", "healed", "serving":
		h.Events = append(h.Events, r)
	case "reads":
		h.Reads = append(h.Reads, r)
	case "attempt":
		run.Attempts = append(run.Attempts, r)
		if r.FromAttempt != nil {
			if *r.FromAttempt >= r.Attempt {
				return fmt.Errorf("attempt %d cannot descend from attempt %d", r.Attempt, *r.FromAttempt)
			}
			run.parents[r.Attempt] = Point{*r.FromAttempt, r.FromStep}
		}
	case "injected":
		run.Injected = append(run.Injected, r)
	case "replayed":
		run.Replayed = append(run.Replayed, r)
	case "checkpoint":
		run.Checkpoints = append(run.Checkpoints, r)
	case "resumed":
		run.Resumed = append(run.Resumed, r)
	case "disputed":
		run.Disputed = append(run.Disputed, r)
	case "path_suspected":
		run.SuspectedPaths = append(run.SuspectedPaths, r)
	case "finished":
		run.Finished = &r
	case "answer":
		client := [4]string{r.Client, r.Node, r.Query, r.Run}
		body := bodies[client]
		switch {
		case strings.HasPrefix(r.Error, "not_found"): // The node vouches that it has nothing.
			body = &Body{}
		case r.Error != "":
			return nil
		case r.Body != nil:
			body = &Body{}
			if err := json.Unmarshal(r.Body, body); err != nil {
				return err
			}
			bodies[client] = body
		case body == nil:
			return fmt.Errorf("the first answer to a client has no body")
		}
		run.Answers = append(run.Answers, Answer{r.Sent, r.T, r.Node, r.Query, r.Final, body})
	}
	return nil
}

// ancestry gives, for each attempt that led to a state, the last of its steps that did.
type ancestry map[int]int

func (r *Run) ancestryOf(p Point) ancestry {
	a := ancestry{}
	for known := true; known; p, known = r.parents[p.Attempt] {
		a[p.Attempt] = p.Step
	}
	return a
}

func (a ancestry) includes(p Point) bool {
	last, ok := a[p.Attempt]
	return ok && p.Step <= last
}

// Corruption returns an injection that tainted the state at p or damaged its checkpoint's files, or nil.
func (r *Run) Corruption(p Point) *Record {
	led := r.ancestryOf(p)
	for i, in := range r.Injected {
		if in.Taints() && led.includes(in.Point()) || in.Output == "checkpoint" && in.During != "replay" && in.Point() == p {
			return &r.Injected[i]
		}
	}
	return nil
}

// Naming is a verdict and the time at which a client first saw it.
type Naming struct {
	Verdict
	T float64
}

// Namings lists every verdict that any client saw, as it first saw it.
func (r *Run) Namings() []Naming {
	var namings []Naming
	seen := map[string]bool{}
	for _, a := range r.Answers {
		for _, v := range a.Verdicts {
			if !seen[v.ID] {
				seen[v.ID] = true
				namings = append(namings, Naming{v, a.T})
			}
		}
	}
	return namings
}
