package main

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/replayaudit/replayaudit/internal/agent"
	"github.com/replayaudit/replayaudit/internal/credential"
	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

func TestAnAgentTakesANewKeyAfterAnUpgradeHasRemovedItsProgram(t *testing.T) {
	t.Parallel()
	c, spool, own := startSecureCluster(t, 1), t.TempDir(), filepath.Join(t.TempDir(), "credential")
	fixture.Must(t, os.CopyFS(own, os.DirFS(filepath.Join(c.secrets, "reader-bo")))) // It may send nothing.
	const runsRemoved = `cp "$0" "$1" && exec 3<"$1" && rm "$1" && shift && exec /proc/self/fd/3 "$@"`
	removed := exec.Command("sh", "-c", runsRemoved, os.Args[0], t.TempDir()+"/old",
		"agent", "--exit-when-idle=1h", "--spool", spool, "--credential", own, "--service", c.addresses[0])
	removed.Env = command().Env
	fixture.Must(t, removed.Start())
	defer kill(removed)
	fixture.Eventually(t, "the agent has started", func() bool { return agent.Service(spool) != nil })

	fixture.Must(t, errors.Join(os.RemoveAll(own), os.CopyFS(own, os.DirFS(filepath.Join(c.secrets, "host-h0"))),
		os.Chtimes(filepath.Join(own, credential.KeyFile), time.Time{}, time.Now().Add(-time.Hour))))
	fixture.Spool(t, spool, c.job("run").Own(fixture.Reports("run", 1, pb.Grade_clean, nil)[0])...)
	fixture.Eventually(t, "the record is shipped", func() bool { return fixture.Count(spool, "outbox") == 0 })
}
