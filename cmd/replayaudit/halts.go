package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
)

func init() {
	lift := &cobra.Command{
		Use:   "lift-halt RUN --note TEXT",
		Short: "Record why a halted run may be certified again",
		Long: `A run is halted when witnesses confirm an error that the exact self-check had passed. Earlier errors
of that chip may have passed too, so follow docs/runbook.md first. This adds an entry to the ledger and
erases nothing: checkpoints that were graded during the halt stay tainted, and another such error
halts the run again. With TLS it takes an operator's credential.

Exit codes:
  0  the halt is lifted
  1  the run is not halted, so nothing was recorded`,
		Example: `  replayaudit lift-halt my-run --note "h2 is out; resumed from before it joined; ticket 4412"`,
		Args:    cobra.ExactArgs(1),
	}
	note := lift.Flags().String("note", "", "what was found and done")
	cobra.CheckErr(lift.MarkFlagRequired("note"))
	addQuery(lift, func(ctx context.Context, q *query, args []string) error {
		status, err := ask(ctx, q, apiconnect.AuditClient.Status, &api.StatusRequest{Run: args[0]})
		if err != nil {
			return err
		}
		if status.Stale || len(status.Runs) == 0 {
			return exitError{exitStale, fmt.Errorf("a halt cannot be lifted now: %s", status.Problem)}
		}
		halt := status.Runs[0].HaltId
		if halt == "" {
			return exitError{exitFinding, fmt.Errorf("%s is not halted", args[0])}
		}
		lifted, err := ask(ctx, q, apiconnect.AuditClient.LiftHalt, &api.LiftHaltRequest{Run: args[0], Halt: halt, Note: *note})
		if err != nil {
			return err
		}
		if status, err = ask(ctx, q, apiconnect.AuditClient.Status, &api.StatusRequest{Run: args[0]}); err != nil {
			return err
		}
		return q.print(status, func() { fmt.Fprintln(q.out, describeLiftedHalt(lifted)) }, nil)
	})
}

func describeLiftedHalt(l *api.LiftedHalt) string {
	note := strings.TrimSpace(fmt.Sprintf("%q %s", l.Note, l.Operator))
	return fmt.Sprintf("halt lifted at %s: %s (%s)", l.Time.AsTime().Format(time.RFC3339), note, l.Reason)
}
