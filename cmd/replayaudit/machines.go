package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
)

func init() {
	addQuery(&cobra.Command{
		Use:   "machines [HOST]",
		Short: "List every named or suspect machine over all runs, with its history",
		Long: `List every named or suspect machine over all runs, with its verdicts, suspicions and repairs.
A suspect is in an unresolved case, or a verifier got another result than it did.
There is no verdict against it, and it may well be healthy. If the evidence points to one host
alone, that is a lone suspect, for which 'replayaudit check' fails until a repair is recorded.

Exit codes:
  0  no verdict stands against any of them
  1  one is named, and no repair has been recorded since`,
		Example: `  replayaudit machines --json | jq -r '.machines[] | select(.state == "named") | .host'`,
		Args:    cobra.MaximumNArgs(1),
	}, func(ctx context.Context, q *query, args []string) error {
		fleet, err := ask(ctx, q, apiconnect.AuditClient.Machines, &api.MachinesRequest{Host: strings.Join(args, "")})
		if err != nil {
			return err
		}
		if len(args) > 0 && len(fleet.Machines) == 0 {
			if err := oneMachine(args[0]); err != nil {
				return err
			}
		}
		named := slices.ContainsFunc(fleet.Machines, func(m *api.MachineHistory) bool { return m.State == api.MachineHistory_named })
		return q.print(fleet, func() { printMachines(q.out, fleet) }, findingIf(named))
	})
}

func printMachines(out io.Writer, fleet *api.MachinesResponse) {
	if len(fleet.Machines) == 0 {
		fmt.Fprintln(out, "No machine is named or suspect.")
	}
	for _, m := range fleet.Machines {
		state := m.State.String()
		if m.LoneSuspect && m.State == api.MachineHistory_suspect {
			state = "lone suspect"
		}
		fmt.Fprintf(out, "%s: %s since %s\n", m.Host, state, date(m.Since))
		printHistory(out, m.Verdicts, m.Repairs, m.Suspicions)
	}
	if more := int(fleet.Matched) - len(fleet.Machines); more > 0 {
		fmt.Fprintf(out, "And %d more; ask for one by its name.\n", more)
	}
}

// printHistory prints a line for each event, oldest first.
func printHistory(out io.Writer, verdicts []*api.Verdict, repairs []*api.Repair, suspicions []*api.Suspicion) {
	type event struct {
		time *timestamppb.Timestamp
		text string
	}
	var events []event
	for _, v := range verdicts {
		events = append(events, event{v.Time, fmt.Sprintf("named     %s (serial %s) in run %s at %s%s; verdict %s",
			v.Chip, v.Serial, v.Run, describeStep(v), map[bool]string{true: "; since repaired"}[v.Repaired], v.Id)})
	}
	for _, r := range repairs {
		events = append(events, event{r.Time, fmt.Sprintf("repaired  %s: %q %s", r.Machine, r.Note, r.Operator)})
	}
	for _, s := range suspicions {
		company := "among " + count(int(s.Hosts), "host")
		if s.Lone {
			company = "alone" + map[bool]string{true: "; since repaired"}[s.Repair != nil]
		}
		events = append(events, event{s.Time, fmt.Sprintf("suspect   in run %s at %s, %s: %s", s.Run, describeStep(s.Work), company, s.Reason)})
	}
	slices.SortStableFunc(events, func(a, b event) int { return a.time.AsTime().Compare(b.time.AsTime()) })
	for _, e := range events {
		fmt.Fprintf(out, "  %s  %s\n", date(e.time), e.text)
	}
}
