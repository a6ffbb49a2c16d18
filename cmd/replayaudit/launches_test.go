package main

import (
	"crypto/sha256"
	"strings"
	"testing"
	"time"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// certifyOn has an attempt, which began at step 0 on these chips, certify a screened checkpoint.
func (c *cluster) certifyOn(run string, attempt uint32, began time.Time, chips ...*pb.Chip) (path string) {
	launch := &pb.Launch{FirstAttempt: attempt, BeganS: float64(began.UnixMicro()) / 1e6}
	for _, chip := range chips {
		serial, host := sha256.Sum256([]byte(chip.Serial)), sha256.Sum256([]byte(chip.Host))
		launch.Chips = append(append(launch.Chips, serial[:8]...), host[:8]...)
	}
	saved := fixture.Checkpoint(c.t, c.job(run).Membership.Folder, 10*attempt)
	reports := fixture.Reports(run, 10*attempt, pb.Grade_screened, saved)
	for _, e := range reports {
		e.Launch, e.GetReport().Lineage.Attempt = launch, attempt
	}
	c.write(reports...)
	c.drain()
	return saved.Path
}

func TestEveryNodeDoubtsTheStepsOfAChipThatAnotherRunNames(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	faulty, sound, before := fixture.Chip("other", 2), fixture.Chip("other", 1), time.Now()
	offers := func(run string, wanted bool) {
		t.Helper()
		for _, address := range c.addresses {
			var answer *api.NewestCleanResponse
			fixture.Eventually(t, "the node is current", func() bool {
				answer, _ = client.NodeAs(nil, address).NewestClean(t.Context(), &api.NewestCleanRequest{Run: run, Accept: pb.Grade_screened})
				return answer != nil && !answer.Stale
			})
			if answer.Available != wanted || (answer.Doubtful == nil) != wanted {
				t.Errorf("%s says of %s: %v", address, run, answer)
			}
		}
	}
	c.certifyOn("spoilt", 1, before, sound, faulty)
	c.certifyOn("renamed", 1, before, &pb.Chip{Host: "pod7", Serial: faulty.Serial})
	c.certifyOn("healthy", 1, before, sound)
	offers("spoilt", true)

	c.write(fixture.Inquest("other", 25, 2)...)
	c.awaitVerdict(0, "other")
	offers("spoilt", false)
	offers("renamed", false)
	offers("healthy", true)
	expect(t, "checkpoints spoilt"+c.service, 0, "doubtful: h2w0")

	moved := c.certifyOn("renamed", 2, time.Now(), sound)
	expect(t, "repair h2 --note swapped"+c.service, 0)
	c.certifyOn("late", 1, before, faulty)
	c.certifyOn("repaired", 1, time.Now(), faulty)
	expect(t, "resume renamed"+c.service, 0, moved)
	for node := range c.nodes { // They read the runs and the repair again, in any order.
		kill(c.nodes[node])
		c.start(node)
	}
	offers("spoilt", false)
	offers("late", false)
	offers("repaired", true)

	c.certify("spoilt", 11, pb.Grade_clean)
	offers("spoilt", true)
	expect(t, "ledger verify"+c.service, 0, "1 naming")
}

func TestOutsidersCannotPutARunInDoubtByNamingItsChips(t *testing.T) {
	t.Parallel()
	c := startSecureCluster(t, 1)
	expect(t, "credentials --host x0,x1,x2 "+c.secrets, 0)
	ours, reader := fixture.Chip("other", 2), c.as("reader-bo")
	saved := c.certifyOn("run", 1, time.Now(), ours)
	theirs := fixture.NewJob(t, "theirs", t.TempDir())
	for _, host := range []string{"x2", "x0", "x1"} {
		_, err := c.submitAs(host, theirs, framing(ours), framing(&pb.Chip{Host: "x2", Name: "x2w0", Serial: ours.Serial}))
		fixture.Must(t, err)
	}
	fixture.Eventually(t, "x2 is named", func() bool { return command(strings.Fields("check x2"+reader)...).Run() != nil })
	expect(t, "resume "+c.job("run").Run+reader, 0, saved)

	c.write(fixture.Inquest("other", 25, 2)...)
	c.drain()
	c.awaitVerdict(0, "other")
	expect(t, "resume "+c.job("run").Run+reader, exitFinding)
}
