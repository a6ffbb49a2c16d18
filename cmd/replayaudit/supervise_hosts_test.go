package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// notesItsHosts is a job that runs until it is stopped.
const notesItsHosts = `echo "on $REPLAYAUDIT_HOSTS." >>starts; ` + worker

// asking is a supervisor that gets its hosts from a shell command.
func (c *cluster) asking(ask, flags, script string) supervised {
	s := c.supervised(flags, script)
	s.Args = slices.Insert(s.Args, 3, "--hosts-from", ask)
	return s
}

func TestAJobThatAllowsItGoesOnWithFewerHosts(t *testing.T) {
	t.Parallel()
	for flags, want := range map[string]string{
		"--need 4 --need-at-least 3":                                     "on h0,h1,h3.",
		"--need 4 --need-at-least 1 --shrink-by 2 --removals-per-hour 1": "on h0,h1.",
		"--need 3 --need-at-least 2":                                     "on h0,h1,h3.",
	} {
		t.Run(flags, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1)
			s := c.supervised("--hosts h0,h1,h2,h3 "+flags, notesItsHosts)
			fixture.Must(t, s.Start())
			s.await("starts", "on h0,h1,h2")
			c.write(fixture.Inquest("run", 5, 2)...)
			s.await("starts", want)
		})
	}
}

func TestAJobShrinksThoughTheLastAskForHostsFails(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 1).asking("[ -e asked ] && exit 1; touch asked; echo h0 h1 h2", "--need 4 --need-at-least 3 --hosts-wait 5s", notesItsHosts)
	fixture.Must(t, s.Start())
	s.await("starts", "on h0,h1,h2")
}

func TestALeadingZeroDoesNotMakeANumberOctal(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 1).supervised("--hosts a,b,c,d,e,f,g,h,i,j,k --need 010", notesItsHosts)
	fixture.Must(t, s.Start())
	s.await("starts", "on a,b,c,d,e,f,g,h,i,j.")
}

func TestSizesThatNoJobCouldHaveAreRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	for _, flags := range []string{
		"--need-at-least 0", "--need-at-least -1", "--need-at-least 5", "--shrink-by 2", "--need-at-least 2 --shrink-by 0", "--need-at-least 3 --shrink-by 2",
	} {
		expect(t, "supervise run --hosts h0,h1,h2,h3 --need 4 "+flags+c.service+" -- true", exitUsage, "--need-at-least must be")
	}
	expect(t, "supervise run --hosts h0 --hosts-from true --need 1"+c.service+" -- true", exitUsage, "in place of --hosts")
}

func TestACommandIsAskedForHostsAtEachStartAndANamedOneIsNeverTaken(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	// After its first answer it fails, lists none, lists too few, and then has a new host in front.
	const ask = `echo "$1 $2" $(cat) >>asked; case $(wc -l <asked) in
		1) printf 'h0\nh1\nh2\n';; 2) exit 1;; 3) ;; 4) echo h0,h1,h2;; *) printf 'new\r\nh2\r\nh1\r\nh1\r\nh0\r\n';; esac`
	s := c.asking(ask, "--need 3", notesItsHosts)
	fixture.Must(t, s.Start())
	s.await("starts", "on h0,h1,h2.")
	c.write(fixture.Inquest("run", 5, 2)...)
	s.await("starts", "on h0,h1,h2.\non h0,h1,new.")
	if want := "job 3\n" + strings.Repeat("job 3 h2\n", 4); !strings.HasPrefix(s.read("asked"), want) {
		t.Errorf("it was asked:\n%s", s.read("asked"))
	}
}

func TestACommandThatGivesNoHostsIsRefusedClearly(t *testing.T) {
	t.Parallel()
	for _, each := range []struct{ ask, wait, said string }{
		{"echo down >&2; exit 1", "2s", `has failed (exit status 1): "down"`},
		{"true", "2s", "lists no host"},
		{"echo h0", "2s", "needs 2 hosts, and only 1"},
		{"sleep 600", "1s", "has not answered in 1s"},
		{"echo 'node[1-4]'", "1h", "scontrol show hostnames"},
		{"echo h0 slots=8", "1h", `"slots=8" is not a host's name`},
		{"echo HOSTNAMES; echo h0 h1", "1h", "no heading"},
		{"echo NAME; echo h0 h1", "1h", "no heading"},
		{"no-such-program-at-all", "1h", "not found"},
		{"yes h0", "1h", "prints over 16 MiB"},
	} {
		t.Run(each.ask, func(t *testing.T) {
			t.Parallel()
			s := startCluster(t, 1).asking(each.ask, "--need 2 --hosts-wait "+each.wait, "echo >starts")
			_ = s.Run()
			lines := strings.Split(strings.TrimSpace(s.read("supervise.log")), "\n")
			if s.ProcessState.ExitCode() != exitFinding || !strings.Contains(lines[len(lines)-1], each.said) || s.read("starts") != "" {
				t.Errorf("it ended with %v: %s", s.ProcessState, lines)
			}
		})
	}
}

func TestNewHostsAtEachStartKeepNoBrokenJobGoing(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 1).asking(`echo >>asked; n=$(wc -l <asked); echo a$n b$n`, "--need 2 --removals-per-hour 0", "false")
	if _ = s.Run(); !strings.Contains(s.read("supervise.log"), "failed 3 times") {
		t.Error(s.read("supervise.log"))
	}
}

func TestAVerifiersHostsAreAskedForAndAreNeitherBusyNorNamed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.write(fixture.Inquest("other", 5, 3)...)
	c.awaitVerdict(0, "other")
	c.save(2, pb.Grade_clean, func(*pb.Report) {})
	c.save(4, pb.Grade_screened, func(*pb.Report) {})
	s := c.asking(`if [ "$1 $2" = "verifier 2" ]; then echo h0 h3 v0 v1; else echo h0 h1; fi`, "--need 2 --verify", failingVerifier+"; "+worker)
	fixture.Must(t, s.Start())
	s.await("supervise.log", "step-4 on v0,v1.")
}

func TestAStretchThatTakesMoreHostsThanAreGivenIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	first := c.save(4, pb.Grade_screened, func(*pb.Report) {})
	last := c.save(8, pb.Grade_screened, func(*pb.Report) {})
	expect(t, "resume run --accept screened"+c.service, 0, "step 8")
	// It has two ranks on each host, and the run had six up to step 4.
	job := filepath.Join(c.dir, "job")
	fixture.Must(t, os.WriteFile(job, []byte(`echo "asked for $REPLAYAUDIT_VERIFY on $REPLAYAUDIT_HOSTS."
		echo 1 4 6 $((2 * $(echo $REPLAYAUDIT_HOSTS | tr , ' ' | wc -w))) >${REPLAYAUDIT_VERIFY%/*}/attempt-1-${REPLAYAUDIT_VERIFY##*/}-verified/stretch; exit 1`), 0o666))
	verify := "verify run --checkpoint " + last + c.service
	expect(t, verify+" --hosts a,b -- sh "+job, exitFinding, "takes 3 hosts, as the run had then, and there are 2")
	expect(t, verify+" --hosts a,b,c,d -- sh "+job, exitFinding, last+" on a,b,c,d.", first+" on a,b,c.")
}
