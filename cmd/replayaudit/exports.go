package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/exports"
	"github.com/replayaudit/replayaudit/internal/identity"
	"github.com/replayaudit/replayaudit/internal/incident"
	"github.com/replayaudit/replayaudit/internal/notes"
	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/storage"
)

func init() {
	cmd := &cobra.Command{
		Use:   "exports RUN",
		Short: "List the models that a run's script has saved, and mark just those that are in doubt",
		Long: `List the models that a run's script has saved apart from its checkpoints, newest first.
One that is in doubt gets a file IN-DOUBT.txt in it or beside it, and any other loses that file.
The job, 'supervise', 'look-back' and 'verify' do the same whenever they begin or end a doubt.

It knows only what the library has seen being saved, so it does not pass a run that has steps in doubt.

Exit codes:
  0  none is in doubt
  1  one is, or any step of the run; or a mark cannot be set right`,
		Example: "  replayaudit exports /shared/my-run",
		Args:    oneRun,
	}
	only := cmd.Flags().String("only", "", "the name of one entry of the folder's list")
	cobra.CheckErr(cmd.Flags().MarkHidden("only")) // The library gives it.
	addQuery(cmd, func(ctx context.Context, q *query, args []string) error {
		folder, err := q.visibleFolder(ctx, args[0])
		if err != nil {
			return err
		}
		all, err := q.settleExports(ctx, args[0], folder, *only)
		if q.json {
			_ = json.NewEncoder(q.out).Encode(map[string]any{"exports": append([]exports.Export{}, all...)})
		} else if len(all) > 0 {
			table := tabwriter.NewWriter(q.out, 0, 0, 2, ' ', 0)
			fmt.Fprintln(table, "ATTEMPT\tSTEP\tPATH\tDOUBT")
			for _, e := range all {
				fmt.Fprintf(table, "%d\t%d\t%s\t%s\n", e.Attempt, e.Step, e.Path, cmp.Or(e.Doubt, "none"))
			}
			table.Flush()
		} else if err == nil {
			fmt.Fprintln(q.out, "No export is known.")
		}
		if err == nil && *only == "" {
			err = q.refuseRunInDoubt(ctx, args[0])
		}
		if exit := (exitError{}); err != nil && !errors.As(err, &exit) {
			err = exitError{exitFinding, err}
		}
		return cmp.Or(err, findingIf(slices.ContainsFunc(all, func(e exports.Export) bool { return e.Doubt != "" })))
	})
}

// refuseRunInDoubt is for exports that are not listed. It returns nil only if the run has no doubt that is still open.
func (q *query) refuseRunInDoubt(ctx context.Context, run string) error {
	status, err := askUpToDate(q, apiconnect.AuditClient.Status)(ctx, &api.StatusRequest{Run: run})
	for _, r := range status.GetRuns() {
		if why := cmp.Or(incident.DoubtAhead(r).GetNewest().GetDoubt(), r.Halted, r.Lacks); why != "" {
			return fmt.Errorf("any other model that the run has saved may be wrong, though it has no mark: %s", why)
		}
	}
	return err
}

// visibleFolder returns the absolute path of a run's folder, which this machine must see.
func (q *query) visibleFolder(ctx context.Context, run string) (folder string, err error) {
	if q.folder == "" {
		folder, err = q.folderOf(ctx, run)
	} else {
		folder, err = storage.Abs(q.folder)
	}
	if err != nil {
		return "", err
	}
	if identity.Look(folder).Run == "" {
		return "", exitError{exitFinding, fmt.Errorf("this machine cannot see the run's folder, %s", folder)}
	}
	return storage.Abs(folder)
}

func (q *query) settleExports(ctx context.Context, run, folder, only string) ([]exports.Export, error) {
	lossOf := func(*api.CheckpointStatus) string { return "" }
	if label, err := identity.ReadLabel(folder); err == nil && q.ownService == "" { // A restored ledger may have lost the doubt.
		lossOf = notes.Losses(folder, label.Run, func() *api.Held { return q.held(ctx, run) })
	}
	return exports.Settle(folder, only, func(l *pb.Lineage) (string, error) {
		noted, err := client.NotedDoubts(folder, run)
		if err != nil {
			return "", err
		}
		answer, err := askUpToDate(q, apiconnect.AuditClient.Vet)(ctx, &api.VetRequest{Run: run, Lineage: l, Noted: noted})
		if err == nil && answer.State == nil {
			err = exitError{exitUnknownRun, fmt.Errorf("the service does not know the run %q", run)}
		}
		return cmp.Or(answer.GetState().GetProblem(), answer.GetState().GetDoubt(), lossOf(&api.CheckpointStatus{Attempt: l.Attempt, Step: l.Step})), err
	})
}

// markExports follows whatever may have begun or ended a doubt.
func (q *query) markExports(ctx context.Context, run, folder string) {
	if _, err := q.settleExports(ctx, run, folder, ""); err != nil && ctx.Err() == nil {
		fmt.Fprintf(q.err, "The marks of the run's exports may be out of date: %v. See 'replayaudit exports %s'.\n", err, folder)
	}
}
