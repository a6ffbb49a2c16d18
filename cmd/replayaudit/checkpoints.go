package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/pb"
)

func init() {
	cmd := &cobra.Command{
		Use:   "checkpoints RUN",
		Short: "List a run's checkpoints with their grades, newest first",
		Long: `List a run's checkpoints with their grades, newest first.

Exit codes:
  0  one of those listed is certified and usable
  1  none is`,
		Example: "  replayaudit checkpoints my-run --limit 10",
		Args:    oneRun,
	}
	limit := cmd.Flags().Uint32("limit", 100, "list at most this many")
	addQuery(cmd, func(ctx context.Context, q *query, args []string) error {
		all, err := listCheckpoints(ctx, q, args[0], *limit)
		if err != nil {
			return err
		}
		if !all.Stale && len(all.Checkpoints) > 0 {
			q.heedMarks(ctx, args[0], all.Checkpoints)
		}
		usable := slices.ContainsFunc(all.Checkpoints, (*api.CheckpointStatus).GetAvailable)
		return q.print(all, func() { printCheckpoints(q.out, all) }, findingIf(!usable))
	})
}

// listCheckpoints fetches up to limit of a run's checkpoints, page by page.
func listCheckpoints(ctx context.Context, q *query, run string, limit uint32) (*api.CheckpointsResponse, error) {
	all := &api.CheckpointsResponse{}
	for left := limit; left > 0; left = limit - uint32(len(all.Checkpoints)) {
		page, err := ask(ctx, q, apiconnect.AuditClient.Checkpoints,
			&api.CheckpointsRequest{Run: run, PageSize: left, PageToken: all.NextPageToken})
		if err != nil {
			return nil, err
		}
		all.Checkpoints, all.Stale = append(all.Checkpoints, page.Checkpoints...), all.Stale || page.Stale
		all.Doubtful = page.Doubtful
		if all.NextPageToken = page.NextPageToken; all.NextPageToken == "" {
			break
		}
	}
	return all, nil
}

func printCheckpoints(out io.Writer, all *api.CheckpointsResponse) {
	if len(all.Checkpoints) == 0 {
		fmt.Fprintln(out, "No checkpoint has been graded yet.")
		return
	}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ATTEMPT\tSTEP\tGRADE\tUSABLE\tPATH\tNOTE")
	for _, c := range all.Checkpoints {
		usable, note := "no", c.Problem
		if c.Removed {
			usable = "removed"
		} else if c.Available {
			usable = "yes"
			if c.Doubt != "" {
				note = "doubtful: " + c.Doubt
			} else if c.Grade != pb.Grade_clean {
				note = explainGrade(c)
			} else if c.Rescue {
				note = "saved on an alarm"
			}
		}
		fmt.Fprintf(table, "%d\t%d\t%s\t%s\t%s\t%s\n", c.Attempt, c.Step, c.Grade, usable, c.Path, note)
	}
	table.Flush()
	if all.NextPageToken != "" {
		fmt.Fprintln(out, "There are older ones; raise --limit to see them.")
	}
	if i := slices.IndexFunc(all.Checkpoints, func(c *api.CheckpointStatus) bool { return c.Screening != nil }); i >= 0 {
		c := all.Checkpoints[i]
		printUnseen(out, "\nThe checks that led to "+describeStep(c)+" do not see:", c.Screening)
		printBudget(out, "At its weakest it had", c.Screening.Budget)
	}
	printDoubtful(out, all.Doubtful)
}
