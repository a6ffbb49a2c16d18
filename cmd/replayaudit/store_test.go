package main

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/storage"
	"github.com/replayaudit/replayaudit/internal/storage/storagetest"
)

// clusterOnAStore returns a cluster whose run "run" is in a framework's output folder, and that folder.
func clusterOnAStore(t *testing.T, b *storagetest.Bucket, flags ...string) (c *cluster, output string) {
	c, output = startCluster(t, 1, flags...), b.URL+"/output"
	c.jobs["run"] = fixture.NewJob(t, "run", output+"/replayaudit")
	return c, output
}

func (c *cluster) certifyAtURL(folder string, step uint32, grade pb.Grade) string {
	saved := fixture.Checkpoint(c.t, folder, step)
	c.write(fixture.Reports("run", step, grade, saved)...)
	c.drain()
	return saved.Path
}

func TestCommandsTakeAURLAsPeopleTypeIt(t *testing.T) {
	t.Parallel()
	b := storagetest.New(t)
	c, output := clusterOnAStore(t, b, "--buckets", "other, "+b.URL+"/")
	older, newer := c.certifyAtURL(output, 10, pb.Grade_clean), c.certifyAtURL(output, 20, pb.Grade_clean)
	for _, typed := range []string{"run", output, output + "/replayaudit/", "S3://" + b.Name + "//output", "s3a://" + b.Name + "/output", "s3:/" + b.Name + "/output"} {
		if got := expect(t, "resume "+typed+c.service, 0); got != newer+"\n" {
			t.Errorf("%s gives %q", typed, got)
		}
	}
	await(t, "status "+output+c.service, "healthy")
	expect(t, "verdicts "+output+c.service, 0)
	expect(t, "exports "+output+c.service, 0, "No export")
	expect(t, "verify "+output+" --wait 1ms --checkpoint S3"+older[2:]+"/"+c.service+" -- true", exitFinding, "the copy of "+older)
	expect(t, "doctor --folder "+output+"/"+c.service, 0, output+" can be written")
	expect(t, "status "+b.URL+"/nothing"+c.service, exitUnknownRun, "no run has begun")
	expect(t, "status "+b.URL+"-missing/run"+c.service, exitUsage, "NoSuchBucket")
	expect(t, "status s3://127.0.0.1:9000/bucket"+c.service, exitUsage, "AWS_ENDPOINT_URL")
	expect(t, "dashboard "+output, exitUnknownRun, "shared service")
	expect(t, "serve --data "+output, exitUsage, "file system")
	expect(t, "serve --data unused --buckets "+output, exitUsage, "is a folder")

	fixture.Must(t, storage.WriteFile(newer+"/state", []byte("the state after step 21")))
	await(t, "checkpoints run"+c.service, "has changed")
	expect(t, "resume "+output+c.service, 0, older)
}

func TestANodeSendsNoRequestToABucketThatIsNotListedAndSaysSo(t *testing.T) {
	t.Parallel()
	b := storagetest.New(t)
	c, output := clusterOnAStore(t, b, "--buckets", "other")
	path := c.certifyAtURL(output, 10, pb.Grade_clean)
	said := expect(t, "status "+output+c.service, exitFinding, b.Name, "--buckets")
	if strings.Contains(said, "healthy") {
		t.Error(said)
	}
	expect(t, "status"+c.service, exitFinding, "--buckets")
	expect(t, "checkpoints run"+c.service, exitStale, "--buckets")
	expect(t, "resume run"+c.service, 0, path)
}

func TestWhileANodesStoreFailsItsAnswersAreStaleAndNothingIsLost(t *testing.T) {
	t.Parallel()
	b := storagetest.New(t)
	c, output := clusterOnAStore(t, b, "--buckets", b.Name)
	path := c.certifyAtURL(output, 10, pb.Grade_clean)
	b.Refuse()
	node := client.NodeAs(nil, c.addresses[0])
	fixture.Eventually(t, "status says why it is stale", func() bool {
		status, _ := node.Status(t.Context(), &api.StatusRequest{})
		return len(status.GetRuns()) == 1 && status.Runs[0].Stale && strings.Contains(status.Runs[0].Unread, "403") && status.Runs[0].Resume == nil
	})
	if metrics := get("http://" + c.addresses[0] + "/metrics"); !strings.Contains(metrics, "run_step") || strings.Contains(metrics, "run_lost_checkpoints") {
		t.Errorf("the node cannot tell what is lost, but says:\n%s", metrics)
	}
	expect(t, "status"+c.service, exitFinding, "STALE")
	expect(t, "resume run"+c.service, exitUsage, "cannot be read")
	b.Trouble(nil)
	await(t, "status run"+c.service, "healthy")
	expect(t, "resume run"+c.service, 0, path)
}

func TestNoFailedRequestMakesResumeOfferWhatTheFolderRulesOut(t *testing.T) {
	t.Parallel()
	for name, note := range map[string]string{
		"damage": "step-20/damaged.txt", "a doubt": "replayaudit/doubtful/1-10-1-open-x", "a dissent": "replayaudit/withdrawn/1-10-1-at-1-15",
		"a lost halt": "replayaudit/attempts/1.marks-1",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := storagetest.New(t)
			c, output := clusterOnAStore(t, b, "--no-file-checks")
			c.certifyAtURL(output, 10, pb.Grade_screened)
			newer := c.certifyAtURL(output, 20, pb.Grade_screened)
			resume := strings.Fields("resume --accept screened " + output + c.service)
			expect(t, strings.Join(resume, " "), 0, newer)
			fixture.Must(t, storage.WriteFile(output+"/"+note, nil))
			b.RefuseEachInTurn(t, func(refused func() string) {
				cmd := command(resume...)
				if out, _ := cmd.Output(); strings.Contains(string(out), newer) || cmd.ProcessState.ExitCode() == exitUnknownRun {
					t.Errorf("with %q refused it gives %q, and exits with %d", refused(), out, cmd.ProcessState.ExitCode())
				}
			})
		})
	}
}

func TestNoRepairIsRecordedWhileAHostsTestCannotBeRead(t *testing.T) {
	t.Parallel()
	b := storagetest.New(t)
	c, _ := clusterOnAStore(t, b, "--buckets", b.Name)
	c.write(fixture.Inquest("run", 5, 2)...)
	c.awaitVerdict(0, "run")
	c.drain()
	b.Refuse()
	expect(t, "repair h2 --note mended"+c.service, exitFinding, "nothing was recorded", "403")
	expect(t, "repair h2 --note mended --despite-test"+c.service, 0)
}

func TestAnInterruptEndsACommandThatWaitsForAStore(t *testing.T) {
	t.Parallel()
	storagetest.New(t) // for its settings
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	fixture.Must(t, err)
	defer silent.Close()
	cmd, said := command("check-model", "s3://bucket/model"), &strings.Builder{}
	cmd.Env, cmd.Stderr = append(cmd.Env, "AWS_ENDPOINT_URL=http://"+silent.Addr().String(), "AWS_MAX_ATTEMPTS=100"), said
	fixture.Must(t, cmd.Start())
	conn, err := silent.Accept()
	fixture.Must(t, errors.Join(err, cmd.Process.Signal(os.Interrupt)))
	defer conn.Close()
	// Without the interrupt, the first try would stall and a second be made.
	go func() {
		if _, err := silent.Accept(); err == nil {
			_ = cmd.Process.Kill()
		}
	}()
	if _ = cmd.Wait(); cmd.ProcessState.ExitCode() != exitFinding || !strings.Contains(said.String(), "canceled") {
		t.Error(cmd.ProcessState, said)
	}
}

func TestASupervisorWaitsOutAnOutageAndLooksBackOnAStore(t *testing.T) {
	t.Parallel()
	b := storagetest.New(t)
	steering, err := os.MkdirTemp("/dev/shm", "replayaudit-test-")
	fixture.Must(t, err)
	defer os.RemoveAll(steering)
	c, output := clusterOnAStore(t, b, "--buckets", b.Name)
	r := loggedRun{c, map[uint32]string{}, steering}
	fixture.Log(t, r.job("run").Membership.Folder, 1, 8, fixture.Chip("run", 0), fixture.Chip("run", 1), fixture.Chip("run", 2), fixture.Chip("run", 3))
	for step := uint32(10); step <= 50; step += 10 {
		r.save(1, step)
	}
	r.name(2)
	refused := 0
	b.Trouble(func(request *http.Request) int { // Only the supervisor asks for this, and not at first.
		if strings.HasSuffix(request.URL.Path, "/launches/refused") && refused < 4 {
			refused++
			return http.StatusServiceUnavailable
		}
		return 0
	})
	supervisor := background(t, strings.Fields(r.superviseWith("s0,s1,s2", fmt.Sprint("--folder ", output, "/")))...)
	r.awaitStarts("step-50;")
	await(t, "resume --accept screened "+output+c.service, r.paths[50])
	r.finish(supervisor, 0, "step-50;")
	if said := fmt.Sprint(supervisor.Stderr); !strings.Contains(said, "waiting for the store") {
		t.Error(said)
	}
}
