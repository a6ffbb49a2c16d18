package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/pb"
)

func init() {
	addQuery(&cobra.Command{
		Use:   "end RUN",
		Short: "Record that a silent run is over, which ends the alarm",
		Long: `Record that a silent run is over, which ends the alarm. A job that finishes or stops itself says so;
this is for one that was killed or that crashed. It stops nothing and erases nothing, and the run counts
as training again as soon as it reports a later step. With TLS it takes an operator's credential.

Exit codes:
  0  the run has ended
  1  its hosts are still heard from, so nothing was recorded`,
		Example: "  replayaudit end my-run",
		Args:    oneRun,
	}, func(ctx context.Context, q *query, args []string) error {
		answer, err := ask(ctx, q, apiconnect.AuditClient.End, &api.EndRequest{Run: args[0]})
		if err != nil {
			return err
		}
		if a := answer.Activity; a.GetState() == pb.Activity_ended {
			return q.print(answer, func() { fmt.Fprintf(q.out, "%s has ended, at %s.\n", args[0], describeStep(a)) }, nil)
		}
		return q.print(answer, func() {
			fmt.Fprintf(q.out, "%s is not silent. Stop the job first, and wait until 'replayaudit status' says so.\n", args[0])
		}, findingIf(true))
	})
}
