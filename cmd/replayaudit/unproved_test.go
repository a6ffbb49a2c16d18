package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// recommends checks that resume, the API's two answers and the metrics all give these checkpoints. nil means none.
func (c *cluster) recommends(t *testing.T, clean, unproved *pb.Checkpoint) {
	t.Helper()
	code, texts := 0, []string{}
	if clean == nil {
		code = exitFinding
	}
	if unproved != nil {
		texts = []string{"UNPROVED, so not recommended", "replayaudit verify", "--checkpoint " + unproved.Path}
	}
	if printed := expect(t, "resume run"+c.service, code, texts...); strings.TrimSpace(printed) != clean.GetPath() {
		t.Errorf("resume printed %q", printed)
	}
	node := client.Node(c.addresses[0])
	offer, err := node.NewestClean(t.Context(), &api.NewestCleanRequest{Run: "run"})
	fixture.Must(t, err)
	if offer.Available != (clean != nil) || clean != nil && offer.Path != clean.Path || offer.Unproved.GetCheckpoint().GetPath() != unproved.GetPath() {
		t.Errorf("NewestClean says %v", offer)
	}
	status, err := node.Status(t.Context(), &api.StatusRequest{Run: "run"})
	fixture.Must(t, err)
	if r := status.Runs[0]; r.Resume.GetPath() != clean.GetPath() || r.Unproved.GetCheckpoint().GetPath() != unproved.GetPath() {
		t.Errorf("Status says %v", r)
	}
	metrics := get("http://" + c.addresses[0] + "/metrics")
	for name, wanted := range map[string]bool{"replayaudit_resume_step{": clean != nil, "replayaudit_unproved_step{": unproved != nil} {
		if strings.Contains(metrics, name) != wanted {
			t.Errorf("the metrics have %s: %v", name, !wanted)
		}
	}
}

func TestOnlyACleanCheckpointIsRecommendedAndANewerOneIsShownAsUnproved(t *testing.T) {
	t.Parallel()
	for _, grade := range []pb.Grade{pb.Grade_screened, pb.Grade_sampled} {
		c := startCluster(t, 1)
		c.certify("run", 0, grade)
		expect(t, "resume run"+c.service, exitFinding, "--accept "+grade.String())
		first := c.certify("run", 10, grade)
		c.recommends(t, nil, first)
		expect(t, "status run --details"+c.service, 0, "no checkpoint is recommended", "UNPROVED", first.Path)
		if said := expect(t, "status run"+c.service, 0, "healthy", "still unproved: step 10", first.Path); strings.Contains(said, "resume from") {
			t.Errorf("an unproved checkpoint is recommended:\n%s", said)
		}

		proved := c.certify("run", 20, pb.Grade_clean)
		c.recommends(t, proved, nil)
		newest := c.certify("run", 30, grade)
		c.recommends(t, proved, newest)
		expect(t, "status run"+c.service, 0, "resume from step 20 of attempt 1: clean", "still unproved: step 30")
		if printed := expect(t, "resume run --accept "+grade.String()+c.service, 0, "going on, unproved"); printed != newest.Path+"\n" {
			t.Errorf("resume printed %q", printed)
		}
	}
}

func TestACleanStep0IsNotRecommendedInPlaceOfUnprovedWork(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	start := c.certify("run", 0, pb.Grade_clean)
	c.recommends(t, start, nil)
	newest := c.certify("run", 10, pb.Grade_screened)
	c.recommends(t, nil, newest)
	answer, err := client.Node(c.addresses[0]).NewestClean(t.Context(), &api.NewestCleanRequest{Run: "run"})
	if fixture.Must(t, err); answer.Path != start.Path || answer.Grade != pb.Grade_clean {
		t.Errorf("the certificate of step 0 seems lost: %v", answer)
	}
	expect(t, "supervise run --hosts h0 --need 1 --accept clean"+c.service+" -- true", exitFinding, "--checkpoint "+newest.Path)
	fixture.Must(t, os.RemoveAll(newest.Path)) // It may only be out of sight.
	c.recommends(t, nil, nil)
}

func TestAScreenedCheckpointIsShownBeforeANewerSampledOne(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	screened := c.certify("run", 10, pb.Grade_screened)
	c.certify("run", 20, pb.Grade_sampled)
	c.recommends(t, nil, screened)
}

func TestAnUnprovedCheckpointIsNotShownIfItIsLostOrInDoubt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	proved, older := c.certify("run", 10, pb.Grade_clean), c.certify("run", 20, pb.Grade_screened)
	fixture.Must(t, os.RemoveAll(c.certify("run", 30, pb.Grade_screened).Path))
	c.recommends(t, proved, older)
	expect(t, "status run"+c.service, exitFinding, "step 30 of attempt 1 cannot be used")
	c.write(fixture.Inquest("run", 35, 2)...)
	c.awaitVerdict(0, "run")
	c.recommends(t, proved, nil)
}

func TestASupervisorGoesOnFromUnprovedStepsAndSaysSo(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	proved, newest := c.certify("run", 10, pb.Grade_clean), c.certify("run", 20, pb.Grade_screened)
	supervise, job := "supervise run --hosts h0 --need 1 --settle 0s"+c.service, " -- printenv REPLAYAUDIT_RESUME REPLAYAUDIT_ACCEPT"
	expect(t, supervise+job, 0, newest.Path+"\nscreened\n", "going on, unproved")
	expect(t, supervise+" --accept clean"+job, 0, proved.Path+"\nclean\n")
}

func TestTheHeirOfARefutedCheckpointIsNotRecommendedAfterAMoveAndALaterProof(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.certify("first", 20, pb.Grade_screened)
	c.certifyHeir("next", "first", lineageAt(20, pb.Grade_screened), pb.Grade_screened)
	fixture.Must(t, os.WriteFile(filepath.Join(c.job("next").Membership.Folder, "key"), []byte("k"), 0o600))
	c.isStillOffered(c.job("first"), pb.Grade_screened, func() {
		fixture.Must(t, os.RemoveAll(c.job("first").Membership.Folder))
		dissent := fixture.Reports("next", 20, pb.Grade_screened, nil)[0]
		dissent.GetReport().Dissent, dissent.GetReport().DissentDetails = &pb.Point{Attempt: 1, Step: 20}, &pb.Dissent{OfCheckpoint: true}
		c.write(dissent)
		c.drain()
		c.certify("next", 25, pb.Grade_clean)
	})
	expect(t, "resume heir"+c.service, exitFinding, "replayaudit verify")
}

func TestTheDashboardShowsAnUnprovedCheckpointBesideTheRecommendedOne(t *testing.T) {
	t.Parallel()
	p, c := openBrowser(t), startCluster(t, 1)
	p.do(chromedp.Navigate("http://" + c.addresses[0] + "#run=run"))
	c.certify("run", 10, pb.Grade_screened)
	p.shows("resume", "No checkpoint is recommended", "Step 10 is only screened: unproved", "replayaudit verify", "--accept screened")
	p.screenshot("unproved")
	c.certify("run", 20, pb.Grade_clean)
	c.certify("run", 30, pb.Grade_screened)
	p.shows("resume", "Step 20 is clean", "Step 30 is only screened: unproved")
	p.screenshot("unproved-beside-clean")
}

func TestOfOneStepsCheckpointsTheBestIsOfferedThoughItWasCertifiedFirst(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	proved := fixture.Checkpoint(t, filepath.Join(c.dir, "proved"), 10)
	c.write(fixture.Reports("run", 10, pb.Grade_clean, proved)...)
	c.drain()
	c.certify("run", 10, pb.Grade_screened)
	expect(t, "resume run --accept screened"+c.service, 0, proved.Path)
}
