package main

import (
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// as returns the flags with which a holder reaches a secure cluster.
func (c *cluster) as(holder string) string {
	return c.service + " --credential=" + filepath.Join(c.secrets, holder)
}

// submitAs has a host send records itself, as those of job, and returns the service's answer.
func (c *cluster) submitAs(host string, job fixture.Job, evidence ...*pb.Evidence) (*api.SubmitResponse, error) {
	request := &api.SubmitRequest{Run: job.Run, Membership: job.Membership, Agent: host}
	for _, e := range job.Own(evidence...) {
		e.Sender = &pb.Chip{Host: host, Name: host + "w0"}
		record, err := proto.Marshal(e)
		fixture.Must(c.t, err)
		request.Records = append(request.Records, record)
	}
	return client.NodeAs(c.load(c.t, "host-"+host), c.addresses[0]).Submit(c.t.Context(), request)
}

// certifyIn has a job certify a clean checkpoint.
func (c *cluster) certifyIn(job fixture.Job, step uint32) (path string) {
	saved := fixture.Checkpoint(c.t, job.Membership.Folder, step)
	c.write(job.Own(fixture.Reports("", step, pb.Grade_clean, saved)...)...)
	c.drain()
	return saved.Path
}

// sabotage is a report from a job of one host, an empty case file, and a report that no attempt will
// ever be deterministic.
func sabotage() []*pb.Evidence {
	alone, notDeterministic := fixture.Reports("", 1000, pb.Grade_clean, nil)[0], fixture.Reports("", 1, pb.Grade_tainted, nil)[0]
	alone.GetReport().Hosts = 1
	notDeterministic.GetReport().Lineage.Attempt, notDeterministic.GetReport().Lineage.NotDeterministic = math.MaxUint32, true
	empty := &pb.CaseFile{Work: &pb.Work{Attempt: 1, Step: 1, Kind: pb.Work_gradient}}
	return []*pb.Evidence{alone, {Body: &pb.Evidence_CaseFile{CaseFile: empty}}, notDeterministic}
}

// framing is a case file in which the chip's result differs from those of x0 and x1.
func framing(accused *pb.Chip) *pb.Evidence {
	caseFile := &pb.CaseFile{Work: &pb.Work{Attempt: 1, Step: 20, Kind: pb.Work_gradient, Inputs: accused.Name}}
	caseFile.Claims = []*pb.Claim{{Work: caseFile.Work, Chip: accused, Fingerprint: "wrong"}}
	for _, host := range []string{"x0", "x1"} {
		witness := &pb.Chip{Host: host, Name: host + "w0"}
		caseFile.Claims = append(caseFile.Claims, &pb.Claim{Work: caseFile.Work, Chip: witness, Replay: true, Fingerprint: "right"})
	}
	return &pb.Evidence{Body: &pb.Evidence_CaseFile{CaseFile: caseFile}}
}

func TestOutsidersCanNeitherWriteToARunNorDrainItsHosts(t *testing.T) {
	t.Parallel()
	c := startSecureCluster(t, 1)
	expect(t, "credentials --host x0,x1,x2 "+c.secrets, 0)
	job, reader := c.job("run"), c.as("reader-bo")
	theirs := fixture.NewJob(t, "run", filepath.Join(t.TempDir(), "theirs"))
	accepted := func(_ *api.SubmitResponse, err error) { t.Helper(); fixture.Must(t, err) }
	attack := func() {
		for name, pretence := range map[string]fixture.Job{
			"the bare name":   {Run: "run"},
			"no token":        {Run: job.Run},
			"a guessed token": {Run: job.Run, Membership: &pb.Membership{Folder: job.Membership.Folder, Token: []byte("guess")}},
			"their own token": {Run: job.Run, Membership: theirs.Membership},
		} {
			for _, evidence := range [][]*pb.Evidence{sabotage(), nil} { // Even a call without records can report on files.
				if _, err := c.submitAs("x0", pretence, evidence...); connect.CodeOf(err) != connect.CodePermissionDenied {
					t.Errorf("with %s: %v", name, err)
				}
			}
		}
		accepted(c.submitAs("x0", theirs, sabotage()...))
	}
	attack() // before the run begins
	path := c.certifyIn(job, 10)
	attack()
	expect(t, "resume run"+reader, 0, path)
	expect(t, "status run"+reader, 0, "run: step 10 of attempt 1")

	// In a run of their own, outsiders can accuse anyone, and call their chips what they like.
	own := fixture.NewJob(t, "own", t.TempDir())
	c.enrol("run")
	for _, accused := range []*pb.Chip{fixture.Chip("run", 0), {Host: "x2", Name: "h1", Serial: fixture.Chip("run", 1).Serial}} {
		for _, host := range []string{"x0", "x1"} {
			accepted(c.submitAs(host, own, framing(accused)))
		}
	}
	expect(t, "verdicts own"+reader, exitFinding, "h0w0 on host h0", "h1 on host x2")
	expect(t, "check x2"+reader, exitStale, "CANNOT TELL")
	accepted(c.submitAs("x2", own))
	fixture.Eventually(t, "x2, a member at last, is named", func() bool {
		said, _ := command(strings.Fields("check x2" + reader)...).Output()
		return strings.Contains(string(said), "x2 is named")
	})
	c.restartAll()
	expect(t, "check x2"+reader, exitFinding, "x2 is named")
	expect(t, "check h0"+reader, exitStale, "CANNOT TELL", "replayaudit repair") // That drains nothing.
	expect(t, "check h1"+reader, 0, "No verdict")
	expect(t, "machines h0"+reader, 0, "No machine")
	expect(t, "repair h0 --note framed"+c.as("operator-ana"), 0)
	expect(t, "check h0"+reader, 0, "No verdict")

	// h0 and h1 are still good as witnesses, and a spare needs nothing but the run's folder.
	c.write(fixture.Inquest("run", 30, 3)...)
	c.drain()
	expect(t, "check h3"+reader, exitFinding, "h3 is named")

	// Two outsiders can make the name ambiguous, but never have their path taken for the run's.
	for _, host := range []string{"x0", "x1"} {
		report := fixture.Reports("", 99, pb.Grade_clean, fixture.Checkpoint(t, theirs.Membership.Folder, 99))[0]
		report.GetReport().Hosts = 2
		accepted(c.submitAs(host, theirs, report))
	}
	expect(t, "resume run"+reader, exitUsage, job.Run, theirs.Run)
	expect(t, "resume "+job.Run+reader, 0, path)
	expect(t, "resume "+job.Membership.Folder+reader, 0, path)
}

func TestOneMemberCannotTakeTheResumePointOrHideANaming(t *testing.T) {
	t.Parallel()
	c := startSecureCluster(t, 1)
	path := c.certifyIn(c.job("run"), 10)
	_, err := c.submitAs("h3", c.job("run"), sabotage()...)
	fixture.Must(t, err)
	expect(t, "resume run"+c.as("reader-bo"), 0, path)
	expect(t, "status run"+c.as("reader-bo"), 0, "step 10 of attempt 1")

	caseFile := framing(fixture.Chip("run", 2))
	for _, host := range []string{"h0", "h1"} {
		_, err := c.submitAs(host, c.job("run"), caseFile)
		fixture.Must(t, err)
	}
	expect(t, "verdicts run"+c.as("reader-bo"), exitFinding, "h2w0")
}

func TestANameMeansOneRunOrIsRefused(t *testing.T) {
	t.Parallel()
	for _, flag := range []string{"--no-file-checks=false", "--no-file-checks"} { // The node looks at the folders, or the command does.
		t.Run(flag, func(t *testing.T) {
			t.Parallel()
			c, folders := startCluster(t, 1), t.TempDir()
			c.restartWith(flag)
			begin := func(folder string) fixture.Job {
				fixture.Must(t, os.RemoveAll(filepath.Join(folders, folder)))
				return fixture.NewJob(t, "run", filepath.Join(folders, folder))
			}
			supervise := func(flags string) string {
				return "supervise run --hosts h0,h1 --need 2 --grace 0s --settle 0s" + flags + c.service + " -- printenv REPLAYAUDIT_RESUME"
			}
			first := begin("a")
			c.certifyIn(first, 50)
			c.write(first.Own(fixture.Inquest("", 1, 2)...)...)
			c.drain()

			afresh := c.certifyIn(begin("a"), 10)
			expect(t, "resume run"+c.service, 0, afresh)
			expect(t, "status run"+c.service, 0)
			expect(t, "verdicts run"+c.service, 0)
			expect(t, "verdicts "+first.Run+c.service, exitFinding, "h2w0")
			if got := expect(t, supervise(" --folder "+filepath.Join(folders, "b")), exitFinding, "none of its evidence"); got != "\n" {
				t.Errorf("a new job was told to resume from %s", got)
			}

			other := c.certifyIn(begin("b"), 20)
			expect(t, "resume run"+c.service, exitUsage, "2 runs are named", filepath.Dir(afresh), filepath.Dir(other))
			expect(t, supervise(""), exitFinding, "2 runs are named")
			expect(t, supervise(" --folder "+filepath.Dir(afresh)), 0, afresh)
			expect(t, "resume "+filepath.Dir(other)+c.service, 0, other)
			if metrics := get("http://" + c.addresses[0] + "/metrics"); strings.Count(metrics, `replayaudit_run_step{run="run@`) < 2 {
				t.Errorf("the metrics do not tell the runs apart:\n%s", metrics)
			}

			fixture.Must(t, os.RemoveAll(filepath.Dir(afresh)))
			expect(t, "resume run"+c.service, 0, other)
		})
	}
}

func TestASupervisorBeginsAfreshOnceTheFolderIsDeleted(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	path := c.certifyIn(c.job("run"), 10)
	supervise := "supervise run --hosts h0,h1 --need 2 --grace 0s --settle 0s" + c.service + " -- true"
	fixture.Must(t, os.RemoveAll(path))
	expect(t, supervise, exitFinding, "nowhere to resume from")
	fixture.Must(t, os.RemoveAll(filepath.Dir(path)))
	expect(t, supervise, exitFinding, "beginning a new run", "none of its evidence")
}

func TestALedgerFromBeforeIdentitiesStillLoads(t *testing.T) {
	t.Parallel()
	const backup = "testdata/before-identities.backup"
	c := startSecureCluster(t, 1)
	kill(c.nodes[0])
	fixture.Must(t, os.RemoveAll(c.data(0)))
	expect(t, "ledger verify "+backup, 0, "1 naming", "0 problems")
	expect(t, "ledger restore "+backup+" --data "+c.data(0), 0, "Restored")
	c.restartAll()
	expect(t, "resume old"+c.as("reader-bo"), 0, "/checkpoints/old/step-10")
	expect(t, "check h2"+c.as("reader-bo"), exitFinding, "in run old")
}

func TestARunFromBeforeIdentitiesResumesUnderItsNewName(t *testing.T) {
	t.Parallel()
	c, folder := startCluster(t, 1), t.TempDir()
	saved := fixture.Checkpoint(t, folder, 10)
	for _, e := range fixture.Reports("running", 10, pb.Grade_clean, saved) {
		fixture.Spool(t, c.spool(e.Sender.Host), e)
	}
	c.drain()

	// Restarted with the new library, it resumes from there until it has saved a checkpoint of its own.
	upgraded := fixture.NewJob(t, "running", folder)
	c.write(upgraded.Own(fixture.Reports("", 11, pb.Grade_clean, nil)...)...)
	c.drain()
	for _, run := range []string{"running", folder} {
		expect(t, "resume "+run+c.service, 0, saved.Path)
	}
	newer := c.certifyIn(upgraded, 20)
	for run, path := range map[string]string{"running": newer, folder: newer, "running@": saved.Path} {
		expect(t, "resume "+run+c.service, 0, path)
	}
}
