package drill

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/replayaudit/replayaudit/internal/drill/history"
	"github.com/replayaudit/replayaudit/internal/drill/process"
	"github.com/replayaudit/replayaudit/internal/drill/synthetic"
)

// Summary is the outcome of a drill. It is also written to summary.json.
type Summary struct {
	Name       string              `json:"name"`
	Violations []history.Violation `json:"violations"`
	Notes      []string            `json:"notes"`
	TimedOut   bool                `json:"timed_out"`
	Runs       []RunSummary        `json:"runs"`
	Staged     map[string]int      `json:"staged"`
	Skipped    []string            `json:"skipped"`
	Reads      []history.Record    `json:"reads"`

	// Waits are the times from a chip's first corruption until a client saw its verdict.
	Waits history.Spread `json:"verdict_waits"`
	// CleanWaits are the times from a sound checkpoint being written until a client saw it, or a newer one,
	// as clean.
	CleanWaits history.Spread `json:"clean_waits"`
	// CleanMoves are the times from a heal until a newer checkpoint is clean, and Rejoins those until the
	// healed node serves.
	CleanMoves history.Spread `json:"clean_moves"`
	Rejoins    history.Spread `json:"rejoins"`
	// Restarts are the times from the crash of a worker or a host until its job's next attempt began.
	Restarts history.Spread `json:"restarts"`

	WallS float64 `json:"wall_s"`
	// LateS is the longest that the drill itself waited for a processor.
	LateS float64 `json:"late_s"`
	// CPUS is the processor time of the workers, the agents, the nodes and the drill, and in all.
	CPUS map[string]float64 `json:"cpu_s"`
	// NodeMiB is the most memory that any node had at any time.
	NodeMiB float64 `json:"node_mib"`
	// NodeMemory is the memory of the largest node, over equal spans of the drill.
	NodeMemory []process.Memory `json:"node_memory"`
	// Synthetic is the load of a synthetic drill.
	Synthetic *synthetic.Load `json:"synthetic,omitempty"`
}

// RunSummary is the outcome of one run.
type RunSummary struct {
	ID       string `json:"id"`
	Exact    bool   `json:"exact"`
	Ended    string `json:"ended"`
	SHA256   string `json:"sha256"`
	Attempts int    `json:"attempts"`
	Injected int    `json:"injected"`
	// WallS is from the first step to the last, as rank 0 has seen them since it last started.
	WallS float64 `json:"wall_s"`
	// Named are the chips with a verdict, and SuspectedPaths those that three damaged links singled out. Unnamed are
	// the others that corrupted training.
	Named            []string `json:"named"`
	SuspectedPaths   []string `json:"suspected_paths"`
	Unnamed          []string `json:"unnamed"`
	Unstruck         []string `json:"unstruck"` // Corruptions whose chips never did the work that they name.
	Unresolved       int      `json:"unresolved"`
	Open             int      `json:"open"`
	NotDeterministic bool     `json:"not_deterministic"`
	Halted           string   `json:"halted,omitempty"`
	// Waits are as in Summary, for this run alone.
	Waits history.Spread `json:"verdict_waits"`
	// Resumed lists the checkpoints that the job was restarted from.
	Resumed []int `json:"resumed"`
	// NewestClean is the final resume point.
	NewestClean history.Body `json:"newest_clean"`
}

// summarize reads the history back from disk and checks it, so that the result rests on nothing but that
// file.
func (d *drill) summarize(wall time.Duration, timedOut bool) (*Summary, error) {
	h, err := history.Load(filepath.Join(d.Out, "history.jsonl"))
	if err != nil {
		return nil, err
	}
	s := &Summary{
		Name: d.scenario.Name, Notes: d.console.notes, TimedOut: timedOut, Staged: map[string]int{}, Reads: h.Reads,
		Rejoins: history.SpreadOf(h.Rejoins()), WallS: wall.Seconds(), LateS: d.late.Seconds(), CPUS: d.cpu(),
	}
	s.Violations = h.Check(each(d.jobs, func(j *job) history.Job {
		return history.Job{ID: j.ID, Hosts: j.Hosts, Exact: j.Exact(), Blind: j.Retention == "newest", Nodes: d.cluster.names()}
	}))
	s.NodeMemory = d.cluster.memoryOverTime()
	for _, span := range s.NodeMemory {
		s.NodeMiB = max(s.NodeMiB, span.PeakMiB)
	}
	if d.fleet != nil {
		s.Synthetic = d.fleet.Load()
	}
	var waits, cleanWaits, moves, restarts []float64
	for _, j := range d.jobs {
		s.Runs, restarts = append(s.Runs, j.summarize(h.Run(j.ID))), append(restarts, h.Restarts(j.ID)...)
		if waits = append(waits, h.Run(j.ID).Waits()...); j.Exact() {
			moves, cleanWaits = append(moves, h.CleanMoves(j.ID)...), append(cleanWaits, h.Run(j.ID).CleanWaits(j.StartStep)...)
		}
	}
	s.Waits, s.CleanWaits, s.CleanMoves = history.SpreadOf(waits), history.SpreadOf(cleanWaits), history.SpreadOf(moves)
	s.Restarts = history.SpreadOf(restarts)
	for _, e := range h.Events {
		if e.Skipped != "" {
			s.Skipped = append(s.Skipped, strings.TrimSpace(e.Event+" "+e.Target)+": "+e.Skipped)
		} else if e.Kind == "event" {
			s.Staged[e.Event]++
		}
	}
	return s, writeJSON(filepath.Join(d.Out, "summary.json"), s)
}

func (j *job) summarize(r *history.Run) RunSummary {
	last := cmp.Or(r.Finished, &history.Record{})
	s := RunSummary{
		ID: j.ID, Exact: j.Exact(), Ended: j.ended, SHA256: last.SHA256, WallS: last.WallS,
		Attempts: len(r.Attempts), Injected: len(r.Injected), Unnamed: r.Unnamed(), Waits: history.SpreadOf(r.Waits()),
		Named:          each(r.Namings(), func(n history.Naming) string { return n.Chip }),
		SuspectedPaths: slices.Compact(slices.Sorted(slices.Values(each(r.SuspectedPaths, func(r history.Record) string { return r.Chip })))),
		Resumed:        each(r.Resumed, func(r history.Record) int { return r.Step }),
		Unresolved:     len(j.status.GetUnresolved()), Open: len(j.status.GetOpen()),
		NotDeterministic: j.status.GetNotDeterministic(), Halted: j.status.GetHalted(),
	}
	for _, c := range j.plan {
		struck := slices.ContainsFunc(r.Injected, func(in history.Record) bool { return in.ID == c.Of })
		if !struck && !slices.Contains(s.Unstruck, c.Of) {
			s.Unstruck = append(s.Unstruck, c.Of)
		}
	}
	for _, a := range r.Answers {
		if a.Final && a.Query == "newest_clean" && (!a.Stale || s.NewestClean.Path == "") {
			s.NewestClean = *a.Body
		}
	}
	return s
}

func (d *drill) cpu() map[string]float64 {
	var own syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &own) // It fails only on bad arguments.
	cpu := map[string]float64{"drill": time.Duration(own.Utime.Nano() + own.Stime.Nano()).Seconds()}
	for _, n := range d.cluster.nodes {
		cpu["nodes"] += n.CPU().Seconds()
	}
	for _, j := range d.jobs {
		for _, h := range j.hosts {
			cpu["agents"] += h.agent.CPU().Seconds()
			for _, w := range h.workers {
				cpu["workers"] += w.CPU().Seconds()
			}
		}
	}
	cpu["all"] = cpu["drill"] + cpu["nodes"] + cpu["agents"] + cpu["workers"]
	return cpu
}

var promises = []string{
	"a machine is named only when two independent replays agree against it",
	"a checkpoint is reported clean only if it is",
	"a chip that corrupts 1 step in 5,000 is named within 20,000 steps",
	"acknowledged verdicts are never lost or contradicted",
}

func (s *Summary) String() string {
	var b strings.Builder
	line := func(format string, args ...any) { fmt.Fprintf(&b, "  "+format+"\n", args...) }
	for _, r := range s.Runs {
		line("%s", r)
	}
	for _, times := range []struct {
		what string
		history.Spread
	}{
		{"corrupted step to verdict", s.Waits}, {"checkpoint to clean", s.CleanWaits}, {"heal to a newer clean checkpoint", s.CleanMoves},
		{"heal to a node serving", s.Rejoins}, {"crash to the next attempt", s.Restarts},
	} {
		if times.Count > 0 {
			line("%s: median %.2f s, slowest %.2f s, of %d", times.what, times.P50, times.Max, times.Count)
		}
	}
	line("took %.1f s, and %.1f s of CPU: workers %.1f, agents %.1f, nodes %.1f, the drill %.1f",
		s.WallS, s.CPUS["all"], s.CPUS["workers"], s.CPUS["agents"], s.CPUS["nodes"], s.CPUS["drill"])
	if s.LateS > tooLate.Seconds() {
		line("the drill itself ran up to %.1f s late, which these times include; give it more cores", s.LateS)
	}
	if g := s.Synthetic; g != nil {
		line("%d synthetic hosts made %d calls, sent %.0f MiB, got %.0f MiB, used %.1f s of CPU, and were at most %.2f s late",
			g.Hosts, g.Calls, g.SentMiB, g.ReceivedMiB, g.CPUS, g.LateS)
		line("a node's memory as time went on, own+mapped: %s MiB", describeMemory(s.NodeMemory))
		line("the largest node took %.0f MiB; these figures show capacity, and nothing about detection", s.NodeMiB)
	}
	for _, skipped := range slices.Compact(slices.Sorted(slices.Values(s.Skipped))) {
		line("skipped: %s", skipped)
	}
	for _, note := range s.Notes {
		line("note: %s", note)
	}
	for i, promise := range promises {
		broken := slices.DeleteFunc(slices.Clone(s.Violations), func(v history.Violation) bool { return v.Promise != i+1 })
		switch {
		case len(broken) > 0:
			line("promise %d BROKEN: %s", i+1, promise)
		case i+1 == 3 && !slices.ContainsFunc(s.Runs, func(r RunSummary) bool { return r.Exact }):
			line("promise 3 is not made for this kind of job")
		default:
			line("promise %d held: %s", i+1, promise)
		}
		for _, v := range broken {
			line("    %s: %s", v.Run, v.What)
		}
	}
	return b.String()
}

func (r RunSummary) String() string {
	parts := []string{"did not finish: " + r.Ended}
	if r.SHA256 != "" {
		parts[0] = fmt.Sprintf("finished with state %.16s", r.SHA256)
	}
	add := func(when bool, format string, args ...any) {
		if when {
			parts = append(parts, fmt.Sprintf(format, args...))
		}
	}
	add(true, "named %s", cmp.Or(brief(r.Named), "nobody"))
	add(r.Waits.Count > 1, "all within %.2f s", r.Waits.Max)
	add(len(r.SuspectedPaths) > 0, "suspected the network paths of %s", brief(r.SuspectedPaths))
	add(len(r.Unnamed) > 0, "NOT named: %s", brief(r.Unnamed))
	add(len(r.Unstruck) > 0, "corruptions that never struck: %s", brief(r.Unstruck))
	add(r.Unresolved > 0, "unresolved cases: %d", r.Unresolved)
	add(r.Open > 0, "open cases: %d", r.Open)
	add(r.NotDeterministic, "not deterministic")
	add(r.Halted != "", "certified no more: %s", r.Halted)
	add(r.NewestClean.Path == "", "no checkpoint has the grade that the run accepts")
	add(r.NewestClean.Path != "", "checkpoint %d is %s", r.NewestClean.Step, r.NewestClean.Grade)
	add(r.NewestClean.Path != "" && !r.NewestClean.Available, "it is not on offer: its files are lost, or it is step 0 of unproved work")
	return r.ID + ": " + strings.Join(parts, "; ")
}
