package main

import (
	"context"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/pb"
)

func init() {
	addQuery(&cobra.Command{
		Use:   "verdicts RUN",
		Short: "List the chips named in a run, with the evidence against each",
		Long: `List the chips named in a run, with the evidence against each.

Exit codes:
  0  nobody is named
  1  a chip is named`,
		Example: "  replayaudit verdicts my-run --json | jq -r '.verdicts[].host'",
		Args:    oneRun,
	}, func(ctx context.Context, q *query, args []string) error {
		all, err := client.AllVerdicts(ctx, args[0], func(ctx context.Context, page *api.VerdictsRequest) (*api.VerdictsResponse, error) {
			return ask(ctx, q, apiconnect.AuditClient.Verdicts, page)
		})
		if err != nil {
			return err
		}
		return q.print(all, func() {
			printVerdicts(q.out, all.Verdicts)
			if len(all.Verdicts) > 0 && q.ownService != "" {
				fmt.Fprintf(q.out, "\nFor the chip's vendor: replayaudit export %s --service %s\n", all.Verdicts[0].Id, q.ownService)
			}
			printDoubtful(q.out, all.Doubtful)
		}, findingIf(len(all.Verdicts) > 0))
	})
}

func printVerdicts(out io.Writer, verdicts []*api.Verdict) {
	if len(verdicts) == 0 {
		fmt.Fprintln(out, "Nobody is named.")
	}
	for i, v := range verdicts {
		if i > 0 {
			fmt.Fprintln(out)
		}
		doing := "training"
		if v.Replay {
			doing = "checking another chip"
		}
		if v.Checks == pb.Claim_failed {
			doing += "; its own checks failed too"
		}
		action := "computed a wrong " + strings.ReplaceAll(v.Work.GetKind().String(), "_", "-")
		switch v.Work.GetKind() {
		case pb.Work_message:
			action = "damaged a message, on its third link,"
		case pb.Work_shard:
			action, doing = "copied out a wrong shard", "saving a checkpoint"
		}
		fmt.Fprintf(out, "%s on host %s %s at %s, while %s.\n", v.Chip, v.Host, action, describeStep(v), doing)
		table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
		fmt.Fprintf(table, "  claimed\t%s on %s\t%s\n", v.Chip, v.Host, v.Claimed)
		for _, w := range v.Witnesses {
			fmt.Fprintf(table, "  witness\t%s on %s\t%s\n", w.Chip, w.Host, w.Fingerprint)
		}
		table.Flush()
		fmt.Fprintf(out, "  serial %s, verdict %s\n", v.Serial, v.Id)
	}
}
