package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/lookback"
)

func init() {
	cmd := &cobra.Command{
		Use:   "test-host RUN HOST -- COMMAND...",
		Short: "Test a spare or a repaired host on a run's real work",
		Long: `Test a spare or a repaired host. For the given time its chips replay random logged steps of a healthy chip
of RUN, and every bit is compared.

COMMAND starts the job's own script on HOST, with a process for each chip, as it would for 'replayaudit look-back'.
It finds the host's name in REPLAYAUDIT_HOSTS. The job may train meanwhile.

The outcome goes into the ledger, for 'replayaudit repair'. With TLS that takes an operator's credential.
The test names nobody and clears no step.
If a step differs, the chip that logged it may have erred instead: test a healthy host too.

Exit codes:
  0  every chip ran steps, and every result was right
  1  a result differed
  2  it cannot tell; the last line says why`,
		Example: "  replayaudit test-host my-run h2 --for 1h -- srun --nodelist h2 torchrun --standalone --nproc-per-node 8 train.py",
		Args: func(cmd *cobra.Command, args []string) error {
			if cmd.ArgsLenAtDash() != 2 || len(args) < 3 {
				return errors.New("test-host takes a run and a host, then --, then the command that starts the run's script there")
			}
			return nil
		},
	}
	period := cmd.Flags().Duration("for", 10*time.Minute, "how long to replay, from the first result")
	addQuery(cmd, func(ctx context.Context, q *query, args []string) error {
		if *period <= 0 {
			return errors.New("--for must be more than 0, such as 10m")
		}
		status, err := askUpToDate(q, apiconnect.AuditClient.Status)(ctx, &api.StatusRequest{Run: args[0]})
		if err != nil {
			return err
		}
		env := []string{"REPLAYAUDIT_HOSTS=" + args[1]}
		test, err := lookback.TestHost(ctx, q.replayers(status.Runs[0], args[2:], env, nil), args[1], *period)
		if test == nil {
			return err
		}
		if _, err := ask(ctx, q, apiconnect.AuditClient.Repair, &api.RepairRequest{Test: test}); err != nil {
			fmt.Fprintf(q.err, "The outcome is NOT RECORDED, so 'replayaudit repair' will not know of it: %v\n", err)
		}
		if !q.json {
			fmt.Fprintln(q.out, lookback.DescribeTest(test))
		} else if data, err := api.JSON(test); err == nil {
			fmt.Fprintln(q.out, string(data))
		}
		return findingIf(!test.Passed)
	})
}
