package main

import (
	"os"
	"strings"
	"testing"

	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

func TestThisHostIsWhatItsWorkersCallIt(t *testing.T) {
	t.Parallel()
	secure, plain := startSecureCluster(t, 1), startCluster(t, 1)
	plain.certify("run", 10, pb.Grade_clean)
	plain.write(fixture.Inquest("run", 25, 2)...)
	plain.awaitVerdict(0, "run")
	machine, err := os.Hostname()
	fixture.Must(t, err)

	doctor := "doctor --spool " + t.TempDir() + secure.as("host-h0")
	for _, each := range []struct {
		host, line, says string
		code             int
	}{
		{"h2", "check" + plain.service, "h2 is named", exitFinding},
		{"h2", "check h1" + plain.service, "against h1", 0},
		{"h{rank}", "check" + plain.service, "against " + machine, 0},
		{"h0", doctor, "host-h0, good until", 0},
		{"h1", doctor, `call this host "h1"`, exitFinding},
		{"h1", doctor + " --host h0", "host-h0, good until", 0},
	} {
		cmd := command(strings.Fields(each.line)...)
		cmd.Env = append(cmd.Env, "REPLAYAUDIT_HOST="+each.host)
		output, _ := cmd.CombinedOutput()
		if code := cmd.ProcessState.ExitCode(); code != each.code || !strings.Contains(string(output), each.says) {
			t.Errorf("as %s, %s exited with %d:\n%s", each.host, each.line, code, output)
		}
	}
}
