package main

import (
	"regexp"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/replayaudit/replayaudit/internal/pb"
)

func TestTheDashboardAdvisesAsStatusDoesInEveryStateOfADoubt(t *testing.T) {
	t.Parallel()
	p, r := openBrowser(t), startLoggedRun(t, "erred-25").name(2)
	lacks := func(id, text string) {
		t.Helper()
		if shown := p.eval(`document.getElementById("` + id + `").innerText`); strings.Contains(shown, text) {
			t.Errorf("#%s shows %s", id, shown)
		}
	}
	adviseAlike := func(text string) {
		t.Helper()
		advice := regexp.MustCompile(`DOUBTFUL: .*\n((?:    .*\n)+)`).FindStringSubmatch(expect(t, "status run"+r.service, exitFinding, text))
		p.shows("resume", strings.FieldsFunc(strings.NewReplacer("    ", "", ": ", "\n").Replace(advice[1]), func(c rune) bool { return c == '\n' })...)
	}
	p.do(chromedp.Navigate("http://" + r.addresses[0] + "#run=run"))
	adviseAlike("The quickest way")
	expect(t, r.lookBack("s1,s2"), exitErred)
	adviseAlike("The job must go back to before step 25")
	lacks("resume", "accept-doubtful")
	p.shows("timeline", "▽\n")

	p.eval(`location.hash = "host=h2w0"`)
	p.shows("fleet", "It is named", "See its host, h2")
	p.eval(`location.hash = "host=H2"`)
	p.shows("fleet", "replayaudit repair h2 ")

	r.save(2, 30, &pb.Point{Attempt: 1, Step: 20})
	expect(t, "repair h2 --note replaced"+r.service, 0)
	p.eval(`location.hash = "run=run"`)
	p.shows("recovery", "was named, and has been repaired", "No doubt is left")
	p.eval(`document.querySelector('#cases a[href^="#verdict="]').click()`)
	p.shows("fleet", "since repaired")
	lacks("fleet", "must go back")
}
