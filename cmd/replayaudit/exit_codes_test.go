package main

import (
	"testing"

	"github.com/replayaudit/replayaudit/internal/pb"
)

func TestWhatWasNotUnderstoodIsNoSuccess(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	for words, text := range map[string]string{
		"ledger":                         "takes a command",
		"ledger member":                  "unknown command",
		"ledger back-up file":            "unknown command",
		"check --host h1,h2" + c.service: "one machine",
		"check h[1-2]" + c.service:       "one machine",
		"serve --listen=127.0.0.1:0 --quota-gib=NaN --data=" + c.data(0): "--quota-gib",
	} {
		expect(t, words, exitUsage, text)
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
