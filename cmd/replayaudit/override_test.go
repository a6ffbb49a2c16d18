package main

import (
	"os"
	"syscall"
	"testing"

	"github.com/replayaudit/replayaudit/internal/fixture"
)

// n2 is paused, and the others lose their disks. So the override loses the whole stream of repairs.
func TestANodeThatOutlivesAnOverrideDoesNotAnswerFromWhatWasLost(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.write(fixture.Inquest("run", 25, 2)...)
	c.awaitVerdict(0, "run")
	c.drain()
	old := t.TempDir()
	c.leader(0)
	kill(c.nodes[0])
	fixture.Must(t, os.CopyFS(old, os.DirFS(c.data(0))))
	c.start(0)
	c.leader(0)
	expect(t, "repair h2 --note mended"+c.service, 0)
	c.leader(2)
	c.signal(2, syscall.SIGSTOP)
	for node := range 2 {
		kill(c.nodes[node])
		fixture.Must(t, os.RemoveAll(c.data(node)))
	}
	fixture.Must(t, os.CopyFS(c.data(0), os.DirFS(old)))
	for node := range 2 {
		c.start(node)
	}
	c.awaitProblem(0, "no answer from n2:")
	expect(t, "ledger override --accept-loss --data "+c.data(0), 0)
	c.leader(0)
	c.signal(2, syscall.SIGCONT)
	c.leader(2)
	expect(t, "check h2 --service="+c.addresses[2], exitFinding)
	expect(t, "repair h2 --note again --service="+c.addresses[2], 0)
	expect(t, "check h2 --service="+c.addresses[0], 0)
}
