package main

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/replayaudit/replayaudit/internal/checkpoint"
	"github.com/replayaudit/replayaudit/internal/fact"
	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/outbox"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// put writes a file in the folder of the run named "run", and returns its path.
func (c *cluster) put(name, text string) string {
	path := filepath.Join(c.job("run").Membership.Folder, name)
	fixture.Must(c.t, os.MkdirAll(filepath.Dir(path), 0o700))
	fixture.Must(c.t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// saveUnheard leaves a finished checkpoint in that folder, of which the service hears nothing.
func (c *cluster) saveUnheard(step uint32, grade pb.Grade) string {
	l := lineageAt(step, grade)
	c.put(checkpoint.Name(l)+"/weights", "abc")
	path := filepath.Dir(c.put(checkpoint.Name(l)+"/manifest.json", fmt.Sprintf(`{"lineage": %s, "files": {"weights": [3, ""]}}`, protojson.Format(l))))
	c.put("saves/"+checkpoint.Name(l), path)
	return path
}

func TestWithoutTheServiceAJobGetsOnlyItsNewestCheckpointThatNothingSpeaksAgainst(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.certify("run", 5, pb.Grade_screened)
	kill(c.nodes[0])
	folder, chip := c.job("run").Membership.Folder, fixture.Chip("run", 2)
	resume := "resume " + folder + "/ --if-away screened" + c.service
	c.saveUnheard(9, pb.Grade_screened)
	newest := c.saveUnheard(20, pb.Grade_clean)
	fixture.Must(t, os.Remove(c.saveUnheard(30, pb.Grade_screened)+"/weights"))
	c.saveUnheard(40, pb.Grade_screened)
	fixture.Must(t, os.Remove(folder+"/saves/attempt-1-step-40")) // It was never read back.
	expect(t, "resume "+folder+"/ --accept screened --timeout 200ms"+c.service, exitUnreachable)
	expect(t, resume, exitAlone, newest, "unproved")

	c.put(fmt.Sprintf("doubtful/1-0-1-of-%x", fact.ChipOf(chip.Host, chip.Serial)), "")
	expect(t, resume, exitUnreachable, "step-20 is doubtful")
	fixture.Must(t, outbox.WriteLookBack(folder, &pb.LookBack{Chip: chip, GradientsMatched: []*pb.Stretch{{Attempt: 1, Through: 20}}, ReplayedOn: []string{"spare"}}))
	expect(t, resume, exitAlone, newest)

	c.put("launches/newest", "2 2")
	expect(t, resume, exitUnreachable, "present training")
	c.put("launches/newest", "2 1")
	c.saveUnheard(50, pb.Grade_tainted)
	expect(t, resume, exitUnreachable, "at best tainted")
}

func TestWhatAStaleNodeHoldsAgainstACheckpointStopsARestartWithoutTheService(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.certify("run", 5, pb.Grade_screened)
	path, folder := c.saveUnheard(20, pb.Grade_screened), c.job("run").Membership.Folder
	expect(t, "standing "+folder+" "+path+c.service, 0, "sound")
	c.write(fixture.Inquest("run", 15, 2)...)
	c.awaitVerdict(0, "run")
	expect(t, "standing "+folder+" "+path+c.service, exitFinding, "tainted")
	kill(c.nodes[1])
	kill(c.nodes[2])
	expect(t, "resume "+folder+"/ --if-away screened"+c.service, exitUnreachable, "step-20 is tainted")
	expect(t, "standing --timeout 3s "+folder+" "+path+c.service, exitStale)
}

func TestASupervisorRestartsACrashedJobWhileTheServiceIsAway(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.certify("run", 5, pb.Grade_screened)
	kill(c.nodes[0])
	path, starts := c.saveUnheard(20, pb.Grade_screened), c.put("starts", "")
	supervisor := command("supervise", "run", "--folder", filepath.Dir(starts), "--hosts=h0,h1,h2", "--need=2", c.service[1:],
		"--", "sh", "-c", `echo "$REPLAYAUDIT_HOSTS $REPLAYAUDIT_RESUME" >> `+starts+"; exit 1")
	fixture.Must(t, supervisor.Start())
	defer func() { _ = supervisor.Process.Kill(); _ = supervisor.Wait() }()
	fixture.Eventually(t, "the job is started", func() bool {
		text, _ := os.ReadFile(starts)
		return strings.TrimSpace(string(text)) == "h0,h1 "+path
	})
}

func TestWithoutTheServiceAJobDoesNotGetACheckpointThatItsLastStartWentBackPast(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.certify("run", 5, pb.Grade_screened)
	sound := c.saveUnheard(10, pb.Grade_screened)
	c.saveUnheard(20, pb.Grade_screened)
	c.write(fixture.Inquest("run", 15, 2)...)
	c.awaitVerdict(0, "run")
	c.put("launches/newest", "2 1 1 10")
	kill(c.nodes[0])
	expect(t, "resume "+filepath.Dir(sound)+"/ --if-away screened"+c.service, exitAlone, sound)
}

func TestAJobThatCannotGoOnAloneWaitsForTheServiceUntilItsTimeout(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	saved := c.certify("run", 5, pb.Grade_screened)
	kill(c.nodes[0])
	resume := command("resume", c.job("run").Membership.Folder+"/", "--accept=screened", "--if-away=screened", "--timeout=2m", c.service[1:])
	var out strings.Builder
	resume.Stdout = &out
	said, err := resume.StderrPipe()
	fixture.Must(t, errors.Join(err, resume.Start()))
	why, _ := bufio.NewReader(said).ReadString('\n')
	c.start(0)
	if err := resume.Wait(); err != nil || strings.TrimSpace(out.String()) != saved.Path {
		t.Errorf("got %q and %v, after %q", &out, err, why)
	}
}

func TestASupervisorDoesNotRestartOnAnAccusedHostWhileTheServiceIsAway(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.certify("run", 5, pb.Grade_screened)
	kill(c.nodes[0])
	c.saveUnheard(20, pb.Grade_screened)
	starts, chip := c.put("starts", ""), fixture.Chip("run", 1)
	supervisor := command("supervise", "run", "--folder", filepath.Dir(starts), "--hosts=h0,h1,h2", "--need=2", c.service[1:],
		"--", "sh", "-c", `echo "$REPLAYAUDIT_HOSTS" >> $0; until [ -e $0.crash ]; do sleep 0.1; done; exit 1`, starts)
	log, err := os.Create(starts + ".log")
	supervisor.Stderr = log
	fixture.Must(t, errors.Join(err, supervisor.Start(), log.Close()))
	defer func() { c.put("starts.crash", ""); _ = supervisor.Process.Kill(); _ = supervisor.Wait() }()
	count := func(path, text string) int {
		all, _ := os.ReadFile(path)
		return strings.Count(string(all), text)
	}
	fixture.Eventually(t, "the job is started", func() bool { return count(starts, "h0,h1") > 0 })
	c.saveUnheard(30, pb.Grade_screened)
	c.put(fmt.Sprintf("doubtful/2-0-2-of-%x", fact.ChipOf(chip.Host, chip.Serial)), "") // It did none of those steps.
	c.put("starts.crash", "")
	fixture.Eventually(t, "the supervisor decides", func() bool { return count(log.Name(), "cannot go on") > 0 || count(starts, "h1") > 1 })
	if count(starts, "h1") > 1 {
		t.Error("the job was started on the accused host")
	}
}
