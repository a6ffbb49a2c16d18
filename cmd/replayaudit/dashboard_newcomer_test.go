package main

import (
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

func TestOnAPhoneTheTimelineOpensAtTheResumePoint(t *testing.T) {
	t.Parallel()
	p, c := openBrowser(t), startCluster(t, 1)
	c.certify("run", 10, pb.Grade_clean)
	c.certify("run", 100, pb.Grade_clean)
	p.do(chromedp.EmulateViewport(380, 700), chromedp.Navigate("http://"+c.addresses[0]))
	p.shows("resume", "Step 100 is clean")
	if x := p.eval(`(x => x > 0 && x < innerWidth || x)(document.querySelector(".ring").getBoundingClientRect().x)`); x != "true" {
		t.Errorf("the resume point is at %s", x)
	}
}

func TestTheDashboardFindsARepairedHostInAnyCaseAndDimsStaleMachines(t *testing.T) {
	t.Parallel()
	p, c := openBrowser(t), startCluster(t, 1)
	c.certify("run", 10, pb.Grade_clean)
	c.write(fixture.Inquest("run", 15, 2)...)
	c.awaitVerdict(0, "run")
	for _, step := range []uint32{20, 30, 40} { // h2 reports no more.
		reports := fixture.Reports("run", step, pb.Grade_clean, fixture.Checkpoint(t, c.job("run").Membership.Folder, step))
		reports[2].Sender = fixture.Chip("run", 3)
		c.write(reports...)
		c.drain()
	}
	p.do(chromedp.Navigate("http://" + c.addresses[0] + "#view=machines"))
	p.shows("others", "1 run in trouble")

	expect(t, "repair h2 --note swapped"+c.service, 0)
	p.eval(`location.hash = "run=run"`)
	p.shows("hosts", "h2\t✔ Repaired, and not reporting")
	p.do(chromedp.SendKeys(chromedp.CSS("#search"), "H2"))
	p.shows("hosts", "h2\t✔ Repaired", `1 of 1 host matching "H2"`)

	p.eval(`location.hash = "view=machines"`)
	p.shows("fleet", "1 repaired")
	kill(c.nodes[0])
	p.shows("stale", "Stale")
	if opacity := p.eval(`getComputedStyle(document.getElementById("fleet")).opacity`); opacity == "1" {
		t.Error("the machines are not dimmed")
	}
}
