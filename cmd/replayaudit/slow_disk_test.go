package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// traced has a command run under strace, until the test ends. The caller must start it.
func traced(t *testing.T, cmd *exec.Cmd, options ...string) *exec.Cmd {
	strace := installed(t, "strace")
	if out, err := exec.Command(strace, "-fq", "--seccomp-bpf", "-e", "trace=fsync", "true").CombinedOutput(); err != nil {
		t.Skipf("strace may not trace here: %s", out)
	}
	cmd.Path, cmd.Args = strace, slices.Concat([]string{strace, "-fq", "--seccomp-bpf"}, options, cmd.Args)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	t.Cleanup(func() {
		if cmd.Process != nil {
			_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL)
			_ = cmd.Wait()
		}
	})
	return cmd
}

func TestStatusAnswersThoughTheRunsFolderHangs(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.certify("run", 10, pb.Grade_clean)
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	fixture.Must(t, err)
	defer log.Close()
	status := traced(t, command("status", "run", c.service[1:]), "-o", os.DevNull, "-P", filepath.Join(c.job("run").Membership.Folder, "run.json"),
		"-e", "trace=%file", "-e", "inject=%file:delay_enter=600s")
	status.Stdout, status.Stderr = log, log
	fixture.Must(t, status.Start())
	fixture.Eventually(t, "it gives up on the folder", func() bool {
		said, _ := os.ReadFile(log.Name())
		return strings.Contains(string(said), "step 10") && strings.Contains(string(said), "does not answer on this machine")
	})
}

// The syncs of one file come in a row, and on a busy disk each may take a second.
func TestAColdStartDoesNotSyncItsCopyAgainAndAgain(t *testing.T) {
	t.Parallel()
	c, trace := startCluster(t, 1), filepath.Join(t.TempDir(), "trace")
	kill(c.nodes[0])
	node := traced(t, command(c.args[0]...), "-y", "-o", trace, "-e", "trace=fsync,fdatasync")
	fixture.Must(t, node.Start())
	c.leader(0)

	text, err := os.ReadFile(trace)
	fixture.Must(t, err)
	syncs := map[string]int{}
	for _, found := range regexp.MustCompile(`sync\(\d+<(.*?)>`).FindAllStringSubmatch(string(text), -1) {
		if syncs[found[1]]++; syncs[found[1]] == 3 && !strings.Contains(found[1], "/current/") { // Those are etcd's own.
			t.Errorf("%s is synced more than twice", found[1])
		}
	}
	for _, needed := range []string{"", "partial", "partial/history", "partial/member/snap/db", "partial/member/wal/0000000000000000-0000000000000000.wal"} {
		if syncs[filepath.Join(ledgerDir(c.data(0)), needed)] == 0 {
			t.Errorf("%q is never synced", needed)
		}
	}
}
