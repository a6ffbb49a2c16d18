package main

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// describeStep formats any message that has an attempt and a step.
func describeStep(point interface {
	GetAttempt() uint32
	GetStep() uint32
}) string {
	return fmt.Sprintf("step %d of attempt %d", point.GetStep(), point.GetAttempt())
}

// count formats a number with its noun, as in "1 chip" or "2 chips".
func count(n int, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return fmt.Sprint(n, " ", noun)
}

// describeDoubtful says which checkpoints are in doubt, and how to prove them.
func describeDoubtful(d *api.Doubtful) string {
	if d.LeftBehind {
		return fmt.Sprintf("The job has left behind %s in doubt, up to %s.", count(int(d.Checkpoints), "checkpoint"), describeStep(d.Newest))
	}
	which, fate := describeStep(d.Newest), "not recommended"
	if d.Checkpoints > 1 {
		which = describeStep(d.Oldest) + " to " + which
	}
	if d.Withdrawn > 0 {
		fate = fmt.Sprintf("not recommended, %d withdrawn", d.Withdrawn)
	}
	suspects := ""
	for _, chip := range d.Suspects[:min(len(d.Suspects), 16)] {
		suspects += " " + chip.Name
	}
	if suspects != "" {
		suspects = fmt.Sprintf(" Nobody is named for that (%s:%s).", count(len(d.Suspects), "suspect"), suspects)
	}
	if d.VerifiersAgree {
		suspects = " Two verifiers agree on another result." + suspects
	}
	kind := "unproved checkpoint"
	if d.Newest.GetGrade() == pb.Grade_clean {
		kind = "checkpoint"
	}
	return fmt.Sprintf("DOUBTFUL: %s (%s), %s. Of the newest: %s.%s\n    %s",
		count(int(d.Checkpoints), kind), which, fate, d.Newest.Doubt, suspects, client.WaysOn(d))
}

// describeUnproved says how to prove a checkpoint that is not recommended, or to take it as it is.
func describeUnproved(u *api.Unproved) string {
	c, ways := u.Checkpoint, "To"
	if u.VerifyCommand != "" {
		ways = fmt.Sprintf("A PyTorch job can prove it on other machines: %s\n    Or, to", u.VerifyCommand)
	} else if u.NoProof != "" {
		ways = u.NoProof + "\n    To"
	}
	return fmt.Sprintf("UNPROVED, so not recommended: %s: %s\n    %s\n    %s go on from it unproved, give 'replayaudit resume' --accept %s.",
		describeStep(c), explainGrade(c), c.Path, ways, c.Grade)
}

// printDoubtful does nothing if no checkpoint is doubtful.
func printDoubtful(out io.Writer, d *api.Doubtful) {
	if d != nil {
		fmt.Fprintf(out, "\n%s\n", describeDoubtful(d))
	}
}

// printUnseen lists what a screened job's checks do not see, if the job has said so.
func printUnseen(out io.Writer, heading string, s *pb.Screening) {
	if len(s.GetUnseen()) > 0 {
		fmt.Fprintln(out, heading)
	}
	for _, text := range s.GetUnseen() {
		fmt.Fprintln(out, "    -", text)
	}
}

// printBudget gives the share of steps with checksums, the odds that follow from it, and the cost.
func printBudget(out io.Writer, heading string, b *pb.Budget) {
	if b == nil {
		return
	}
	outcome, cost := "named", "the audit's cost is not measured yet"
	if b.CannotName {
		outcome = "made a suspect (this job lacks the hosts or the reruns to name it)"
	}
	if b.Cost > 0 {
		cost = fmt.Sprintf("the audit's measured cost is %.1f%%", 100*b.Cost)
	}
	if b.Limit > 0 && b.Cost > b.Limit {
		cost += fmt.Sprintf(", over its budget of %.3g%%, as checks come first", 100*b.Limit)
	}
	// The odds are rounded down, and are never certain.
	odds := min(math.Floor(1000*b.Odds+1e-9)/10, 99.9)
	fmt.Fprintf(out, "%s checksums in %.0f%% of the steps; %s\n", heading, 100*b.Share, cost)
	fmt.Fprintf(out, "    a chip that errs in a product once in 5,000 steps is %s within 20,000, with odds of %.1f%%\n", outcome, odds)
}

func date(t *timestamppb.Timestamp) string { return t.AsTime().Format(time.RFC3339) }

func printJSON(cmd *cobra.Command, value any) error {
	out := json.NewEncoder(cmd.OutOrStdout())
	out.SetIndent("", "  ")
	return out.Encode(value)
}
