package lookback

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// maxSummaryRunes fit into the ledger's 1,024 bytes.
const maxSummaryRunes = 256

// TestHost has the replayers on a host repeat a healthy chip's steps for a time. An error says that there is no outcome.
func TestHost(ctx context.Context, c Config, host string, period time.Duration) (*api.HostTest, error) {
	chip, err := c.drawChip(ctx, []string{host}, nil)
	if err != nil {
		return nil, err
	}
	c.Say(fmt.Sprintf("Host %s replays the logged steps of %s for %s.", host, chip.Name, period))
	var difference, unmatched, problem string
	steps, chips := 0, map[string]bool{}
	err = c.replayDrawn(ctx, chip, chip.Steps, period, func(r *pb.ReplayResult) bool {
		own := slices.DeleteFunc(teamOf(r), func(each *pb.Chip) bool { return each.GetHost() != host })
		switch {
		case len(own) == 0:
			problem = fmt.Sprintf("a replayer ran on host %q", r.Replayer.GetHost())
		case r.RanOtherwise:
			difference = fmt.Sprintf("%s says: %s", describeTeam(r), r.Problem)
		case r.Unmatched || r.Got != r.Claimed && (r.Problem != "" || !r.LoggedAllItRead):
			unmatched = fmt.Sprintf("it did not match %s, which may not be its fault: %s", pointOf(r.At), cmp.Or(r.Problem, "the step read something that is not in the log"))
		case r.Problem != "" || r.Got == "":
			problem = "a replayer says: " + r.Problem
		case r.Got != r.Claimed:
			difference = fmt.Sprintf("%s got another result than %s logged for %s", describeTeam(r), chip.Name, pointOf(r.At))
		default:
			steps++
			for _, each := range own {
				chips[each.Name] = true
			}
		}
		return difference != ""
	})
	if difference == "" && (err != nil || steps == 0 || unmatched != "") {
		return nil, fmt.Errorf("the test of host %s has no outcome: %s", host, cmp.Or(unmatched, problem, fmt.Sprint(err)))
	}
	// The chip that hangs, or was not started, may be the faulty one.
	if usual := chipsOfAHost(c.Folder, chip, host); difference == "" && len(chips) < usual {
		return nil, fmt.Errorf("the test of host %s has no outcome: only %d of %d chips replayed a step, and the command must start a process for each; %s",
			host, len(chips), usual, cmp.Or(problem, "a chip may hang, or the time was too short"))
	}
	test := &api.HostTest{Host: host, Time: timestamppb.Now(), Passed: difference == "", Summary: difference}
	if test.Passed {
		test.Summary = fmt.Sprintf("in %s, %s matched in %d replays of logged steps", period, strings.Join(slices.Sorted(maps.Keys(chips)), ", "), steps)
	}
	test.Summary = fmt.Sprintf("%.*s", maxSummaryRunes, test.Summary)
	return test, nil
}

// chipsOfAHost returns how many the job uses on a host, or else on the one with the fewest.
func chipsOfAHost(folder string, drawn *api.ChipInDoubt, host string) int {
	logged, _ := readLogged(folder, drawn.Steps[len(drawn.Steps)-1].Attempt)
	counts, fewest := map[string]int{}, len(logged.GetChips())
	for _, chip := range logged.GetChips() {
		counts[chip.Host]++
	}
	for _, count := range counts {
		fewest = min(fewest, count)
	}
	return cmp.Or(counts[host], fewest)
}

// DescribeTest says how a host's test ended.
func DescribeTest(t *api.HostTest) string {
	outcome := map[bool]string{true: "passed", false: "FAILED"}[t.Passed]
	return fmt.Sprintf("Host %s %s test-host at %s: %s.", t.Host, outcome, t.Time.AsTime().Format(time.RFC3339), t.Summary)
}

func describeTeam(r *pb.ReplayResult) string {
	if len(r.Partners) > 0 {
		return fmt.Sprintf("%s and its %d partners", r.Replayer.GetName(), len(r.Partners))
	}
	return r.Replayer.GetName()
}
