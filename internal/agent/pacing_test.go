package agent

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/pb"
)

type node struct {
	apiconnect.AuditClient
	answer func(context.Context, *api.SubmitRequest) (*api.SubmitResponse, error)
}

func (n node) Submit(ctx context.Context, request *api.SubmitRequest) (*api.SubmitResponse, error) {
	return n.answer(ctx, request)
}

// callsOf returns when, by a simulated clock, each of some hosts of a job of 328 calls any of three nodes with one report.
func callsOf(t *testing.T, hosts int, d time.Duration, answer func(context.Context, *api.SubmitRequest) (*api.SubmitResponse, error)) (times []time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), d)
		defer cancel()
		began, mu := time.Now(), sync.Mutex{}
		report, _ := proto.Marshal(&pb.Evidence{Body: &pb.Evidence_Report{Report: &pb.Report{}}})
		var shipping sync.WaitGroup
		for range hosts {
			service, _ := client.New("a.invalid:1,b.invalid:1,c.invalid:1") // They are never dialled.
			service.Wrap(func(int, apiconnect.AuditClient) apiconnect.AuditClient {
				return node{answer: func(ctx context.Context, request *api.SubmitRequest) (*api.SubmitResponse, error) {
					mu.Lock()
					times = append(times, time.Since(began))
					mu.Unlock()
					return answer(ctx, request)
				}}
			})
			m := NewMemory("run", nil, "", service, nil)
			m.Add(328, false, report)
			shipping.Go(func() { m.Ship(ctx) })
		}
		shipping.Wait()
	})
	return times
}

func TestAnAgentWaitsAsLongAsTheServiceSays(t *testing.T) {
	for name, answer := range map[string]func(context.Context, *api.SubmitRequest) (*api.SubmitResponse, error){
		"turned away": func(context.Context, *api.SubmitRequest) (*api.SubmitResponse, error) {
			return nil, api.Busy(20 * time.Second)
		},
		"held": func(_ context.Context, request *api.SubmitRequest) (*api.SubmitResponse, error) {
			return &api.SubmitResponse{Receipts: slices.Repeat([]*api.Receipt{{}}, len(request.Records)), PauseS: 20}, nil
		},
	} {
		if times := callsOf(t, 1, 30*time.Second, answer); len(times) != 2 || times[1]-times[0] < 15*time.Second {
			t.Errorf("%s, it calls at %v", name, times)
		}
	}
}

func TestTheHostsOfAJobCallLessAndLessWhileTheServiceIsSilent(t *testing.T) {
	times := callsOf(t, 328, 2*time.Minute, func(ctx context.Context, _ *api.SubmitRequest) (*api.SubmitResponse, error) {
		<-ctx.Done()
		return nil, connect.NewError(connect.CodeDeadlineExceeded, errors.New("paused"))
	})
	// Each makes about three. Asking three nodes every 4 s would make 45 calls a minute.
	if late := len(slices.DeleteFunc(times, func(at time.Duration) bool { return at < time.Minute })); late < 328 || late > 6*328 {
		t.Errorf("in the second minute, 328 hosts make %d calls", late)
	}
}

func TestAHostMakesFewRoutineCallsAtOnceAndNoAccusationWaitsForThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var routine, accusing atomic.Int32
		service, _ := client.New("a.invalid:1") // It is never dialled.
		service.Wrap(func(int, apiconnect.AuditClient) apiconnect.AuditClient {
			return node{answer: func(ctx context.Context, request *api.SubmitRequest) (*api.SubmitResponse, error) {
				map[bool]*atomic.Int32{true: &accusing, false: &routine}[slices.ContainsFunc(request.Records, api.Accuses)].Add(1)
				<-ctx.Done()
				return nil, ctx.Err()
			}}
		})
		report, _ := proto.Marshal(&pb.Evidence{Body: &pb.Evidence_Report{Report: &pb.Report{}}})
		claim, _ := proto.Marshal(&pb.Evidence{Body: &pb.Evidence_Claim{Claim: &pb.Claim{}}})
		var runs []*Memory
		for i := range 50 {
			runs = append(runs, NewMemory(fmt.Sprint("run", i), nil, "", service, nil))
			runs[i].shipper.agent = runs[0].shipper.agent
			runs[i].Add(1, false, report)
			go runs[i].Ship(t.Context())
			time.Sleep(10 * time.Millisecond)
		}
		runs[49].Add(0, false, claim)
		if synctest.Wait(); routine.Load() != routineCalls || accusing.Load() != 1 {
			t.Errorf("%d routine calls are under way, and %d that accuse", routine.Load(), accusing.Load())
		}
	})
}

func TestTheRetriesOfAHugeJobAreNoMoreThanThoseOfALargeOne(t *testing.T) {
	for _, hosts := range []senders{16_384, 131_072} {
		var sum time.Duration
		for range hosts {
			sum += hosts.delayAfter(maxDoublings)
		}
		if perS := float64(hosts) / (sum / time.Duration(hosts)).Seconds(); perS > 2500 {
			t.Errorf("%d hosts make %.0f calls a second", hosts, perS)
		}
	}
}
