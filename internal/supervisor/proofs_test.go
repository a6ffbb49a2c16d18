package supervisor

import (
	"fmt"
	"strings"
	"testing"

	"github.com/replayaudit/replayaudit/internal/api"
)

func TestNoVerifierIsOnAHostAtThePlaceThatItHadInTheJob(t *testing.T) {
	for _, each := range []struct{ starts, good, want string }{
		{"a b c", "a c d e f", "d e f"},
		{"a b c", "a c d", "c d a"},
		{"a b c,a c d", "a d e", "d e a"},
	} {
		c := Config{Need: 3, placed: map[placement]bool{}}
		for hosts := range strings.SplitSeq(each.starts, ",") {
			c.notePlaces(strings.Fields(hosts))
		}
		orders := c.verifiersOrders(strings.Fields(each.good))
		for _, order := range orders {
			for place, host := range order[:c.Need] {
				if c.placed[placement{host, place}] {
					t.Errorf("after %q, %v has %s at its old place", each.starts, order, host)
				}
			}
		}
		if strings.Join(orders[0][:c.Need], " ") != each.want {
			t.Errorf("after %q, the first verifier is on %v", each.starts, orders[0])
		}
	}
}

func TestTheNewestCheckpointThatIsNotWithdrawnIsProvedFirst(t *testing.T) {
	for _, each := range []struct {
		withdrawnFrom uint32
		doubt         *api.Doubtful
		want          string
	}{
		{40, nil, "30 30"},
		{20, &api.Doubtful{Dissent: true, VerifiersAgree: true}, "10 10"},
		{10, &api.Doubtful{}, "30 10 30 10"},
		{10, &api.Doubtful{Dissent: true, VerifiersAgree: true}, ""},
	} {
		var all []*api.CheckpointStatus
		for step := uint32(30); step > 0; step -= 10 {
			all = append(all, &api.CheckpointStatus{Path: fmt.Sprint(step), Withdrawn: step >= each.withdrawnFrom})
		}
		tries, tried := map[string]int{}, []string{}
		for c := chooseToProve(all, each.doubt, tries); c != nil; c = chooseToProve(all, each.doubt, tries) {
			tries[c.Path], tried = tries[c.Path]+1, append(tried, c.Path)
		}
		if got := strings.Join(tried, " "); got != each.want {
			t.Errorf("withdrawn from %d, %v: tried %q", each.withdrawnFrom, each.doubt, got)
		}
	}
}
