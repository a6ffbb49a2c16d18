package main

import (
	"crypto/rand"
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/replayaudit/replayaudit/internal/agent"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/identity"
	"github.com/replayaudit/replayaudit/internal/pb"
)

func TestStatusCheckAndCheckpointsDoNotMislead(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	old := c.certify("run", 10, pb.Grade_clean)
	c.certify("run", 20, pb.Grade_clean)
	fixture.Must(t, os.RemoveAll(old.Path))
	fixture.Eventually(t, "the old checkpoint shows as removed", func() bool {
		return strings.Contains(expect(t, "checkpoints run"+c.service, 0), "as retention does")
	})
	for _, node := range c.addresses {
		expect(t, "check h1 --service "+node, 0, "No verdict stands against h1.\n")
		expect(t, "check hl --service "+node, 0, "DOES NOT KNOW")
	}

	c.write(fixture.Inquest("run", 25, 2)...)
	c.awaitVerdict(0, "run")
	expect(t, "status"+c.service, exitFinding, "1 chip named;")
	expect(t, "repair h2 --note swapped"+c.service, 0)
	expect(t, "status"+c.service, 0, "3 of 3 nodes", "since repaired")
	kill(c.nodes[(c.leader(0)+1)%3])
	expect(t, "status"+c.service, exitFinding, "2 of 3 nodes", "does not answer")
}

func TestTheDoctorFindsAWrongSetUp(t *testing.T) {
	t.Parallel()
	c, plain := startSecureCluster(t, 1), startCluster(t, 1)
	spool, folder := t.TempDir(), t.TempDir()
	doctor := "doctor --spool " + spool + " --folder " + folder + " --host "
	expect(t, doctor+"h0"+c.as("host-h0"), 0, "is ready", "host-h0, good until", "another host too")
	expect(t, doctor+"h1"+c.as("host-h1"), 0, "such as h0")
	expect(t, doctor+"h1"+c.as("host-h0"), exitFinding, "failure", `its credential is for "h0"`)
	expect(t, doctor+"h0"+c.as("reader-bo"), exitFinding, "failure", "role reader")
	expect(t, doctor+"h0"+c.service, exitFinding, "failure", "has TLS")
	expect(t, doctor+"h0"+c.as("host-h0")+plain.service, exitFinding, "failure", "has no TLS")
	expect(t, doctor+"h0 --library 9.9"+plain.service, exitFinding, "warning", "9.9")
	expect(t, doctor+"h0 --service "+freeAddresses(t, 1)[0], exitFinding, "warning", "does not answer")
	expect(t, "doctor --spool /dev/null/spool"+plain.service, exitFinding, "cannot take evidence")
	strangers := t.TempDir()
	expect(t, "credentials --host h0 "+strangers, 0)
	expect(t, doctor+"h0"+c.service+" --credential "+filepath.Join(strangers, "host-h0"), exitFinding, "failure", "another cluster")

	// A job stops at once, and says why.
	job := exec.Command(inRepository(t, ".venv/bin/python"), "-m", "replayaudit.standin", inRepository(t, "examples/supervised/job.json"),
		"--host", "h0", "--slot", "0", "--pack", "--spool", spool, "--coordinator", freeAddresses(t, 1)[0], c.service[1:])
	job.Dir, job.Env = folder, append(os.Environ(), "REPLAYAUDIT_CREDENTIAL="+filepath.Join(c.secrets, "reader-bo"))
	if output, err := job.CombinedOutput(); err == nil || !strings.Contains(string(output), "h0 cannot send evidence: ") {
		t.Errorf("with a reader's credential the job ended with %v:\n%s", err, output)
	}

	// So does an agent that was started apart with the wrong credential.
	background(t, strings.Fields("agent --exit-when-idle 1m --spool "+spool+c.as("reader-bo"))...)
	fixture.Spool(t, spool, c.job("run").Own(fixture.Reports("run", 1, pb.Grade_clean, nil)[0])...)
	fixture.Eventually(t, "the agent's refusal shows", func() bool {
		output, _ := command(strings.Fields(doctor + "h0" + c.as("host-h0"))...).Output()
		return strings.Contains(string(output), "refuses this host")
	})
	// One with the right credential takes its place.
	background(t, strings.Fields("agent --spool "+spool+c.as("host-h0"))...)
	fixture.Eventually(t, "the record is shipped", func() bool { return fixture.Count(spool, "outbox") == 0 })
}

func TestAResumedRunThatIsNotHeardIsSilent(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, "--silent-after=1s")
	status := func(text string) func() bool {
		return func() bool {
			said, _ := command("status", c.service[1:]).Output()
			return strings.Contains(string(said), text)
		}
	}
	c.certify("run", 10, pb.Grade_clean)
	fixture.Eventually(t, "it is silent", status("SILENT"))
	expect(t, "end run"+c.service, 0)
	fixture.Must(t, os.WriteFile(filepath.Join(c.job("run").Membership.Folder, identity.TrainingFile), []byte("2"), 0o666))
	fixture.Eventually(t, "it is silent again", status("SILENT"))
	expect(t, "end run"+c.service, 0, "attempt 2")
	expect(t, "status run"+c.service, 0, "it has ended")
	whileUnreadable(t, filepath.Join(c.job("run").Membership.Folder, identity.TrainingFile), func() {
		expect(t, "status run"+c.service, exitFinding, "cannot tell whether run has been resumed")
	})
}

func TestCopiedFoldersAndSecondJobsAreNotMistakenForTheRun(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.certify("run", 10, pb.Grade_clean)
	folder, copied := c.job("run").Membership.Folder, t.TempDir()
	fixture.Must(t, os.CopyFS(copied, os.DirFS(folder)))
	expect(t, "resume "+copied+c.service, exitUsage, "copied or moved from "+folder)

	second := fixture.Reports("run", 5, pb.Grade_clean, fixture.Checkpoint(t, folder, 5))
	second[0].GetReport().Lineage.Attempt = 2
	c.write(second...)
	c.drain()
	expect(t, "status run"+c.service, 0)
	further := c.certify("run", 20, pb.Grade_clean)
	expect(t, "status run"+c.service, exitFinding, "TWO JOBS")
	expect(t, "resume "+folder+c.service, 0, "TWO JOBS", further.Path)
}

func TestOneHostCannotSpeakThroughAnothersSecondSpool(t *testing.T) {
	t.Parallel()
	c := startSecureCluster(t, 1)
	const worker = `import sys; from pathlib import Path; from replayaudit.evidence_pb2 import Chip, Claim; from replayaudit.record import spool
own, second = map(Path, sys.argv[1:3])
it = spool.Spool(own, "run", Chip(host="h0", name="h0w0"), "")
it.overflow_to(second)
(own / "outbox").rmdir(); (own / "outbox").touch()
it.claim(Claim())`
	second := t.TempDir()
	write := func(own string, env ...string) {
		cmd := exec.Command(inRepository(t, ".venv/bin/python"), "-c", worker, own, second)
		cmd.Env = append(os.Environ(), env...)
		if output, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
	}
	// One worker has h0's credential, one shares a spool with h0's agent, and one is of h3.
	write(t.TempDir(), "REPLAYAUDIT_CREDENTIAL="+filepath.Join(c.secrets, "host-h0"))
	write(t.TempDir(), "REPLAYAUDIT_CREDENTIAL="+filepath.Join(c.secrets, "host-h3"))
	own := t.TempDir()
	fixture.Must(t, os.WriteFile(filepath.Join(own, "agent.key"), []byte(rand.Text()), 0o600))
	write(own)
	fixture.Must(t, os.Remove(filepath.Join(own, "outbox")))
	background(t, strings.Fields("agent --spool "+own+c.as("host-h0"))...)
	count := func(pattern string) int { found, _ := filepath.Glob(filepath.Join(second, pattern)); return len(found) }
	// The service refuses the others, which have no membership, so they stay.
	fixture.Eventually(t, "the agent has tried to ship", func() bool { return agent.Trouble(own) != "" && count("outbox/*.set-aside") > 0 })
	if count("outbox/*.ev") != 2 {
		t.Errorf("%d of 3 records count as h0's", count("outbox/*.ev"))
	}
	background(t, strings.Fields("agent --shared --spool "+second+c.as("host-h1"))...)
	fixture.Eventually(t, "h1's agent takes none as its own", func() bool { return count("set-aside/*") == 2 })
}

func TestWhatALaterReleaseWroteIsRefusedAndLeftAlone(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.certify("run", 10, pb.Grade_clean)
	expect(t, "ledger members"+c.service, 0, "RELEASE", "FORMAT")

	newer := fixture.Reports("run", 20, pb.Grade_clean, nil)[1]
	newer.Format = 2
	c.write(newer)
	fixture.SpoolBytes(t, c.spool("h0"), []byte("RAE2\x00\x00\x00\x00"))
	fixture.Eventually(t, "the refusal shows", func() bool {
		output, _ := command("doctor", "--spool", c.spool("h1"), c.service[1:]).Output()
		return strings.Contains(string(output), "the record has format 2")
	})
	for _, host := range []string{"h0", "h1"} {
		if fixture.Count(c.spool(host), "outbox") != 1 {
			t.Errorf("%s did not keep its record", host)
		}
	}

	backup := filepath.Join(t.TempDir(), "backup")
	expect(t, "ledger backup "+backup+c.service, 0)
	saved, err := os.ReadFile(backup)
	fixture.Must(t, err)
	fixture.Must(t, os.WriteFile(backup, []byte(strings.Replace(string(saved), `"format":1`, `"format":2`, 1)), 0o600))
	expect(t, "ledger restore "+backup+" --data "+t.TempDir(), exitUsage, "format 2", "upgrade replayaudit")

	kill(c.nodes[0])
	ledger := ledgerDir(c.data(0))
	fixture.Must(t, os.Rename(filepath.Join(ledger, "format-1"), filepath.Join(ledger, "format-2")))
	expect(t, strings.Join(c.args[0], " "), exitUsage, "format 2", "upgrade replayaudit")
}

func TestATokenOnlyReads(t *testing.T) {
	t.Parallel()
	c := startSecureCluster(t, 1)
	reader := " --credential=" + filepath.Join(c.secrets, "reader-bo")
	token := strings.TrimSpace(expect(t, "token"+reader, 0))
	expect(t, "token --credential="+filepath.Join(c.secrets, "operator-ana"), exitUsage, "reader")
	strangers := t.TempDir()
	expect(t, "credentials --reader bo "+strangers, 0)
	anonymous := c.load(t, "reader-bo").Client()
	anonymous.Certificates = nil
	browser := &http.Client{Transport: &http.Transport{TLSClientConfig: anonymous}}
	call := func(procedure, token string, want int) {
		t.Helper()
		request, err := http.NewRequest(http.MethodPost, "https://"+c.addresses[0]+procedure, strings.NewReader("{}"))
		fixture.Must(t, err)
		request.Header = http.Header{"Content-Type": {"application/json"}, "Authorization": {"Bearer " + strings.TrimSpace(token)}}
		response, err := browser.Do(request)
		fixture.Must(t, err)
		if response.Body.Close(); response.StatusCode != want {
			t.Errorf("%s gave %s, not %d", procedure, response.Status, want)
		}
	}
	call(apiconnect.AuditStatusProcedure, token, http.StatusOK)
	call(apiconnect.AuditRepairProcedure, token, http.StatusForbidden)
	call(apiconnect.AuditSubmitProcedure, token, http.StatusForbidden)
	parts := strings.Split(token, ".")
	expired, err := c.load(t, "reader-bo").Token(time.Now().Add(-time.Second))
	fixture.Must(t, err)
	for _, bad := range []string{
		"", parts[0] + ".99999999999." + parts[2], expired,
		expect(t, "token --credential="+filepath.Join(strangers, "reader-bo"), 0),
	} {
		call(apiconnect.AuditStatusProcedure, bad, http.StatusUnauthorized)
	}
	expect(t, "revoke reader-bo --note left"+c.as("operator-ana"), 0)
	call(apiconnect.AuditStatusProcedure, token, http.StatusForbidden)
}

func TestTheFleetInABrowserWithATokenAndOnTheCommandLine(t *testing.T) {
	t.Parallel()
	c := startSecureCluster(t, 1)
	expect(t, "machines"+c.as("reader-bo"), 0, "No machine")
	c.write(fixture.Inquest("first", 25, 2)...)
	c.awaitVerdict(0, "first")
	expect(t, "repair h2 --note swapped"+c.as("operator-ana"), 0)
	c.certify("second", 10, pb.Grade_clean)
	c.write(fixture.Inquest("second", 15, 3)...)
	c.write(untraced("second", 17, 1)...)
	c.drain()
	expect(t, "machines"+c.as("reader-bo"), exitFinding, "h3: named since "+time.Now().UTC().Format("2006-01"), "h1: lone suspect", "h2: repaired", `"swapped" ana`)
	var named struct {
		Machines []struct{ Verdicts []struct{ ID string } }
	}
	fixture.Must(t, json.Unmarshal([]byte(expect(t, "machines h3 --json"+c.as("reader-bo"), exitFinding)), &named))
	verdict := named.Machines[0].Verdicts[0].ID

	p := openBrowser(t, chromedp.IgnoreCertErrors) // in place of trusting ca.pem
	p.do(chromedp.Navigate("https://" + c.addresses[0] + "/#view=machines"))
	p.shows("sign-in", "token")
	p.do(chromedp.SendKeys(chromedp.CSS("#token"), "wrong\r"))
	p.shows("sign-in", "Refused")
	p.screenshot("sign-in")
	token := expect(t, "token --credential="+filepath.Join(c.secrets, "reader-bo"), 0)
	p.eval("document.getElementById('token').value = '" + strings.TrimSpace(token) + "'")
	p.do(chromedp.Click(chromedp.CSS("#sign-in button")))
	p.shows("fleet", "1 named, 1 suspect, 1 repaired", "Repaired by ana: swapped", "⚠ Lone suspect", "Lone suspect in second")
	p.screenshot("machines")
	p.do(chromedp.Click(chromedp.CSS(`#fleet a[href="#host=h1"]`)))
	p.shows("fleet", "h1 ⚠ Lone suspect", "replayaudit repair h1")
	p.eval("location.hash = 'view=machines'")
	p.shows("fleet", "1 named")
	p.do(chromedp.Click(chromedp.CSS(`#fleet a[href="#host=h3"]`)))
	p.shows("fleet", "h3 ✖ Named", "replayaudit repair h3")
	p.screenshot("machine")
	p.do(chromedp.Click(chromedp.CSS(`#fleet a[href="#verdict=` + verdict + `"]`)))
	p.shows("fleet", "Host h3 computed wrong numbers", "replayaudit export "+verdict)
	p.screenshot("verdict")
	p.do(chromedp.Click(chromedp.CSS(`#fleet a[href="#run=second"]`)))
	p.shows("verdict", "Host h3")
	if times := p.eval(`/\d\d:\d\d:\d\d/.test([...document.querySelectorAll("#timeline text.quiet")].map(e => e.textContent))`); times != "true" {
		t.Error("the timeline shows no time of day")
	}
}
