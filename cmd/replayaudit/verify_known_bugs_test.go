package main

import (
	"bufio"
	"cmp"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

func TestKnownBugAVerifierGetsTheSaveThatReplacedItsTarget(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	target, saved := c.save(4, pb.Grade_screened, func(*pb.Report) {}), filepath.Join(c.dir, "saved")
	expect(t, "resume run --accept screened"+c.service, 0, "step 4")
	fixture.Must(t, syscall.Mkfifo(saved, 0o600))
	script := `echo started; read line <"$0"; cat "$REPLAYAUDIT_VERIFY/manifest.json"`
	verify := command("verify", "run", c.service[1:], "--wait=0s", "--", "sh", "-c", script, saved)
	output, err := verify.StderrPipe()
	fixture.Must(t, cmp.Or(err, verify.Start()))
	defer kill(verify)
	lines := bufio.NewReader(output)
	if line, _ := lines.ReadString('\n'); line != "started\n" {
		t.Fatalf("the command did not start: %s", line)
	}
	fixture.Must(t, os.WriteFile(filepath.Join(target, "manifest.json"), []byte("a later save"), 0o666))
	fixture.Must(t, os.WriteFile(saved, []byte("\n"), 0o600))
	read, err := io.ReadAll(lines)
	fixture.Must(t, err)
	if !strings.Contains(string(read), "a later save") {
		t.Errorf("the bug is gone, so delete this test and its line in the README: %s", read)
	}
}

func TestKnownBugAVerifierCannotWriteInASpoolThatOnlyItsScriptNames(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.screenBetweenSamples()
	spool := filepath.Join(c.dir, "the-scripts-spool")
	fixture.Must(t, os.MkdirAll(filepath.Join(spool, "outbox"), 0o700))
	arrives := func(env ...string) bool {
		record := filepath.Join(spool, "outbox", "record")
		verify := command("verify", "run", c.service[1:], "--wait=0s", "--", "touch", record)
		verify.Env = append(verify.Environ(), env...)
		_ = verify.Run() // It proves nothing.
		_, err := os.Stat(record)
		return err == nil
	}
	if arrives() {
		t.Error("the bug is gone, so delete this test and its line in the README")
	}
	if !arrives("REPLAYAUDIT_SPOOL=" + spool) {
		t.Error("the variable does not help either")
	}
}
