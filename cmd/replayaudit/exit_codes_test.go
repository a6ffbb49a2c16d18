package main

import (
	"os"
	"strings"
	"testing"

	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

func TestWhatWasNotUnderstoodIsNoSuccess(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	for words, text := range map[string]string{
		"ledger":                                        "takes a command",
		"ledger member":                                 "unknown command",
		"ledger back-up file":                           "unknown command",
		"check --host h1,h2" + c.service:                "one machine",
		"check h[1-2]" + c.service:                      "one machine",
		"machines h1,h2" + c.service:                    "one machine",
		"revoke --note=left" + c.service:                "whose",
		"help stauts":                                   "unknown",
		"help ledger back-up":                           "unknown",
		"completion":                                    "takes a command",
		"completion bsh":                                "unknown command",
		"credentials --host= " + t.TempDir():            "at least one name",
		"credentials --host=h0 --days=0 " + t.TempDir(): "--days",
		"token --for=0":                                 "--for",
		"serve --listen=127.0.0.1:0 --quota-gib=NaN --data=" + c.data(0): "--quota-gib",
	} {
		expect(t, words, exitUsage, text)
	}
	if unset := command("check", "", c.service[1:]); unset.Run() == nil {
		t.Error("an empty name passes the check")
	}
}

func TestAnAnswerThatCannotBeWrittenIsNoSuccess(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.certify("run", 10, pb.Grade_clean)
	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	fixture.Must(t, err)
	defer full.Close()
	var said strings.Builder
	resume := command("resume", "run", c.service[1:])
	resume.Stdout, resume.Stderr = full, &said
	if err := resume.Run(); resume.ProcessState.ExitCode() != exitUsage || !strings.Contains(said.String(), "no space") {
		t.Errorf("%v: %s", err, &said)
	}
}

func TestAJobsVariableDoesNotLowerTheGradeOfAPlainResume(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.certify("run", 10, pb.Grade_screened)
	plain := command("resume", "run", c.service[1:])
	plain.Env = append(plain.Env, "REPLAYAUDIT_ACCEPT_DOUBTFUL=1")
	if path, _ := plain.Output(); plain.ProcessState.ExitCode() != exitFinding {
		t.Errorf("it gives %q", path)
	}
	expect(t, "resume run --accept-doubtful"+c.service, 0)
}
