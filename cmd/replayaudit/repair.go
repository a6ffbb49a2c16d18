package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/lookback"
)

func init() {
	repair := &cobra.Command{
		Use:   "repair MACHINE --note TEXT",
		Short: "Record that a named or suspect machine was repaired",
		Long: `Record that a host or a chip was repaired, so that it may train and witness in new runs. That
includes a lone suspect that was tested and found healthy. This adds
an entry to the ledger and erases nothing. With TLS it takes an operator's credential.
If 'replayaudit test-host' has tested the host since it was accused, the last outcome is added to the note.

Exit codes:
  0  the repair is recorded
  1  nothing was recorded: the machine is neither named nor a lone suspect, or it failed its last test`,
		Example: `  replayaudit repair h2 --note "replaced GPU 1, ticket 4411"`,
		Args:    cobra.ExactArgs(1),
	}
	note := repair.Flags().String("note", "", "what was done")
	// Clears a host whose failed test you can explain. Off, as it is most likely still faulty. Give it if the host was
	// mended since and cannot be tested again. Gain not measured. See journal/replays-of-drawn-steps.md.
	despiteTest := repair.Flags().Bool("despite-test", false, "record it although the host failed its last test-host")
	cobra.CheckErr(repair.MarkFlagRequired("note"))
	addQuery(repair, func(ctx context.Context, q *query, args []string) error {
		record, err := ask(ctx, q, apiconnect.AuditClient.Machine, &api.MachineRequest{Machine: args[0]})
		if err != nil {
			return err
		}
		request := &api.RepairRequest{Machine: args[0], Note: *note, DespiteTest: *despiteTest}
		for _, v := range append(record.Verdicts, record.Accusations...) {
			if !v.Repaired {
				request.Verdicts = append(request.Verdicts, v.Id)
			}
		}
		for _, s := range record.Suspicions {
			if s.Repair == nil {
				request.Suspicions = append(request.Suspicions, s.Id)
			}
		}
		standing := len(request.Verdicts) + len(request.Suspicions)
		switch {
		case standing > 0:
			if test := record.Test; test != nil && !test.Passed && !*despiteTest {
				return exitError{exitFinding, fmt.Errorf("nothing was recorded. %s Test it again, or give --despite-test", lookback.DescribeTest(test))}
			} else if test != nil && *note != "" && len(*note) < 600 { // A note may have 1,024 bytes.
				request.Note += fmt.Sprintf(" (%.400s)", lookback.DescribeTest(test))
			}
			record, err = ask(ctx, q, apiconnect.AuditClient.Repair, request)
		case record.Alike != "":
			err = errors.New(record.Reason)
		case !record.Known:
			err = oneMachine(args[0])
		}
		if err != nil {
			return err
		}
		return q.print(record, func() { printRecord(q.out, args[0], record) }, findingIf(standing == 0))
	})
}
