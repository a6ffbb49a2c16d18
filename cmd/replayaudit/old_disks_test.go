package main

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/replayaudit/replayaudit/internal/fixture"
)

func TestKnownBugAClusterWhoseDisksAreAllEmptyForgetsItsVerdicts(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.write(fixture.Inquest("run", 5, 2)...)
	c.drain()
	expect(t, "check h2"+c.service, exitFinding)
	kill(c.nodes[0])
	fixture.Must(t, os.RemoveAll(c.data(0)))
	c.start(0)
	c.leader(0)
	fixture.StillOpen(t, command("check", "h2", c.service[1:]).Run() == nil)
}

func TestKnownBugANodeWithASoundDiskCopiesTheWholeLedgerToRejoin(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	kill(c.nodes[2])
	c.leader(0)
	c.start(2)
	c.leader(2)
	kill(c.nodes[2])
	fixture.StillOpen(t, strings.Contains(fmt.Sprint(c.nodes[2].Stderr), "copying the ledger from"))
}
