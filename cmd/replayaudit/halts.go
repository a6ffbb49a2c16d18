package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/notes"
	"github.com/replayaudit/replayaudit/internal/storage"
	"github.com/replayaudit/replayaudit/internal/version"
)

func init() {
	lift := &cobra.Command{
		Use:   "lift-halt RUN --trust CHECKPOINT --note TEXT",
		Short: "Record which checkpoint of a halted run you trust, and let it be certified again",
		Long: `A run is halted when replays show an error that the exact self-check had passed. Earlier errors
of that chip may have passed too, so every step until the lift is in doubt, and so is all that it led to, in this
run and in those that began from it. Follow docs/runbook.md, and give --trust the newest checkpoint that
you have reason to trust, such as one from before the chip joined. The steps that led to it are then in
doubt no more. To choose later, or choose again, run this once more with another note.

This adds an entry to the ledger and erases nothing: checkpoints that were graded during the halt stay
tainted, and another such error halts the run again. With TLS it takes an operator's credential.

Exit codes:
  0  the halt is lifted
  1  the run is not halted, so nothing was recorded`,
		Example: `  replayaudit lift-halt my-run --trust out/attempt-3-step-1200 --note "h2 is out; it joined after that"`,
		Args:    cobra.ExactArgs(1),
	}
	note := lift.Flags().String("note", "", "what was found and done")
	trust := lift.Flags().String("trust", "", "the path of the newest checkpoint that you trust; without it, none after step 0 is")
	cobra.CheckErr(lift.MarkFlagRequired("note"))
	addQuery(lift, func(ctx context.Context, q *query, args []string) error {
		status, err := ask(ctx, q, apiconnect.AuditClient.Status, &api.StatusRequest{Run: args[0]})
		if err != nil {
			return err
		}
		if status.Stale || len(status.Runs) == 0 {
			return exitError{exitStale, fmt.Errorf("a halt cannot be lifted now: %s", status.Problem)}
		}
		request := &api.LiftHaltRequest{Run: args[0], Halt: status.Runs[0].HaltId, Note: *note}
		if *trust != "" {
			if hello, err := ask(ctx, q, apiconnect.AuditClient.Hello, &api.HelloRequest{}); err != nil {
				return err
			} else if hello.LedgerRules < version.RulesOfTrust { // That node would not refuse it by itself.
				return exitError{exitUsage, fmt.Errorf("node %s runs an older release; upgrade every node before you give --trust", hello.Node)}
			}
			if request.Trusted, err = asCertified(ctx, q, args[0], *trust); err != nil {
				return err
			}
			if earlier := status.Runs[0].LiftedHalts; request.Halt == "" && len(earlier) > 0 {
				last := earlier[len(earlier)-1]
				request.Halt, request.Replaces = last.Halt, last.Time
			}
		}
		if request.Halt == "" {
			return exitError{exitFinding, fmt.Errorf("%s is not halted", args[0])}
		}
		lifted, err := ask(ctx, q, apiconnect.AuditClient.LiftHalt, request)
		if err != nil {
			return err
		}
		if request.Trusted != "" && lifted.Trusted != request.Trusted {
			return exitError{exitUsage, fmt.Errorf("a node of an older release has lifted the halt, but ignored --trust %s; upgrade every node, and run this again", *trust)}
		}
		if status, err = ask(ctx, q, apiconnect.AuditClient.Status, &api.StatusRequest{Run: args[0]}); err != nil {
			return err
		}
		for _, run := range status.Runs {
			held := cmp.Or(q.held(ctx, run.FullName), &api.Held{Count: uint32(len(run.LiftedHalts))})
			if err := notes.WriteLiftedHalt(run.Folder, run.FullName, cmp.Or(run.LiftId, lifted.Halt), run.Attempt, held); err != nil {
				fmt.Fprintf(os.Stderr, "The lift cannot be noted in the run's folder, so the job must be able to ask the service when it restarts: %v\n", err)
			}
		}
		return q.print(status, func() { fmt.Fprintln(q.out, describeLiftedHalt(lifted)) }, nil)
	})
}

// asCertified spells a checkpoint's path as the run's newest certificate for that place does. Either may lead through a link.
func asCertified(ctx context.Context, q *query, run, path string) (string, error) {
	path, err := storage.Abs(path)
	if err != nil {
		return "", err
	}
	unlisted := path // One that is too old to be listed is spelt like its oldest neighbour.
	for request := (&api.CheckpointsRequest{Run: run}); ; {
		page, err := ask(ctx, q, apiconnect.AuditClient.Checkpoints, request)
		if err != nil {
			return "", err
		}
		for _, c := range page.Checkpoints {
			if c.Path == path || storage.Same(filepath.Dir(path), filepath.Dir(c.Path)) { // This machine need not see it.
				if unlisted = filepath.Join(filepath.Dir(c.Path), filepath.Base(path)); unlisted == filepath.Join(c.Path) {
					return c.Path, nil
				}
			}
		}
		if page.NextPageToken == "" {
			return unlisted, nil
		}
		request = &api.CheckpointsRequest{Run: run, PageToken: page.NextPageToken}
	}
}

func describeLiftedHalt(l *api.LiftedHalt) string {
	note := strings.TrimSpace(fmt.Sprintf("%q %s", l.Note, l.Operator))
	return fmt.Sprintf("halt lifted at %s, trusting %s: %s (%s)",
		l.Time.AsTime().Format(time.RFC3339), cmp.Or(l.Trusted, "no checkpoint after step 0"), note, l.Reason)
}
