package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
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

The outcome is kept in the run's folder, and 'replayaudit repair' adds it to the ledger. The test names nobody and
clears no step. If a step differs, the chip that logged it may have erred instead: test a healthy host too.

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
		if q.json {
			err = errors.Join(err, json.NewEncoder(q.out).Encode(test))
		} else {
			fmt.Fprintln(q.out, test)
		}
		return cmp.Or(findingIf(!test.Passed), err)
	})
}

// lastHostTest returns the outcome of test-host for a machine's host, if one is newer than all that stands against it.
func (q *query) lastHostTest(ctx context.Context, host string, record *api.MachineResponse) *lookback.HostTest {
	var times []time.Time
	for _, v := range record.Verdicts {
		host, times = v.Host, append(times, v.Time.AsTime())
	}
	for _, s := range record.Suspicions {
		times = append(times, s.Time.AsTime())
	}
	var folders []string
	status, _ := ask(ctx, q, apiconnect.AuditClient.Status, &api.StatusRequest{})
	for _, run := range status.GetRuns() {
		folders = append(folders, run.Folder)
	}
	if test := lookback.LastHostTest(folders, host); test != nil && !slices.ContainsFunc(times, test.Time.Before) {
		return test
	}
	return nil
}
