package drill_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/replayaudit/replayaudit/internal/drill"
	"github.com/replayaudit/replayaudit/internal/drill/scenario"
)

func TestSyntheticHosts(t *testing.T) {
	t.Parallel()
	summary, _ := play(t, load(t, "synthetic"))
	for i, want := range []struct{ named, clean int }{{3, 1100}, {8, 100}, {1, 34}} {
		got := summary.Runs[i]
		if len(got.Named) != want.named || got.NewestClean.Step != want.clean || !got.NewestClean.Available || got.Open+got.Unresolved > 0 {
			t.Errorf("%v; want %d named, and checkpoint %d clean", got, want.named, want.clean)
		}
	}
	if resumed := summary.Runs[0].Resumed; !slices.Equal(resumed, []int{1019, 1039, 1059}) || len(summary.Skipped) > 0 {
		t.Errorf("resumed from %v, and skipped %v", resumed, summary.Skipped)
	}
}

func TestSyntheticLinks(t *testing.T) {
	t.Parallel()
	s, err := scenario.Parse(`mode = "synthetic"
		drain_s = 3
		service = { ledger_nodes = 1 }
		run = [{ id = "job", hosts = 16, steps = 40, step_s = 0.1, checkpoint_every = 10, on_named = "repair" }]
		corruption = [
			{ worker = "h2w0", output = "sent", peers = 3, steps = [5, 15, 20] },
			{ worker = "h9w0", output = "received", steps = [8, 25, 28] },
			{ worker = "h12w0", output = "sent", steps = [30, 35] },
		]`)
	if err != nil {
		t.Fatal(err)
	}
	summary, _ := play(t, s)
	if got := summary.Runs[0]; len(got.Named) > 0 || !slices.Equal(got.SuspectedPaths, []string{"h2w0", "h9w0"}) || got.Unresolved != 2+2 || got.NewestClean.Step != 40 {
		t.Errorf("%+v; want nobody named, the paths of h2w0 and h9w0 suspected, two more links accused, and checkpoint 40 clean", got)
	}
}

func TestAGeneratorThatFallsBehindVoidsTheRun(t *testing.T) {
	t.Parallel()
	s, err := scenario.Parse(`mode = "synthetic"
		service = { ledger_nodes = 1 }
		run = [{ id = "impossible", hosts = 3, steps = 1000000000, step_s = 1e-9, checkpoint_every = 100000 }]`)
	if err != nil {
		t.Fatal(err)
	}
	path, _ := binary()
	_, err = drill.Run(t.Context(), s, drill.Options{Out: t.TempDir(), Binary: path, Output: t.Output()})
	if err == nil || !strings.Contains(err.Error(), "the run is void") {
		t.Errorf("the drill ended with %v", err)
	}
}

func TestASyntheticLlamaWithManyRestartsBehindItGoesOnWithoutTheService(t *testing.T) {
	t.Parallel()
	s, err := scenario.Parse(`mode = "synthetic"
		service = { ledger_nodes = 1 }
		event = [{ kind = "crash", target = "service:0", at_step = 715 }, { kind = "crash", target = "h2", at_step = 725 }]
		[[run]]
		id = "job"
		workload = "llama"
		accept = "screened"
		hosts = 4
		spare_hosts = 1
		workers_per_host = 512
		restarts = 70
		start_step = 710
		steps = 730
		step_s = 0.1
		checkpoint_every = 10
		on_worker_loss = "resume_by_itself"`)
	if err != nil {
		t.Fatal(err)
	}
	summary, h := play(t, s)
	attempts := h.Run("job").Attempts
	if last := attempts[len(attempts)-1]; last.Attempt != 72 || last.FromStep != 720 || summary.Restarts.Count != 1 || len(summary.Notes) > 0 {
		t.Errorf("the last attempt is %+v, with the notes %v; want attempt 72 from step 720", last, summary.Notes)
	}
}
