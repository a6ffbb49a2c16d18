package server

import (
	"context"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
)

// clockTimeout is how long an operator's order waits for the other nodes' clocks.
const clockTimeout = 200 * time.Millisecond

// greetPeers returns the answers of the other nodes that give one in time. That of an older release has only its name.
func (s *server) greetPeers(ctx context.Context, timeout time.Duration) []*api.HelloResponse {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	status := s.ledger.Status()
	answers := make([]*api.HelloResponse, len(status.Members))
	var group sync.WaitGroup
	for i, peer := range status.Members {
		if peer.Name == status.Name {
			continue
		}
		group.Go(func() {
			hello, err := apiconnect.NewAuditClient(s.ledger.PeerClient(), s.ledger.PeerURL(peer)).Hello(ctx, &api.HelloRequest{})
			if answers[i] = hello; connect.CodeOf(err) == connect.CodeUnimplemented {
				answers[i] = &api.HelloResponse{Node: peer.Name}
			}
		})
	}
	group.Wait()
	return slices.DeleteFunc(answers, func(hello *api.HelloResponse) bool { return hello == nil })
}

// agreedTime returns the median of the nodes' clocks. Hosts' times are compared with that of a repair or a lift, so one
// wrong clock must not set it. Of two it takes the later, which errs towards doubt.
func agreedTime(peers []*api.HelloResponse) *timestamppb.Timestamp {
	times := []time.Time{time.Now()}
	for _, hello := range peers {
		if hello.Time != nil {
			times = append(times, hello.Time.AsTime())
		}
	}
	slices.SortFunc(times, time.Time.Compare)
	return timestamppb.New(times[len(times)/2])
}
