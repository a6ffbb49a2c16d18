package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

func TestStatusAndTheDashboardFollowAnIncidentToItsEnd(t *testing.T) {
	t.Parallel()
	p, r := openBrowser(t), startLoggedRun(t, "hold-20", "erred-15").name(2)
	bothSay := func(texts ...string) {
		t.Helper()
		p.shows("recovery", texts...)
		expect(t, "status run"+r.service, exitFinding, texts...)
	}
	p.do(chromedp.Navigate("http://" + r.addresses[0] + "#run=run"))
	bothSay("A fault at step 51", "may have erred before", "Earlier steps are in doubt", "Until someone acts")
	background(t, strings.Fields(r.lookBack("s0,s1"))...)
	r.save(2, 60, &pb.Point{Attempt: 1, Step: 50})
	bothSay("Looking back", "The job is training, at step 60", "About ", "29 of 50 steps are replayed")
	p.screenshot("looking-back")
	fixture.Must(t, os.Remove(filepath.Join(r.steering, "hold-20")))
	bothSay("An earlier one was", "The job must go back", "before step 15")
	r.save(3, 70, &pb.Point{Attempt: 1, Step: 10})
	bothSay("is undone", "No doubt is left")
	expect(t, "repair h2 --note replaced"+r.service, 0)
	p.shows("verdict", "✔")
}

func TestStatusExitsWithZeroOnlyOnceTheJobHasGoneBackAndTheHostIsRepaired(t *testing.T) {
	t.Parallel()
	for name, accuse := range map[string]func(loggedRun){
		"named":        func(r loggedRun) { r.name(2) },
		"lone suspect": func(r loggedRun) { r.write(untraced("run", 51, 2)...); r.drain() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startLoggedRun(t, "erred-25")
			accuse(r)
			expect(t, r.lookBack("s1,s2"), exitErred)
			expect(t, "repair h2 --note replaced"+r.service, 0)
			r.save(2, 60, &pb.Point{Attempt: 1, Step: 50})
			expect(t, "status run"+r.service, exitFinding, "must go back")
			r.save(3, 30, &pb.Point{Attempt: 1, Step: 20})
			expect(t, "status run"+r.service, 0, "No doubt is left")
			for _, words := range []string{"status run", "resume run --accept screened", "checkpoints run"} {
				if said := expect(t, words+r.service, 0, "left behind 4 checkpoints"); strings.Contains(said, "must go back") {
					t.Error(said)
				}
			}
		})
	}
}

func TestARepairAnswersAnEarlierCaseOnlyIfItsChipWasAmongTheSuspects(t *testing.T) {
	t.Parallel()
	for name, accuse := range map[string][]*pb.Evidence{"named": fixture.Inquest("run", 20, 2), "lone suspect": untraced("run", 20, 2)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1)
			c.certify("run", 10, pb.Grade_clean)
			c.enrol("run")
			c.write(append(untraced("run", 15, 1, 2, 3), accuse...)...)
			c.drain()
			c.certifyAt(2, 30, pb.Grade_clean, &pb.Point{Attempt: 1, Step: 10})
			expect(t, "status run"+c.service, exitFinding, "! unresolved at step 15")
			expect(t, "repair h2 --note replaced"+c.service, 0)
			expect(t, "status run"+c.service, 0, "unresolved at step 15", "likely cause is host h2")

			later := untraced("run", 35, 1, 2, 3)
			later[0].GetCaseFile().Work.Attempt = 2
			c.write(append(later, untraced("run", 16, 1, 3)...)...)
			c.drain()
			expect(t, "status run"+c.service, exitFinding, "! unresolved at step 35", "! unresolved at step 16", "likely cause is host h2")
		})
	}
}

func TestStatusSaysWhetherASpareCanReplayTheRunningJob(t *testing.T) {
	t.Parallel()
	for _, each := range []struct {
		steering, flags, says string
		code                  int
	}{
		{"nothing", "", "recoverable: a spare has replayed step 60 of attempt 2", 0},
		{"gap-60", "", "recoverable only by repeating its steps", 0},
		{"gap-60", "--redo-at-most 59", "NOT RECOVERABLE", exitFinding},
	} {
		t.Run(each.steering+each.flags, func(t *testing.T) {
			t.Parallel()
			r := startLoggedRun(t, each.steering)
			supervisor := background(t, strings.Fields(r.superviseWith("s0", each.flags))...)
			r.awaitStatus("not yet known to be recoverable")
			r.awaitStarts("step-50 on h0,h1,h2,h3;")
			fixture.Log(t, r.job("run").Membership.Folder, 2, 8, fixture.Chip("run", 0), fixture.Chip("run", 1))
			r.save(2, 60, &pb.Point{Attempt: 1, Step: 50})
			r.awaitStatus(each.says)
			if said := expect(t, "status run"+r.service, each.code); strings.Contains(said, "the log has a gap") != (each.steering != "nothing") {
				t.Error(said)
			}
			r.finish(supervisor, 0, r.starts())
			if said := expect(t, "status run"+r.service, 0); strings.Contains(strings.ToLower(said), "recoverable") {
				t.Errorf("with no supervisor: %s", said)
			}
		})
	}
}

func TestANewSupervisorWaitsForTheReplayersOfOneThatWasKilled(t *testing.T) {
	t.Parallel()
	r := startLoggedRun(t).name(2)
	script := `if [ "$REPLAYAUDIT_LOOK_BACK" ]; then trap "" TERM; echo $$ >>"$0/replayers"; else
		for pid in $(cat "$0/killed"); do kill -0 $pid && touch "$0/overlap"; done; echo started >>"$0/starts"; fi
		while [ -e "$0" ]; do sleep 0.1; done`
	supervise, _, _ := strings.Cut(r.supervise("s0,s1"), " -- ")
	words := append(strings.Fields(supervise), "--", "sh", "-c", "exec >/dev/null 2>&1; "+script, r.steering)
	first := background(t, words...)
	r.awaitStarts("started\n")
	fixture.Eventually(t, "a replayer runs", func() bool {
		text, _ := os.ReadFile(filepath.Join(r.steering, "replayers"))
		_, err := fmt.Sscanf(string(text), "%d\n", new(int))
		return err == nil
	})
	fixture.Must(t, os.Rename(filepath.Join(r.steering, "replayers"), filepath.Join(r.steering, "killed")))
	kill(first)
	background(t, words...)
	r.awaitStarts("started\nstarted\n")
	if _, err := os.Stat(filepath.Join(r.steering, "overlap")); err == nil {
		t.Error("the job began beside a replayer of the supervisor that was killed")
	}
}

func TestALookBackUnmarksOnlyTheExportsThatItClears(t *testing.T) {
	t.Parallel()
	r := startLoggedRun(t, "erred-25").name(2)
	listing := filepath.Join(r.job("run").Membership.Folder, "exports", "in-doubt")
	fixture.Must(t, os.MkdirAll(listing, 0o777))
	stays := map[string]bool{"20.IN-DOUBT.txt": false, "30.IN-DOUBT.txt": true, "20.safetensors": true}
	for name := range stays {
		mark := filepath.Join(r.dir, name)
		entry := fmt.Appendf(nil, `{"mark": %q, "lineage": {"attempt": 1, "step": %s, "grade": "screened"}}`, mark, name[:2])
		fixture.Must(t, errors.Join(os.WriteFile(mark, nil, 0o666), os.WriteFile(filepath.Join(listing, name), entry, 0o666)))
	}
	expect(t, r.lookBack("s0,s1"), exitErred)
	for name, want := range stays {
		if _, err := os.Stat(filepath.Join(r.dir, name)); (err == nil) != want {
			t.Error(name, err)
		}
	}
}

func TestTheMarksOfExportsFollowTheirDoubtAndTheirNames(t *testing.T) {
	t.Parallel()
	r := startLoggedRun(t, "erred-25")
	folder, out := r.job("run").Membership.Folder, t.TempDir()
	listing := filepath.Join(folder, "exports", "in-doubt")
	fixture.Must(t, os.MkdirAll(listing, 0o777))
	for mark, step := range map[string]int{"a.IN-DOUBT.txt": 20, "b/IN-DOUBT.txt": 20, "c.IN-DOUBT.txt": 30} {
		file := filepath.Join(out, strings.NewReplacer(".IN-DOUBT.txt", "", "IN-DOUBT.txt", "w").Replace(mark))
		written := time.Unix(int64(mark[0]), 0)
		entry := fmt.Appendf(nil, `{"mark": %q, "lineage": {"attempt": 1, "step": %d, "grade": "screened"}, "file": "w", "size": 1, "written_ns": %d}`,
			filepath.Join(out, mark), step, written.UnixNano())
		fixture.Must(t, errors.Join(os.MkdirAll(filepath.Dir(file), 0o777), os.WriteFile(file, []byte("w"), 0o666),
			os.Chtimes(file, written, written), os.WriteFile(filepath.Join(listing, mark[:1]), entry, 0o666)))
	}
	expectMarks := func(want ...string) {
		t.Helper()
		beside, _ := fs.Glob(os.DirFS(out), "*IN-DOUBT.txt")
		within, _ := fs.Glob(os.DirFS(out), "*/IN-DOUBT.txt")
		if got := append(beside, within...); !slices.Equal(got, want) {
			t.Fatalf("the marks are %q, and should be %q", got, want)
		}
	}
	expect(t, "exports run"+r.service, 0)
	expectMarks()
	r.name(2)
	expect(t, "exports run"+r.service, exitFinding, "in doubt")
	expectMarks("a.IN-DOUBT.txt", "c.IN-DOUBT.txt", "b/IN-DOUBT.txt")
	for _, name := range []string{"a", "b", "c"} {
		fixture.Must(t, os.Rename(filepath.Join(out, name), filepath.Join(out, name+"2")))
	}
	expect(t, r.lookBack("s0,s1"), exitErred)
	expectMarks("c2.IN-DOUBT.txt")
}

func TestACheckpointListsTheClearancesThatAnswerItsFoldersNotes(t *testing.T) {
	t.Parallel()
	r := startLoggedRun(t, "gap-25").name(2)
	expect(t, r.lookBack("s0,s1"), exitFinding)
	listed, err := client.Node(r.addresses[0]).Checkpoints(t.Context(), &api.CheckpointsRequest{Run: r.job("run").Run})
	fixture.Must(t, err)
	notes, _ := os.ReadDir(filepath.Join(r.job("run").Membership.Folder, "doubtful"))
	for _, c := range listed.Checkpoints {
		answers := len(c.Cleared) == 1 && c.Cleared[0].Attempt == 1 && strings.HasSuffix(notes[0].Name(), "-of-"+c.Cleared[0].Chip)
		if answers != (c.Step < 25) {
			t.Error(c.Step, c.Cleared)
		}
	}
}

func TestNoStepIsClearedFromAnotherRunsLogInTheSamePlace(t *testing.T) {
	t.Parallel()
	r := startLoggedRun(t).name(2)
	folder, old := r.job("run").Membership.Folder, r.job("run").Run
	fixture.Must(t, os.Rename(folder, folder+".old"))
	fixture.NewJob(t, "run", folder)
	fixture.Log(t, folder, 1, 8, fixture.Chip("run", 0), fixture.Chip("run", 1), fixture.Chip("run", 2))
	for code, words := range map[int]string{exitFinding: r.lookBack("s0"), exitUsage: r.testHost("s0", "s0")} {
		expect(t, strings.Replace(words, " run", " "+old, 1), code, "does not hold the run")
	}
	if said := expect(t, "status "+old+r.service, exitFinding, "DOUBTFUL"); strings.Contains(said, "matched") {
		t.Error(said)
	}
}

func TestAJobThatTrainedOnAfterANamingReturnsToWhatReplaysClear(t *testing.T) {
	t.Parallel()
	r := startLoggedRun(t).name(2)
	reports := fixture.Reports("run", 60, pb.Grade_screened, fixture.Checkpoint(t, r.job("run").Membership.Folder, 60))
	for _, e := range reports {
		report := e.GetReport()
		report.Named, report.Lineage.Attempt, report.Lineage.Ancestors = []*pb.Chip{fixture.Chip("run", 2)}, 2, []*pb.Point{{Attempt: 1, Step: 50}}
	}
	r.write(reports...)
	r.drain()
	fixture.Log(t, r.job("run").Membership.Folder, 2, 8, fixture.Chip("run", 0), fixture.Chip("run", 1), fixture.Chip("run", 2))
	background(t, strings.Fields(r.supervise("s0"))...)
	r.awaitStarts("step-50;")
}

func TestNoSecondJobStartsThoughAKeeperIsKilledWithItsSupervisor(t *testing.T) {
	t.Parallel()
	c, dir := startCluster(t, 1), t.TempDir()
	script := `exec >/dev/null 2>&1; trap 'touch "$0/told"' TERM; echo $PPID >"$0/keeper"; while [ -e "$0" ]; do sleep 0.1; done`
	supervisor, keeper := background(t, "supervise", "run", "--hosts=h0", "--need=1", c.service[1:], "--", "sh", "-c", script, dir), 0
	fixture.Eventually(t, "the job runs", func() bool {
		text, _ := os.ReadFile(filepath.Join(dir, "keeper"))
		_, err := fmt.Sscanf(string(text), "%d\n", &keeper)
		return err == nil
	})
	fixture.Must(t, syscall.Kill(keeper, syscall.SIGKILL))
	kill(supervisor)
	fixture.Eventually(t, "the job is told to end", func() bool {
		_, err := os.Stat(filepath.Join(dir, "told"))
		return err == nil
	})
	expect(t, "supervise run --hosts=h0 --need=1 --grace=0s"+c.service+" -- true", exitFinding, "its job still has process")
}

// A job marks its export also if the service gives no answer.
func TestASupervisorThatSucceedsUnmarksASoundExportWithoutALookBack(t *testing.T) {
	t.Parallel()
	r := startLoggedRun(t, "end")
	listing, mark := filepath.Join(r.job("run").Membership.Folder, "exports", "in-doubt"), filepath.Join(r.dir, "IN-DOUBT.txt")
	entry := fmt.Appendf(nil, `{"mark": %q, "lineage": {"attempt": 1, "step": 50, "grade": "screened"}}`, mark)
	fixture.Must(t, errors.Join(os.MkdirAll(listing, 0o777), os.WriteFile(mark, nil, 0o666), os.WriteFile(filepath.Join(listing, "it"), entry, 0o666)))
	expect(t, r.supervise("s0"), 0)
	if _, err := os.Stat(mark); err == nil {
		t.Error("the mark stays")
	}
}

func TestExportsTakesARunsFolderByARelativePath(t *testing.T) {
	t.Parallel()
	r := startLoggedRun(t, "erred-25")
	here, err := os.Getwd()
	fixture.Must(t, err)
	relative, err := filepath.Rel(here, r.job("run").Membership.Folder)
	fixture.Must(t, err)
	expect(t, "exports "+relative+r.service, 0, "No export is known")
}
