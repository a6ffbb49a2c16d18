package server_test

import (
	"context"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/ledger"
	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/server"
)

// A run is in the ledger before its first heartbeat is counted. The time for which the node led before the
// run began must not count as the run's silence.
func TestANewRunIsNotSilentFromBeforeItBegan(t *testing.T) {
	t.Parallel()
	const silentAfter = 500 * time.Millisecond
	n := startNode(t, openLedger(t), server.Config{SilentAfter: silentAfter})
	time.Sleep(2 * silentAfter)

	began := time.Now()
	n.submit(fixture.Inquest("run", 1, 2)...)
	events, err := n.Watch(t.Context(), &api.WatchRequest{Run: "run"})
	fixture.Must(t, err)
	for i := 0; i < 30 && events.Receive(); i++ {
		if a := events.Msg().GetActivity(); a != nil {
			if since := a.Since.AsTime(); since.Before(began) {
				t.Errorf("the run is %s since %v before it began", a.State, began.Sub(since))
			}
			return
		}
	}
	t.Fatal("the run never fell silent:", events.Err())
}

// A job that has ended sends nothing more, so a node that starts later has only the ledger.
func TestTheStatusOfAnEndedRunDoesNotRestOnTheLeadersMemory(t *testing.T) {
	t.Parallel()
	for _, grade := range []pb.Grade{pb.Grade_tainted, pb.Grade_sampled} {
		data, folder := t.TempDir(), t.TempDir()
		start := func(t *testing.T) *node {
			l, err := ledger.Open(context.Background(), ledger.Config{Dir: data, Log: quiet})
			fixture.Must(t, err)
			t.Cleanup(l.Close)
			return startNode(t, l, server.Config{})
		}
		status := func(n *node) *api.RunStatus {
			response, err := n.Status(n.t.Context(), &api.StatusRequest{Run: "run"})
			fixture.Must(n.t, err)
			return response.Runs[0]
		}
		var before *api.RunStatus
		t.Run("until the restart", func(t *testing.T) {
			n := start(t)
			n.certify(folder, 100, pb.Grade_clean)
			last := fixture.Reports("run", 150, grade, nil)
			for _, e := range last {
				e.GetReport().Ended, e.Dropped = true, 1
			}
			fixture.Eventually(t, "the run has ended", func() bool {
				n.submit(last...)
				return status(n).Activity.GetState() == pb.Activity_ended
			})
			before = status(n)
		})
		if after := status(start(t)); before.GetGrade() != grade || !proto.Equal(before, after) {
			t.Errorf("the node said %v, and after a restart %v", before, after)
		}
	}
}

func TestALastReportThatComesAheadOfTheOtherHostsIsNotLost(t *testing.T) {
	n := alone(t)
	n.certify(t.TempDir(), 100, pb.Grade_clean)
	last := fixture.Reports("run", 150, pb.Grade_clean, nil)[0]
	last.GetReport().Ended, last.GetReport().Lineage.Attempt = true, 4
	if outcome := n.submit(last).Receipts[0].Outcome; outcome != api.Receipt_held {
		t.Errorf("it is %s, so its agent deletes it, though it has not counted towards the run's end", outcome)
	}
}

func TestARunIsFinishedOnlyIfEachHostThatEndsItSaysSo(t *testing.T) {
	t.Parallel()
	for _, firstHostHasFinished := range []bool{true, false} {
		n := startNode(t, openLedger(t), server.Config{})
		n.certify(t.TempDir(), 100, pb.Grade_clean)
		last := fixture.Reports("run", 100, pb.Grade_clean, nil)
		for i, e := range last {
			e.GetReport().Ended, e.GetReport().Finished, e.GetReport().PlannedSteps = true, i > 0 || firstHostHasFinished, 120
		}
		fixture.Eventually(t, "the run has ended", func() bool {
			for _, e := range last {
				n.submit(e)
			}
			response, err := n.Status(t.Context(), &api.StatusRequest{Run: "run"})
			return err == nil && response.Runs[0].Activity.GetState() == pb.Activity_ended
		})
		again, err := n.End(t.Context(), &api.EndRequest{Run: "run"})
		fixture.Must(t, err)
		if a := again.Activity; a.Finished != firstHostHasFinished || a.PlannedSteps != 120 {
			t.Errorf("the first host said finished=%v, and the run's end is %v", firstHostHasFinished, a)
		}
	}
}
