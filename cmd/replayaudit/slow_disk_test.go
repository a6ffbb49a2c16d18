package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/replayaudit/replayaudit/internal/fixture"
)

// The syncs of one file come in a row, and on a busy disk each may take a second.
func TestAColdStartDoesNotSyncItsCopyAgainAndAgain(t *testing.T) {
	t.Parallel()
	strace, err := exec.LookPath("strace")
	if err != nil {
		t.Skip("it needs strace")
	}
	c, trace := startCluster(t, 1), filepath.Join(t.TempDir(), "trace")
	kill(c.nodes[0])
	node := command(c.args[0]...)
	node.Path, node.Args = strace, append([]string{strace, "-fqy", "--seccomp-bpf", "-o", trace, "-e", "trace=fsync,fdatasync"}, node.Args...)
	if out, err := exec.Command(strace, "-fq", "--seccomp-bpf", "-e", "trace=fsync", "true").CombinedOutput(); err != nil {
		t.Skipf("strace may not trace here: %s", out)
	}
	node.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	fixture.Must(t, node.Start())
	t.Cleanup(func() { _ = syscall.Kill(-node.Process.Pid, syscall.SIGKILL); _ = node.Wait() })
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
