package main

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

func TestTheDashboardShowsNoRunsAnswerUnderAnothersName(t *testing.T) {
	t.Parallel()
	p, c := openBrowser(t), startCluster(t, 1)
	c.certify("run", 10, pb.Grade_clean)
	c.write(fixture.Inquest("run", 15, 2)...)
	c.awaitVerdict(0, "run")
	c.drain()
	fixture.Must(t, os.RemoveAll(c.job("run").Membership.Folder))
	c.certifyIn(fixture.NewJob(t, "run", filepath.Join(c.dir, "checkpoints", "again")), 30)

	p.do(chromedp.Navigate("http://" + c.addresses[0] + "#run=run"))
	p.shows("resume", "Step 30 is clean")
	p.shows("hosts", "h2\t✖ Named: h2w0", "h1\t✔ No complaint")

	p.do(chromedp.EmulateViewport(360, 700))
	p.eval(`location.hash = "view=machines"`)
	p.shows("fleet", "1 named")
	p.screenshot("phone")
	if fits := p.eval(`document.documentElement.scrollWidth <= 360 && document.querySelector(".event > :last-child").offsetWidth > 200`); fits != "true" {
		t.Error("a machine's history has no room on a phone")
	}
	p.do(chromedp.EmulateViewport(1280, 800))

	p.eval(`document.querySelector('#fleet a[href^="#run="]').click()`)
	p.shows("verdict", "Host h2 computed wrong numbers")
	p.shows("timeline", "h2w0")
	expect(t, "repair h2 --note swapped"+c.service, 0)
	p.shows("hosts", "h2\t✔ Repaired")

	kill(c.nodes[0])
	p.shows("ledger", "cannot reach its node")
	p.eval(`location.hash = "run=run"`)
	p.shows("empty", "no answer")
	if p.eval(`document.getElementById("verdict").checkVisibility()`) != "false" {
		t.Error("the other run's verdict is still shown")
	}

	c.start(0)
	p.shows("resume", "Step 30 is clean")
	p.shows("hosts", "not known")
}

func TestTheDashboardDrawsAProofOnTopAndKeepsTheFocus(t *testing.T) {
	t.Parallel()
	p, c := openBrowser(t), startCluster(t, 1)
	c.certify("run", 10, pb.Grade_screened)
	c.write(fixture.Reports("run", 10, pb.Grade_clean, fixture.Checkpoint(t, t.TempDir(), 10))...)
	p.do(chromedp.Navigate("http://" + c.addresses[0] + "#run=run"))
	p.shows("resume", "Step 10 is clean")
	if top := p.eval(`[...document.querySelectorAll(".mark title")].at(-1).textContent`); !strings.HasPrefix(top, "clean") {
		t.Errorf("the mark on top is of a %s", top)
	}
	p.eval(`document.querySelector("#resume button").focus()`)
	c.certify("run", 20, pb.Grade_clean)
	p.shows("resume", "Step 20 is clean")
	if p.eval(`document.activeElement.matches("#resume button")`) != "true" {
		t.Error("the button lost the focus")
	}
}

func TestTheCommandsOfAFoldersDashboardWorkAsCopied(t *testing.T) {
	t.Parallel()
	p, folder := openBrowser(t), filepath.Join(t.TempDir(), "Ana's run")
	job := fixture.NewJob(t, "run", folder)
	reports := fixture.Reports("run", 4, pb.Grade_screened, fixture.Checkpoint(t, folder, 4))
	for _, each := range job.Own(append(reports, fixture.Inquest("run", 5, 2)...)...) {
		fixture.Spool(t, filepath.Join(folder, "service", "spools", each.Sender.Host), each)
	}
	cmd := command("dashboard", folder)
	cmd.Env = append(cmd.Env, "DISPLAY=", "WAYLAND_DISPLAY=")
	output, err := cmd.StdoutPipe()
	fixture.Must(t, err)
	fixture.Must(t, cmd.Start())
	defer kill(cmd)
	line, err := bufio.NewReader(output).ReadString('\n')
	fixture.Must(t, err)
	p.do(chromedp.Navigate(strings.Fields(line)[4]))
	runCopied := func(section, want string) {
		t.Helper()
		copied := p.eval(`document.querySelector("#` + section + ` .command code").innerText`)
		if !strings.Contains(copied, filepath.Dir(folder)) { // It would go to whatever listens at the default address.
			t.Errorf("%s lacks the folder", copied)
			return
		}
		shell := exec.Command("sh", "-c", `replayaudit() { "$0" "$@"; }; `+copied, os.Args[0])
		shell.Env = cmd.Env
		if said, _ := shell.CombinedOutput(); !strings.Contains(string(said), want) {
			t.Errorf("%s said: %s", copied, said)
		}
	}
	p.shows("verdict", "Host h2")
	runCopied("verdict", "on host h2 computed")
	p.shows("resume", "replayaudit verify '"+strings.ReplaceAll(folder, "'", `'\''`)+"' --checkpoint")
	p.eval(`location.hash = "host=h2"`)
	p.shows("fleet", "replayaudit repair")
	runCopied("fleet", "h2")
	p.shows("fleet", "Repaired")

	// A dashboard that was started again has another secret.
	p.eval(`history.replaceState(null, "", "/former/")`)
	p.shows("stale", "open the whole address that 'replayaudit dashboard' printed")
}

func TestAnEarlierRepairHidesNoFreshComplaint(t *testing.T) {
	t.Parallel()
	p, c := openBrowser(t, chromedp.IgnoreCertErrors), startSecureCluster(t, 1)
	c.write(fixture.Inquest("first", 25, 2)...)
	c.awaitVerdict(0, "first")
	c.drain()
	expect(t, "repair h2 --note swapped"+c.as("operator-ana"), 0)
	// h2 has not called as a member of these runs, so its record over all runs leaves their cases out.
	c.write(untraced("second", 17, 2, 3)...)
	expect(t, "credentials --host x0,x1 "+c.secrets, 0)
	for _, host := range []string{"x0", "x1"} {
		_, err := c.submitAs(host, c.job("third"), framing(fixture.Chip("third", 2)))
		fixture.Must(t, err)
	}
	c.drain()

	p.do(chromedp.Navigate("https://" + c.addresses[0] + "/#run=first"))
	p.shows("sign-in", "token")
	token := expect(t, "token --credential="+filepath.Join(c.secrets, "reader-bo"), 0)
	p.eval("document.getElementById('token').value = '" + strings.TrimSpace(token) + "'")
	p.do(chromedp.Click(chromedp.CSS("#sign-in button")))
	p.shows("hosts", "h2\t✔ Repaired")
	p.eval(`location.hash = "run=second"`)
	p.shows("hosts", "h2\t⚠ Suspected: h2w0")
	p.eval(`location.hash = "run=third"`)
	p.shows("hosts", "h2\t✖ Named: h2w0")
}

func TestTheDashboardRecommendsNothingFromALedgerThatHasLostAHalt(t *testing.T) {
	t.Parallel()
	p, c := openBrowser(t), startCluster(t, 1)
	c.certify("run", 10, pb.Grade_clean)
	c.note("run", "attempts/1.marks-1", nil)
	p.do(chromedp.Navigate("http://" + c.addresses[0] + "/#run=run"))
	p.shows("resume", "No checkpoint is recommended", "lacks a halt", "*.marks-*")
	p.shows("verdict", "there is trouble", "Nothing is offered")
}
