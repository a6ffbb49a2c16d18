package main

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

var screenshots = flag.String("screenshots", "", "a folder in which the dashboard's tests leave pictures")

func installed(t *testing.T, name string) string {
	path, err := exec.LookPath(name)
	if err != nil {
		t.Skipf("%s is not installed", name)
	}
	return path
}

// startDemo plays a shorter demo and leaves its service up. awaitLine returns the rest of the
// next line that holds the text.
func startDemo(t *testing.T) (addresses []string, awaitLine func(text string) string, stop func()) {
	demo, err := os.ReadFile(inRepository(t, "scenarios/demo.toml"))
	fixture.Must(t, err)
	scenario := filepath.Join(t.TempDir(), "demo.toml")
	fixture.Must(t, os.WriteFile(scenario, []byte(strings.NewReplacer("1500", "200", "730", "73").Replace(string(demo))), 0o666))
	cmd := command("drill", scenario, "--stay", "--out", t.TempDir())
	cmd.Env, cmd.Stderr = append(cmd.Env, withPython(t)), os.Stderr
	output, err := cmd.StdoutPipe()
	fixture.Must(t, err)
	fixture.Must(t, cmd.Start())
	stop = func() { _ = cmd.Process.Signal(syscall.SIGINT); _, _ = io.Copy(io.Discard, output); _ = cmd.Wait() }
	t.Cleanup(stop)
	lines := bufio.NewScanner(output)
	awaitLine = func(text string) string {
		for lines.Scan() {
			t.Log(lines.Text())
			if _, rest, found := strings.Cut(lines.Text(), text); found {
				return rest
			} else if strings.Contains(lines.Text(), "Ctrl-C") {
				break
			}
		}
		t.Fatalf("the drill never said %q", text)
		return ""
	}
	awaitLine("The model is the stand-in")
	return strings.Split(awaitLine("the service is up on "), ","), awaitLine, stop
}

type page struct {
	t   *testing.T
	ctx context.Context
}

func openBrowser(t *testing.T, more ...chromedp.ExecAllocatorOption) page {
	options := append(slices.Clone(chromedp.DefaultExecAllocatorOptions[:]), chromedp.NoSandbox,
		chromedp.ExecPath(installed(t, "chromium")))
	browser, closeBrowser := chromedp.NewExecAllocator(context.Background(), append(options, more...)...)
	tab, closeTab := chromedp.NewContext(browser)
	ctx, cancel := context.WithTimeout(tab, 5*time.Minute)
	t.Cleanup(func() { cancel(); closeTab(); closeBrowser() })
	p := page{t, ctx}
	p.do(chromedp.EmulateViewport(1280, 800))
	return p
}

func (p page) do(steps ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	fixture.Must(p.t, chromedp.Do(p.ctx, steps...))
}

func (p page) eval(expression string) string {
	p.t.Helper()
	value, err := chromedp.Run(p.ctx, chromedp.Evaluate[string]("String("+expression+")"))
	fixture.Must(p.t, err)
	return value
}

// shows waits until a visible part of the page holds all the texts.
func (p page) shows(id string, texts ...string) {
	p.t.Helper()
	var shown string
	defer func() { p.t.Logf("#%s: %.600q", id, shown) }()
	fixture.Eventually(p.t, fmt.Sprintf("#%s shows %q", id, texts), func() bool {
		time.Sleep(50 * time.Millisecond)
		shown = p.eval(fmt.Sprintf("(e => e?.checkVisibility() ? e.innerText : '')(document.getElementById(%q))", id))
		return !slices.ContainsFunc(texts, func(text string) bool { return !strings.Contains(shown, text) })
	})
}

func (p page) screenshot(name string) {
	if *screenshots != "" {
		picture, err := chromedp.Run(p.ctx, chromedp.FullScreenshot(100))
		fixture.Must(p.t, err)
		fixture.Must(p.t, os.WriteFile(filepath.Join(*screenshots, name+".png"), picture, 0o666))
	}
}

// The drill kills the ledger's leader, which may be the node that served the page.
func TestTheDashboardFollowsADrill(t *testing.T) {
	t.Parallel()
	p := openBrowser(t)
	_, awaitLine, stop := startDemo(t)
	address := awaitLine("the dashboard is at ")
	p.do(chromedp.Navigate(address))
	awaitLine("The dashboard stays up")
	p.shows("verdict", "Host h2 computed wrong numbers", "h2w1", "step 73 ")
	p.shows("resume", "Step 200 is clean", "replayaudit resume larchmont")
	p.shows("figures", "8 chips on 4 hosts", "Every step, exactly")
	p.shows("timeline", "Attempt 2", "h2w1", "resume here")
	p.shows("ledger", "A majority answers", "3 nodes")
	p.shows("hosts", "Last report\nh2\t✖ Named: h2w1", "h4")
	p.shows("live", "Live")
	p.screenshot("dashboard")
	if claims := strings.Split(p.eval(`[...document.querySelectorAll(".claims code")].map(e => e.innerText)`), ","); len(claims) != 3 ||
		claims[0] == claims[1] || claims[1] != claims[2] {
		t.Errorf("want a claim beside two replays that agree against it, got %q", claims)
	}
	if elsewhere := p.eval(fmt.Sprintf(`performance.getEntriesByType("resource").map(e => e.name).filter(u => !u.startsWith(%q))`, address)); elsewhere != "" {
		t.Errorf("the page fetched %s", elsewhere)
	}
	p.do(chromedp.Click(chromedp.CSS("#resume button")))
	p.shows("resume", "Copied")
	p.do(chromedp.SendKeys(chromedp.CSS("#search"), "h4"))
	p.shows("hosts", `1 of 1 host matching "h4"`)

	stop()
	p.shows("stale", "does not answer")
	p.shows("verdict", "Host h2")
}

func TestTheDashboardShowsTrouble(t *testing.T) {
	t.Parallel()
	p, c := openBrowser(t), startCluster(t, 3)
	p.do(chromedp.Navigate("http://" + c.addresses[0]))
	p.shows("empty", "No run")
	c.certify("run", 10, pb.Grade_screened)
	p.shows("verdict", "Nobody is named")
	p.shows("resume", "Step 10 is only screened", "--accept screened")

	fixture.Rot(t, c.certify("run", 20, pb.Grade_screened))
	inquest := fixture.Inquest("run", 25, 2)
	inquest[0].Sender.Name = "<i>w0</i>"
	tainted := fixture.Reports("run", 30, pb.Grade_tainted, fixture.Checkpoint(t, c.dir, 30))
	tainted[0].GetReport().Lineage.FirstBad = &pb.Point{Attempt: 1, Step: 25}
	c.write(append(inquest, tainted...)...)
	p.shows("verdict", "Chip <i>w0</i>", "tainted from step 25")
	p.shows("resume", "No checkpoint is recommended", "from step 10", "step 20 of attempt 1 cannot be used")
	p.shows("timeline", "first bad step")

	kill(c.nodes[1])
	kill(c.nodes[2])
	p.shows("stale", "Stale")
	p.shows("ledger", "Not healthy as n0 sees it")
	p.screenshot("trouble")
}

func TestTheDashboardShowsSilenceAndDisputes(t *testing.T) {
	t.Parallel()
	p, c := openBrowser(t), startCluster(t, 1, "--silent-after=2s")
	p.do(chromedp.Navigate("http://" + c.addresses[0]))
	c.certify("run", 10, pb.Grade_clean)
	c.certify("run", 20, pb.Grade_clean)
	p.shows("verdict", "Silent since step 20", "replayaudit end run")
	p.shows("hosts", "h0\t○ Silent", "Its reports have stopped")

	c.write(untraced("run", 15, 1)...)
	p.shows("verdict", "1 certificate disputed")
	p.shows("resume", "Step 10 is clean", "step 20 of attempt 1 is disputed")
	p.shows("cases", "Host h1 is not named", "does not prove whose fault")
	p.screenshot("silence")
}
