package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/proof"
)

func TestASupervisedVerifiersWorkerEndsThoughItIgnoresSIGTERM(t *testing.T) {
	t.Parallel()
	run := proof.Run{Folder: t.TempDir()}
	folder, err := run.Begin(t.Context(), 1, 2)
	fixture.Must(t, err)
	defer folder.End()
	said, log, err := os.Pipe()
	fixture.Must(t, err)
	defer said.Close()
	v := verifier{
		q: &query{err: log}, supervised: true,
		command: []string{"sh", "-c", `sh -c 'trap "" TERM; echo $$; exec sleep 600' & wait`},
		env:     []string{"REPLAYAUDIT_TEST_MAIN=1", "REPLAYAUDIT_SPOOL=" + t.TempDir()},
	}
	ctx, stop := context.WithCancel(t.Context())
	workers := make(chan int, 1)
	go func() {
		var pid int
		_, _ = fmt.Fscan(said, &pid)
		workers <- pid
		stop()
	}()
	err = v.runJob(ctx, run.Folder, folder.Path, folder)
	log.Close()
	if pid := <-workers; pid == 0 {
		t.Fatalf("the worker never began: %v", err)
	} else if syscall.Kill(pid, syscall.SIGKILL) == nil {
		t.Error("the worker has outlived its verifier")
	}
}

func TestAVerifierStartsAfterAnUpgradeHasRemovedThisProgram(t *testing.T) {
	t.Parallel()
	const runsRemoved = `cp "$0" "$1" && exec 3<"$1" && rm "$1" && exec /proc/self/fd/3 -test.run '^TestASupervisedVerifiersWorkerEnds'`
	if said, err := exec.Command("sh", "-c", runsRemoved, os.Args[0], t.TempDir()+"/old").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
}
