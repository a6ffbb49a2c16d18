package server

import (
	"slices"
	"testing"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/ledger"
	"github.com/replayaudit/replayaudit/internal/pb"
)

func (s *server) mustPoll(t *testing.T) *pb.Feedback {
	response, err := s.submitHere(t.Context(), &api.SubmitRequest{Run: "run"})
	fixture.Must(t, err)
	return response.Feedback
}

// holdPins stands in for a refresh that takes longer than a reply waits.
func (s *server) holdPins(t *testing.T) (release func()) {
	f := &s.findRun("run").files
	setRefreshing := func(to bool) (was bool) {
		f.mu.Lock()
		defer f.mu.Unlock()
		was, f.pins.refreshing = f.pins.refreshing, to
		return was
	}
	fixture.Eventually(t, "the last refresh has ended", func() bool { return !setRefreshing(true) })
	return func() { setRefreshing(false) }
}

func TestALeaderSendsNoPinsOfItsEarlierTerm(t *testing.T) {
	nodes, folder := idleServers(t), t.TempDir()
	awaitPin := func(s *server, c *pb.Checkpoint) {
		fixture.Eventually(t, c.Path+" is pinned", func() bool { return slices.Contains(s.mustPoll(t).GetPinned(), c.Path) })
	}
	certify := func(s *server, step uint32, grade pb.Grade) *pb.Checkpoint {
		c := fixture.Checkpoint(t, folder, step)
		s.mustJudge(t, "", fixture.Reports("run", step, grade, c)...)
		awaitPin(s, c)
		return c
	}
	first, self := nodes[0], nodes[0].leader.Load().Peer
	certify(first, 20, pb.Grade_screened)
	first.setLeader(ledger.Peer{})
	proved := certify(nodes[1], 10, pb.Grade_clean) // The first term's pins would let retention delete it.

	release := first.holdPins(t)
	first.setLeader(self)
	first.mustJudge(t, "", fixture.Reports("run", 21, pb.Grade_screened, nil)...)
	if got := first.mustPoll(t); got != nil && !slices.Contains(got.Pinned, proved.Path) {
		t.Errorf("the only clean checkpoint has lost its pin: %v", got)
	}
	release()
	awaitPin(first, proved)
}

func TestOldPinsDoNotMakeANewAttemptTainted(t *testing.T) {
	s := idleServers(t)[0]
	bad := fixture.Reports("run", 10, pb.Grade_tainted, nil)
	bad[0].GetReport().Lineage.FirstBad = &pb.Point{Attempt: 1, Step: 5} // The reports share their lineage.
	s.mustJudge(t, "", bad...)
	fixture.Eventually(t, "it is tainted", func() bool { return s.mustPoll(t).GetTainted() })

	defer s.holdPins(t)()
	restarted := fixture.Reports("run", 3, pb.Grade_screened, nil)
	restarted[0].GetReport().Lineage.Attempt = 2
	s.mustJudge(t, "", restarted...)
	if got := s.mustPoll(t); got.GetAttempt() != 2 || got.Tainted {
		t.Errorf("after the restart: %v", got)
	}
}
