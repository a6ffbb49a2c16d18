package main

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/notes"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// certifyWithFigures reports step 10 as a supervised PyTorch job does, and waits until its supervisor is seen.
func (c *cluster) certifyWithFigures(run string) {
	folder := c.job(run).Membership.Folder
	reports := fixture.Reports(run, 10, pb.Grade_screened, fixture.Checkpoint(c.t, folder, 10))
	for _, e := range reports {
		e.Log = &pb.LogState{On: true, OldestStep: 1, Size: "1 MB a step"}
		lineage := e.GetReport().Lineage
		lineage.Budget = &pb.Budget{Share: 0.75, Odds: 0.995, Cost: 0.04, Limit: 0.05}
		lineage.Screening = &pb.Screening{Coverage: 1, Arithmetic: 0.95, Unseen: []string{"errors in attention"}, Budget: lineage.Budget}
	}
	c.write(reports...)
	c.drain()
	fixture.Must(c.t, notes.WriteSupervision(folder, &api.Supervision{Time: timestamppb.Now(), Spares: 1, Replayed: &pb.Point{Attempt: 1, Step: 4}}))
	fixture.Eventually(c.t, "the supervisor is seen", func() bool {
		return strings.Contains(get("http://"+c.addresses[0]+"/metrics"), "replayaudit_run_unrecoverable")
	})
}

func TestAHealthyRunIsShownInAFewLinesAndInMetrics(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.certifyWithFigures("run")
	said := expect(t, "status run"+c.service, 0, "healthy", "recoverable", "measured cost is 4.0%", "1 MB a step")
	if strings.Contains(said, "errors in attention") || strings.Count(said, "\n") > 10 {
		t.Errorf("it is not short:\n%s", said)
	}
	expect(t, "status run --details"+c.service, 0, "errors in attention", "--accept screened")
	metrics := get("http://" + c.addresses[0] + "/metrics")
	for name, value := range map[string]string{
		"cost_ratio": "0.04", "budget_ratio": "0.05", "coverage_ratio": "0.95", "checksum_ratio": "0.75", "naming_odds": "0.995", "log_steps": "10", "unrecoverable": "0",
	} {
		if line := "replayaudit_run_" + name + `{run="run"} ` + value + "\n"; !strings.Contains(metrics, line) {
			t.Errorf("the metrics lack %s", line)
		}
	}
}

func TestARunWithADoubtOrAnOpenCaseIsNotCalledHealthy(t *testing.T) {
	t.Parallel()
	for name, r := range map[string]*api.RunStatus{
		"doubt":     {Doubtful: &api.Doubtful{Newest: &api.CheckpointStatus{}}},
		"open case": {Open: []*api.Case{{}}},
		"repaired":  {Named: 1},
		"halt":      {Halted: "why"},
		"tainted":   {Grade: pb.Grade_tainted},
	} {
		if isHealthy(r) {
			t.Errorf("%s: called healthy", name)
		}
	}
}

func TestStatusPassesAtOnceAfterTheRepairOfOneOfSeveralSuspects(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.write(untraced("run", 5, 0, 1, 2)...)
	c.write(fixture.Inquest("run", 6, 2)...)
	c.awaitVerdict(0, "run")
	c.drain()
	expect(t, "repair h2 --note swapped"+c.service, 0)
	expect(t, "status run"+c.service, 0, "likely cause is host h2")
}
