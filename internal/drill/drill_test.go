package drill_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"flag"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/replayaudit/replayaudit/internal/drill"
	"github.com/replayaudit/replayaudit/internal/drill/history"
	"github.com/replayaudit/replayaudit/internal/drill/scenario"
)

// want is how a scenario's last run has to end. The zero value is the best case: it finishes on
// the fault-free state, and its last checkpoint is clean.
type want struct {
	named, unnamed string
	suspectedPaths string
	resumePoint    int    // If it is not the last checkpoint.
	grade          string // If it is not "clean".
	resumedFrom    []int  // Checked unless nil.
	state          string // "other" or "none", if it is not the fault-free one.
	unresolved     bool
	restartsNode   bool // A node may exit and be restarted.
	also           func(*testing.T, *drill.Summary, *history.History)
}

var checks = map[string]want{
	"sampled":        {grade: "sampled"},
	"bad-auditor":    {named: "h1w0"},
	"two-hosts":      {unnamed: "h1w0", resumePoint: 129, unresolved: true, state: "other"},
	"several-chips":  {named: "h0w0 h2w0 h5w0", resumedFrom: []int{}},
	"whole-host":     {named: "h1w0 h1w1", resumedFrom: []int{129}},
	"bad-spare":      {named: "h0w0 h4w0"},
	"no-spare":       {named: "h2w0", resumePoint: 129, state: "none"},
	"damaged-tally":  {named: "h2w0"},
	"damaged-keys":   {named: "h2w0", resumedFrom: []int{129}},
	"bad-replica":    {named: "h0w0 h2w0 h3w0", resumedFrom: []int{}},
	"bad-checkpoint": {named: "h0w0", resumedFrom: []int{}},
	"continue":       {named: "h2w0", resumePoint: 129, state: "other"},
	"bad-links":      {suspectedPaths: "h0w0 h2w0", unresolved: true, resumedFrom: []int{59, 84, 109, 134, 159, 179, 204, 229, 254, 279}},
	"odd-data":       {state: "other", also: noAlarm},
	"not-deterministic": {named: "h1w0", also: func(t *testing.T, s *drill.Summary, _ *history.History) {
		if noisy := s.Runs[0]; !noisy.NotDeterministic || len(noisy.Named) > 0 || noisy.NewestClean.Step >= 60 {
			t.Errorf("the noisy run: %v", noisy)
		}
	}},

	"accused-dies": {named: "h2w0"},
	"witness-dies": {named: "h2w0"},
	"job-dies":     {named: "h2w0"},
	"host-lost":    {},
	"rollback":     {named: "h1w0 h2w0", resumePoint: 269, state: "other"},

	"leader-dies": {named: "h2w0", also: func(t *testing.T, _ *drill.Summary, h *history.History) {
		if on := h.Events[0].On; on != "verdict_proposed" {
			t.Errorf("the leader was struck on %q: the proposal was not spotted", on)
		}
	}},
	"power-cut":    {named: "h2w0"},
	"lost-disk":    {named: "h2w0"},
	"old-disk":     {named: "h2w0"},
	"sick-disks":   {named: "h2w0", restartsNode: true},
	"noise":        {named: "h2w0"},
	"service-gone": {named: "h2w0"},
	"full-spools": {named: "h2w0", resumedFrom: []int{129}, also: func(t *testing.T, _ *drill.Summary, h *history.History) {
		healed := slices.IndexFunc(h.Events, func(e history.Record) bool { return e.Kind == "healed" })
		if namings := h.Run("job").Namings(); len(namings) == 0 || healed >= 0 && h.Events[healed].T < namings[0].T {
			t.Error("the chip was not named while the spools were full")
		}
	}},
	"lone-suspect": {unnamed: "h1w0", unresolved: true, resumedFrom: []int{129}},
	"partitions": {named: "h2w0", also: func(t *testing.T, s *drill.Summary, h *history.History) {
		if !slices.ContainsFunc(h.Run("job").Answers, func(a history.Answer) bool { return a.Stale }) {
			t.Error("no node was ever stale, so none was cut off")
		}
		if len(s.Reads) != 5 || slices.ContainsFunc(s.Reads, func(r history.Record) bool { return r.Count <= r.Errors }) {
			t.Errorf("some readers got no answer: %+v", s.Reads)
		}
	}},

	"damaged-checkpoints": {resumePoint: 150},
	"blind-retention": {named: "h2w0", resumePoint: 129, state: "other", also: func(t *testing.T, s *drill.Summary, _ *history.History) {
		if blind := s.Runs[0].NewestClean; blind.Available || blind.Step != 129 {
			t.Errorf("the blind run is offered %+v, and not told that checkpoint 129 is gone", blind)
		}
	}},
}

func TestEachCheckScenarioHasItsExpectedOutcome(t *testing.T) {
	t.Parallel()
	files, _ := filepath.Glob(repository("scenarios/checks/*.toml"))
	if len(files) != len(checks) {
		t.Errorf("there are %d scenarios but %d expected outcomes", len(files), len(checks))
	}
	for name, w := range checks {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w.check(t, load(t, "checks/"+name))
		})
	}
}

func TestDemo(t *testing.T) {
	t.Parallel()
	want{named: "h2w1", resumePoint: 1400, resumedFrom: []int{729}}.check(t, load(t, "demo"))
}

func TestDemoWithFullReplayAlone(t *testing.T) {
	t.Parallel()
	s := load(t, "demo")
	s.Runs[0].Audit, s.Runs[0].ReplayShare = "replay", new(1.0)
	want{named: "h2w1", resumePoint: 1400, resumedFrom: []int{729}}.check(t, s)
}

func (w want) check(t *testing.T, s *scenario.Scenario) {
	summary, h := play(t, s)
	run, got := s.Runs[len(s.Runs)-1], summary.Runs[len(s.Runs)-1]
	expect := func(ok bool, format string, args ...any) {
		t.Helper()
		if !ok {
			t.Errorf(format, args...)
		}
	}
	sorted := func(chips []string) string { return strings.Join(slices.Sorted(slices.Values(chips)), " ") }
	expect(sorted(got.Named) == w.named, "named %v, want %q", got.Named, w.named)
	expect(sorted(got.SuspectedPaths) == w.suspectedPaths, "suspected the paths of %v, want %q", got.SuspectedPaths, w.suspectedPaths)
	expect(sorted(got.Unnamed) == w.unnamed, "left %v unnamed, want %q", got.Unnamed, w.unnamed)
	expect((got.Unresolved > 0) == w.unresolved && got.Open == 0, "%d cases are unresolved and %d open", got.Unresolved, got.Open)
	expect(w.resumedFrom == nil || slices.Equal(got.Resumed, w.resumedFrom), "resumed from %v, want %v", got.Resumed, w.resumedFrom)
	point, step, grade := got.NewestClean, cmp.Or(w.resumePoint, run.Steps), cmp.Or(w.grade, "clean")
	expect(point.Step == step && point.Grade == grade && point.Available && !point.Stale, "the resume point is %+v, want %s checkpoint %d", point, grade, step)
	expect(!summary.TimedOut && len(summary.Skipped) == 0, "timed out: %v; skipped: %v", summary.TimedOut, summary.Skipped)
	for _, note := range summary.Notes {
		expect(w.restartsNode && strings.Contains(note, "is restarted"), "unexpected: %s", note)
	}
	expect(len(got.Unstruck) == 0, "said never to have struck: %v", got.Unstruck)
	for _, c := range s.Corruptions {
		fired := slices.ContainsFunc(h.Run(s.RunsOf(c.Run)[0].ID).Injected, func(r history.Record) bool { return r.ID == c.ID })
		expect(fired, "the corruption %q never fired", c.ID)
	}
	state := "other"
	if got.SHA256 == "" {
		state = "none"
	} else if got.SHA256 == faultFreeState(t, run) {
		state = ""
	}
	expect(state == w.state, "the final state is %q, want %q", cmp.Or(state, "fault-free"), cmp.Or(w.state, "fault-free"))
	if w.also != nil {
		w.also(t, summary, h)
	}
}

func noAlarm(t *testing.T, _ *drill.Summary, h *history.History) {
	if r := h.Run("job"); len(r.Replayed) > 0 || len(r.Attempts) != 1 {
		t.Errorf("there were %d replays of disputed work and %d attempts", len(r.Replayed), len(r.Attempts))
	}
}

var references sync.Map

// faultFreeState trains the same model with no fault and no audit code.
func faultFreeState(t *testing.T, run scenario.Run) string {
	run.ID, run.Audit, run.ReplayShare, run.MaxStepsPerS, run.SpareHosts = "reference", "off", nil, new(1e6), 0
	run.OnNamed, run.OnWorkerLoss, run.Retention, run.CheckpointKeep = "continue", "rejoin", "newest", nil
	key, _ := json.Marshal(run)
	state, _ := references.LoadOrStore(string(key), sync.OnceValue(func() string {
		s := &scenario.Scenario{Mode: "real", TimeLimit: 300, Service: scenario.Service{LedgerNodes: 1}, Runs: []scenario.Run{run}}
		summary, _ := play(t, s)
		return summary.Runs[0].SHA256
	}))
	return state.(func() string)()
}

func repository(path string) string {
	path, _ = filepath.Abs(filepath.Join("..", "..", path))
	return path
}

func load(t *testing.T, name string) *scenario.Scenario {
	s, err := scenario.Load(repository("scenarios/" + name + ".toml"))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// binary also looks at every Python file, so that go test does not reuse a result after one changes.
var binary = sync.OnceValues(func() (string, error) {
	_ = filepath.Walk(repository("python"), func(string, fs.FileInfo, error) error { return nil })
	path := repository(".venv/bin/replayaudit")
	_, err := os.Stat(path)
	return path, err
})

var keep = flag.Bool("keep", false, "keep the folders of drills that pass, too")

// drillSlots limits the drills that run at once, because each keeps more than one core busy.
var drillSlots = make(chan struct{}, min(6, runtime.NumCPU()))

// play runs a drill that must keep the promises. If the test fails, its folder is kept.
func play(t *testing.T, s *scenario.Scenario) (*drill.Summary, *history.History) {
	drillSlots <- struct{}{}
	defer func() { <-drillSlots }()
	path, err := binary()
	if err != nil {
		t.Fatalf("%v; run make first", err)
	}
	out, err := os.MkdirTemp("", "drill")
	if err != nil {
		t.Fatal(err)
	}
	var console bytes.Buffer
	t.Cleanup(func() {
		if t.Failed() {
			t.Log(console.String())
		} else if *keep {
			t.Log("kept", out)
		} else {
			os.RemoveAll(out)
		}
	})
	summary, err := drill.Run(t.Context(), s, drill.Options{Out: out, Binary: path, Output: &console})
	if err != nil {
		t.Fatal(err)
	}
	for _, v := range summary.Violations {
		t.Errorf("promise %d was broken in run %s: %s", v.Promise, v.Run, v.What)
	}
	h, err := history.Load(filepath.Join(out, "history.jsonl"))
	if err != nil {
		t.Fatal(err)
	}
	return summary, h
}
