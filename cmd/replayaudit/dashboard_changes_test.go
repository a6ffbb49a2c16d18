package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// holdCalls delays the page's calls whose address and body match a pattern, until releaseCalls.
func (p page) holdCalls(pattern string) {
	p.eval(`(() => {
		const send = fetch, released = new Promise((resolve) => (window.release = resolve));
		window.held = 0;
		window.fetch = async (url, { signal, ...options }) => {
			if (/` + pattern + `/.test(url + options.body)) { held++; await released; }
			return send(url, options);
		};
	})()`)
}

func (p page) awaitHeldCall() {
	p.t.Helper()
	fixture.Eventually(p.t, "a call is held", func() bool { return p.eval("held > 0") == "true" })
}

func (p page) releaseCalls() { p.eval("release()") }

func (p page) text(id string) string {
	return p.eval(`document.getElementById("` + id + `").textContent`)
}

func TestTheDashboardCountsTheHostsThatARestartedNodeDoesNotKnow(t *testing.T) {
	t.Parallel()
	p, c := openBrowser(t), startCluster(t, 1)
	c.certify("run", 10, pb.Grade_clean)
	c.write(fixture.Inquest("run", 15, 2)...)
	c.awaitVerdict(0, "run")
	c.drain()
	kill(c.nodes[0])
	c.start(0)
	c.leader(0)

	p.do(chromedp.Navigate("http://" + c.addresses[0]))
	p.shows("figures", "4 chips on 4 hosts")
	p.shows("hosts", "h2\t✖ Named", "h0\t✔ No complaint", "h1\t✔ No complaint", "3 of 3 known hosts", "1 host not known")
	p.do(chromedp.SendKeys(chromedp.CSS("#search"), "h3"))
	p.shows("hosts", `0 of 0 known hosts matching "h3"`, "1 host not known")
}

func TestTheDashboardNeverShowsARunWithAnothersHosts(t *testing.T) {
	t.Parallel()
	p, c := openBrowser(t), startCluster(t, 1)
	c.certify("first", 10, pb.Grade_clean)
	c.certify("second", 20, pb.Grade_clean)
	p.do(chromedp.Navigate("http://" + c.addresses[0] + "#run=first"))
	p.shows("hosts", "step 10")

	p.holdCalls(`Hosts.*second`)
	p.eval(`location.hash = "run=second"`)
	p.awaitHeldCall()
	p.eval(`location.hash = "view=machines"`)
	p.releaseCalls()
	p.shows("fleet", "No machine is named")
	p.eval("history.back()")
	p.shows("resume", "Step 20 is clean")
	if hosts := p.text("hosts"); !strings.Contains(hosts, "step 20") {
		t.Errorf("beside the second run's checkpoint, the hosts are %q", hosts)
	}
}

func TestALiveDashboardAdvisesNoOverride(t *testing.T) {
	t.Parallel()
	p, c := openBrowser(t), startCluster(t, 3)
	c.certify("run", 10, pb.Grade_clean)
	for _, node := range c.nodes {
		kill(node)
	}
	c.start(0)
	fixture.Eventually(t, "n0 serves the page", func() bool { return chromedp.Do(p.ctx, chromedp.Navigate("http://"+c.addresses[0])) == nil })
	fixture.Eventually(t, "n0 advises an override", func() bool {
		return strings.Contains(p.eval(`document.querySelector("#ledger p.warn")?.innerText`), "override")
	})

	p.holdCalls(`ask_nodes`)
	c.start(1)
	c.start(2)
	p.shows("ledger", "A majority answers")
	if ledger := p.text("ledger"); strings.Contains(ledger, "A majority answers") && strings.Contains(ledger, "⚠") {
		t.Errorf("the page still says %q", ledger)
	}
}

func TestTheDashboardStaysWithARunWhoseNamePassesToAnother(t *testing.T) {
	t.Parallel()
	p, c := openBrowser(t), startCluster(t, 1)
	c.certify("run", 10, pb.Grade_clean)
	p.do(chromedp.Navigate("http://" + c.addresses[0] + "#run=run"))
	p.shows("resume", "Step 10 is clean")

	fixture.Must(t, os.RemoveAll(c.job("run").Membership.Folder))
	c.certifyIn(fixture.NewJob(t, "run", filepath.Join(c.dir, "checkpoints", "again")), 30)
	p.shows("namesakes", "Another run is called run too")
	p.shows("figures", "Step 10")
	p.eval(`document.querySelector("#namesakes a").click()`)
	p.shows("resume", "Step 30 is clean")
}

func TestACheckpointWhoseFolderIsGoneIsShownWithTheCaveatOfResume(t *testing.T) {
	t.Parallel()
	p, c := openBrowser(t), startCluster(t, 1)
	c.certify("run", 10, pb.Grade_clean)
	p.do(chromedp.Navigate("http://" + c.addresses[0]))
	p.shows("resume", "✔ Step 10 is clean")

	fixture.Must(t, os.RemoveAll(c.job("run").Membership.Folder))
	p.shows("resume", "⚠ Step 10 is clean, if its files are still there", "folder is missing", "the files were not checked here")
	expect(t, "resume run"+c.service, 1, "folder is missing")
	expect(t, "status run"+c.service, 0, "has not checked these files")
}

func TestAHostThatAnotherRunNamedComesFirstAndIsFoundByItsChip(t *testing.T) {
	t.Parallel()
	p, c := openBrowser(t), startCluster(t, 1)
	c.certify("run", 10, pb.Grade_clean)
	c.write(fixture.Inquest("other", 15, 2)...)
	c.awaitVerdict(0, "other")

	p.do(chromedp.Navigate("http://" + c.addresses[0] + "#run=run"))
	p.shows("hosts", "Last report\nh2\t✖ Named: h2w0")
	p.do(chromedp.SendKeys(chromedp.CSS("#search"), "h2w0"))
	p.shows("hosts", "h2\t✖ Named: h2w0", `matching "h2w0"`)
}
