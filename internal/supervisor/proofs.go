package supervisor

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/identity"
	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/storage"
)

// A job that has nowhere to resume from leaves its hosts idle. So they repeat its steps as a verifier, without the
// faulty host, and it goes on from the newest checkpoint that they prove. That overwrites nothing.
// See journal/proving-a-way-on.md.

const (
	// A proof may fail through no fault of the checkpoint, so each gets a second try on other hosts.
	triesOfEach, maxProofs = 2, 8
	listedToProve          = 1000
)

// placement is a host at its place in REPLAYAUDIT_HOSTS, which decides its ranks.
type placement struct {
	host  string
	place int
}

// prove has some hosts try checkpoints until one is proved. It reports whether they have tried any.
func (c Config) prove(ctx context.Context, hosts []string) (tried bool) {
	defer c.bulletin.post(func(s *api.Supervision) { s.Proving = nil })
	c.Need = c.sizeFor(len(hosts))
	tries, orders := map[string]int{}, c.verifiersOrders(hosts)
	for try := 0; try < maxProofs && c.Prove != nil; try++ {
		run, target, isLast := c.toProve(ctx, tries)
		if target == nil {
			break
		}
		c.inquiry.stopSpares()
		tries[target.Path]++
		c.Log.Warn("there is no checkpoint to go on from, so other hosts repeat the steps to one", "path", target.Path)
		pace := c.secondsPerStep(ctx, run)
		c.bulletin.post(func(s *api.Supervision) {
			s.Proving, s.ProvingSince, s.SecondsPerStep = &pb.Point{Attempt: target.Attempt, Step: target.Step}, timestamppb.Now(), pace
		})
		failure := c.Prove(ctx, run, orders[try%len(orders)][:c.Need], target.Path)
		if failure == nil && isLast {
			break
		} else if failure == nil {
			tries[target.Path] = triesOfEach
		} else {
			c.Log.Warn("the proof has failed", "error", failure)
		}
	}
	return len(tries) > 0
}

// toProve returns the next checkpoint to try, or nil. isLast says that the job can go on from it.
func (c Config) toProve(ctx context.Context, tries map[string]int) (run *api.RunStatus, target *api.CheckpointStatus, isLast bool) {
	now, _ := c.standing(ctx)
	if now.run == nil || !c.mayProve(now) {
		return nil, nil, false
	}
	listed, _ := ask(ctx, c, apiconnect.AuditClient.Checkpoints, &api.CheckpointsRequest{Run: identity.Exact(now.run.FullName), PageSize: listedToProve})
	all := slices.DeleteFunc(listed.GetCheckpoints(), isUnprovable)
	if target = chooseToProve(all, now.doubt, tries); target == nil {
		return nil, nil, false
	}
	// A proof of that one's steps would not vouch for its files. It is on the way, so it costs no step.
	best := bestStepIn(target.Path)
	if i := slices.IndexFunc(all, func(c *api.CheckpointStatus) bool {
		return c.Step == best && c.Step < target.Step && c.Attempt <= target.Attempt && c.Doubt != "" && !c.Withdrawn
	}); i >= 0 && tries[all[i].Path] < triesOfEach {
		return now.run, all[i], false
	}
	return now.run, target, true
}

// bestStepIn returns the step of the best model so far by a checkpoint of `Trainer`, which may load that at its end. Otherwise it is 0.
func bestStepIn(path string) uint32 {
	data, _ := storage.ReadFile(filepath.Join(path, "trainer_state.json"))
	if found := bestStep.FindSubmatch(data); found != nil {
		step, _ := strconv.ParseUint(string(found[1]), 10, 32)
		return uint32(step)
	}
	return 0
}

// bestStep is matched as text, since Python writes NaN into that file, which is then no JSON.
var bestStep = regexp.MustCompile(`"best_model_checkpoint": *"[^"]*-(\d+)"`)

// mayProve reports whether a proof could pass, and is wanted.
func (c Config) mayProve(now standing) bool {
	d := now.doubt
	// The advice passes over what one verifier has failed to reproduce, but a second one settles that either way.
	awaitsSecondVerifier := d.GetDissent() && !d.VerifiersAgree
	if d != nil && (d.BeyondProof || d.VerifyCommand == "" && !awaitsSecondVerifier) || now.run.Halted != "" {
		return false
	} else if c.Verify != nil {
		return true
	}
	_, err := os.Stat(filepath.Join(c.folderOf(now.run), "trails")) // Only a PyTorch job has them, and a proof needs them.
	return err == nil && d != nil && !c.isTooFar(now, 0)
}

// isUnprovable passes a loop's checkpoint even if it was pruned, since its proof needs only the trails.
func isUnprovable(c *api.CheckpointStatus) bool {
	if c.Step == 0 || c.Disputed || c.Grade != pb.Grade_sampled && c.Grade != pb.Grade_screened {
		return true
	}
	_, err := os.Stat(c.Path)
	return err != nil && filepath.Base(c.Path) != fmt.Sprintf("attempt-%d-step-%d", c.Attempt, c.Step)
}

// chooseToProve takes the newest checkpoint that is not withdrawn, or an older one whose proof would clear that. A proof that differs withdraws all from that step on,
// so the next choice comes before it. If all are withdrawn, the newest would save the most, and the oldest is the likeliest to pass.
func chooseToProve(newestFirst []*api.CheckpointStatus, d *api.Doubtful, tries map[string]int) *api.CheckpointStatus {
	var choices []*api.CheckpointStatus
	if i := slices.IndexFunc(newestFirst, func(c *api.CheckpointStatus) bool { return !c.Withdrawn }); i >= 0 {
		clearsIt := func(c *api.CheckpointStatus) bool {
			return !c.Withdrawn && c.Attempt == d.GetToProve().GetAttempt() && c.Step == d.GetToProve().GetStep()
		}
		i = max(i, slices.IndexFunc(newestFirst, clearsIt))
		choices = newestFirst[i : i+1]
	} else if n := len(newestFirst); n > 0 && !(d.GetDissent() && d.VerifiersAgree) {
		choices = []*api.CheckpointStatus{newestFirst[0], newestFirst[n-1]}
	} else {
		return nil
	}
	least := slices.MinFunc(choices, func(a, b *api.CheckpointStatus) int { return cmp.Compare(tries[a.Path], tries[b.Path]) })
	if tries[least.Path] == triesOfEach {
		return nil
	}
	return least
}

// notePlaces remembers where a start had its hosts.
func (c Config) notePlaces(hosts []string) {
	for place, host := range hosts {
		c.placed[placement{host, place}] = true
	}
}

// verifiersOrders returns the rotations of some hosts whose first Need could verify the job, since none is at a place
// that it had. Those with the fewest of the job's hosts come first, as a launcher may sort them.
func (c Config) verifiersOrders(hosts []string) (orders [][]string) {
	trained := map[string]bool{}
	for each := range c.placed {
		trained[each.host] = true
	}
	count := func(order []string) (samePlace, ofTheJob int) {
		for place, host := range order[:c.Need] {
			if c.placed[placement{host, place}] {
				samePlace++
			}
			if trained[host] {
				ofTheJob++
			}
		}
		return samePlace, ofTheJob
	}
	for i := range hosts {
		orders = append(orders, slices.Concat(hosts[i:], hosts[:i]))
	}
	slices.SortStableFunc(orders, func(a, b []string) int {
		sameA, ofA := count(a)
		sameB, ofB := count(b)
		return cmp.Or(cmp.Compare(sameA, sameB), cmp.Compare(ofA, ofB))
	})
	// If none is free of that, a start that is proved already may be the cause. The verifier knows.
	if i := slices.IndexFunc(orders, func(order []string) bool { same, _ := count(order); return same > 0 }); i > 0 {
		return orders[:i]
	}
	return orders
}

// verifyBeside has the spares prove a running job's checkpoints. If too few are left, its own hosts help once it has ended.
func (c Config) verifyBeside(ctx context.Context, s start, ended <-chan struct{}) error {
	c.Need = len(s.hosts)
	for isFirst := true; ; isFirst = false {
		spares := c.sparesFor(ctx, s, "verifier", c.Need)
		if len(spares) >= c.Need {
			return c.Verify(ctx, spares, c.Need, ended)
		} else if isFirst {
			c.Log.Warn("too few spares are left to verify on, so the proofs wait until the job has ended", "spares", len(spares))
		}
		select {
		case <-ended:
			return c.Verify(ctx, c.verifiersOrders(slices.Concat(s.hosts, c.sparesFor(ctx, s, "verifier", c.Need)))[0], c.Need, ended)
		case <-ctx.Done():
			return nil
		case <-time.After(longestAskingPause):
		}
	}
}
