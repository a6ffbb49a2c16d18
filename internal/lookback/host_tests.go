package lookback

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/storage"
)

// HostTest is what came of having a host repeat a run's logged work. It names nobody, and clears no step.
type HostTest struct {
	Host   string    `json:"host"`
	Time   time.Time `json:"time"`
	Passed bool      `json:"passed"`
	// Summary says what it replayed, or what differed.
	Summary string `json:"summary"`
}

// TestHost has the replayers on a host repeat a healthy chip's steps for a time. It keeps the
// outcome in the run's folder. An error says that there is none.
func TestHost(ctx context.Context, c Config, host string, period time.Duration) (*HostTest, error) {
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
	test := &HostTest{Host: host, Time: time.Now().UTC(), Passed: difference == "", Summary: difference}
	if test.Passed {
		test.Summary = fmt.Sprintf("in %s, %s matched in %d replays of logged steps", period, strings.Join(slices.Sorted(maps.Keys(chips)), ", "), steps)
	}
	data, err := json.Marshal(test)
	return test, cmp.Or(err, storage.WriteFile(hostTestPath(c.Folder, host), data))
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

// LastHostTest returns the newest outcome that any of some runs' folders has for a host, or nil.
func LastHostTest(folders []string, host string) (last *HostTest) {
	for _, folder := range folders {
		test := &HostTest{}
		data, _ := storage.ReadFile(hostTestPath(folder, host))
		if json.Unmarshal(data, test) == nil && (last == nil || test.Time.After(last.Time)) {
			last = test
		}
	}
	return last
}

func (t *HostTest) String() string {
	outcome := map[bool]string{true: "passed", false: "FAILED"}[t.Passed]
	return fmt.Sprintf("Host %s %s test-host at %s: %s.", t.Host, outcome, t.Time.Format(time.RFC3339), t.Summary)
}

func hostTestPath(folder, host string) string {
	return filepath.Join(folder, "host-tests", fmt.Sprintf("%x.json", sha256.Sum256([]byte(host))))
}

func describeTeam(r *pb.ReplayResult) string {
	if len(r.Partners) > 0 {
		return fmt.Sprintf("%s and its %d partners", r.Replayer.GetName(), len(r.Partners))
	}
	return r.Replayer.GetName()
}
