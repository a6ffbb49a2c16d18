package scenario

import (
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
)

const run = "[[run]]\nid = 'job'\nhosts = 4\nworkers_per_host = 2\nspare_hosts = 1\nsteps = 1000\n"

func TestShippedScenariosLoad(t *testing.T) {
	top, _ := filepath.Glob("../../../scenarios/*.toml")
	below, _ := filepath.Glob("../../../scenarios/*/*.toml")
	if len(top) == 0 || len(below) == 0 {
		t.Fatal("the scenarios are missing")
	}
	for _, path := range append(top, below...) {
		if _, err := Load(path); err != nil {
			t.Error(err)
		}
	}
}

func TestErrorsNameWhatIsWrong(t *testing.T) {
	event, corruption := run+"[[event]]\nat_s = 1\n", run+"[[corruption]]\nworker = 'h1'\n"
	for text, says := range map[string]string{
		"":                                                "no [[run]]",
		"sed = 1\n" + run:                                 `"sed"`,
		"service = { nodes = 1 }\n" + run:                 `"service.nodes"`,
		"reads = [{ qery = 'watch' }]\n" + run:            `"reads.qery"`,
		"mode = 'fake'\n" + run:                           `mode "fake"`,
		run + run:                                         `"job" is used twice`,
		run + "features = ['momentun']":                   `"momentun"`,
		run + "recompute = true":                          `only with workload = "llama"`,
		run + "compile = true":                            `only with workload = "llama"`,
		run + "workload = 'llama'\nparallel = 'ep'":       `needs model = "moe"`,
		run + "workload = 'llama'\nlevel = 'most'":        `level "most"`,
		run + "replay_share = 2":                          "replay_share = 2",
		run + "width = 'wide'":                            "width",
		corruption + "op = 'melt'":                        `op "melt"`,
		corruption + "when = 'soon'":                      `when "soon"`,
		corruption + "bits = [32]":                        "bits = 32",
		corruption + "run = 'other'":                      `run "other"`,
		corruption + "during = ['lunch']":                 `"lunch"`,
		run + "[[corruption]]\nworker='h1w2'":             `"h1w2"`,
		event + "kind = 'flood'":                          `kind "flood"`,
		event + "kind = 'crash'":                          "needs a target",
		event + "kind='crash'\ntarget='h5'":               `"h5"`,
		event + "kind='crash'\ntarget='cat'":              `"cat"`,
		event + "kind='stall'\ntarget='ledger:3'":         `"ledger:3"`,
		event + "kind='partition'\nsides=[['h1'],['x']]":  `"x"`,
		event + "kind='rollback'\non='injected'\nof='no'": `corruption "no"`,
		event + "kind='rollback'\ncheckpoint='best'":      "checkpoint best",
		event + "kind='data_anomaly'\nanomaly='odd'":      `anomaly "odd"`,
		run + "[[event]]\nkind='rollback'":                "say when",
	} {
		if _, err := Parse(text); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("want an error with %s, got %v for\n%s", says, err, text)
		}
	}
}

func parse(t *testing.T, text string) *Scenario {
	s, err := Parse(text)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestSidesMayBeListsOrLoneTargets(t *testing.T) {
	s := parse(t, run+"[[event]]\nkind = 'partition'\nat_s = 0\nsides = [['service:leader', 'h1..h3'], 'others']")
	sides := s.Events[0].Sides
	if len(sides) != 2 || sides[0][0].Pick != "leader" || sides[0][1].Last != 3 || sides[1][0].Class != Others {
		t.Errorf("got %+v", sides)
	}
}

func TestPackGivesWayToTorchDistributed(t *testing.T) {
	for keys, want := range map[string]bool{"": true, "workload = 'llama'": false, "exchange = 'torch'": false} {
		if got := parse(t, run+"pack = true\n"+keys).Runs[0].Pack; got != want {
			t.Errorf("with %q, pack is %v", keys, got)
		}
	}
}

func TestARunKeyMeansOneCopyOrAll(t *testing.T) {
	s := parse(t, run+"count = 3\n[[corruption]]\nrun = 'job-1'\nworker = 'h1'\nsteps = 5")
	if len(s.RunsOf("job")) != 3 || s.Runs[2].ID != "job-2" || len(s.Plan(s.Runs[0])) != 0 {
		t.Errorf("got %+v", s.Runs)
	}
	if plan := s.Plan(s.Runs[1]); len(plan) != 1 || !slices.Equal(plan[0].Chips, []string{"h1w0", "h1w1"}) {
		t.Errorf("got %+v", plan)
	}
}

func TestDistinctSpreadsOverStepsAndHosts(t *testing.T) {
	text := run + "[[corruption]]\nid = 'many'\nworker = 'distinct'\nonset = 100\nuntil = 800\ncount = 8"
	s := parse(t, text)
	plan := s.Plan(s.Runs[0])
	chips, firstHosts := map[string]bool{}, map[string]bool{}
	for i, c := range plan {
		if chips[c.Chips[0]] = true; i < 4 {
			firstHosts[HostOf(c.Chips[0])] = true
		}
		if c.Of != "many" || c.Onset != 0 || !slices.Equal(c.Steps, []int64{int64(100 + 100*i)}) {
			t.Errorf("entry %d is %+v", i, c)
		}
	}
	if len(chips) != 8 || len(firstHosts) != 4 {
		t.Errorf("got the chips %v, the first four on %v", chips, firstHosts)
	}
	other := parse(t, "seed = 1\n"+text)
	if !reflect.DeepEqual(plan, s.Plan(s.Runs[0])) || reflect.DeepEqual(plan, other.Plan(other.Runs[0])) {
		t.Error("the plan must depend on the seed, and on nothing else")
	}
}
