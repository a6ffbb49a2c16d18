package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
)

func init() {
	addQuery(&cobra.Command{
		Use:   "check [MACHINE]",
		Short: "Say whether a machine is named, and show its record over all runs",
		Long: `Say whether a machine is named, and show its record over all runs. MACHINE is a host, a chip
or a chip's serial; by default, this host. The first line is short enough for a node's condition.

Exit codes:
  0  no verdict stands against it; the answer says so if no run has had a host of that name
  1  it is named, and no repair has been recorded since`,
		Example: "  replayaudit check\n  replayaudit check GPU-6f1c2a90 --json",
		Args:    cobra.MaximumNArgs(1),
	}, func(ctx context.Context, q *query, args []string) (err error) {
		machine := strings.Join(args, "")
		if machine == "" {
			if machine, err = os.Hostname(); err != nil {
				return err
			}
		}
		record, err := ask(ctx, q, apiconnect.AuditClient.Machine, &api.MachineRequest{Machine: machine})
		if err != nil {
			return err
		}
		return q.print(record, func() { printRecord(q.out, machine, record) }, findingIf(record.Named))
	})

	repair := &cobra.Command{
		Use:   "repair MACHINE --note TEXT",
		Short: "Record that a named machine was repaired",
		Long: `Record that a host or a chip was repaired, so that it may train and witness in new runs. This adds
an entry to the ledger and erases nothing. With TLS it takes an operator's credential.

Exit codes:
  0  the repair is recorded
  1  no verdict stands against the machine, so nothing was recorded`,
		Example: `  replayaudit repair h2 --note "replaced GPU 1, ticket 4411"`,
		Args:    cobra.ExactArgs(1),
	}
	note := repair.Flags().String("note", "", "what was done")
	cobra.CheckErr(repair.MarkFlagRequired("note"))
	addQuery(repair, func(ctx context.Context, q *query, args []string) error {
		record, err := ask(ctx, q, apiconnect.AuditClient.Machine, &api.MachineRequest{Machine: args[0]})
		if err != nil {
			return err
		}
		request := &api.RepairRequest{Machine: args[0], Note: *note}
		for _, v := range record.Verdicts {
			if !v.Repaired {
				request.Verdicts = append(request.Verdicts, v.Id)
			}
		}
		if len(request.Verdicts) > 0 {
			if record, err = ask(ctx, q, apiconnect.AuditClient.Repair, request); err != nil {
				return err
			}
		}
		return q.print(record, func() { printRecord(q.out, args[0], record) }, findingIf(len(request.Verdicts) == 0))
	})
}

func printRecord(out io.Writer, machine string, record *api.MachineResponse) {
	if record.Named {
		fmt.Fprintf(out, "%s is named: it computed wrong numbers.\n", machine)
	} else if record.Known {
		fmt.Fprintf(out, "No verdict stands against %s.\n", machine)
	} else {
		fmt.Fprintf(out, "No verdict stands against %s, which the service DOES NOT KNOW.\n", machine)
		fmt.Fprintln(out, "If it is a host that has trained, check the name. Healthy chips are not recorded.")
	}
	printHistory(out, record.Verdicts, record.Repairs, nil)
}
