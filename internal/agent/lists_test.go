package agent_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"github.com/replayaudit/replayaudit/internal/agent"
	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// reportWithPart returns a report with a part of 1,024 chips, and then its host's own.
func reportWithPart(host int) *pb.Evidence {
	e := fixture.Reports("run", 10, pb.Grade_screened, nil)[0]
	e.Launch = &pb.Launch{FirstAttempt: 1, BeganS: float64(host)}
	for i := range 1024 + 8 {
		e.Launch.Chips = fmt.Appendf(e.Launch.Chips, "%08d%08d", i, map[bool]int{true: i, false: 5000 + host}[i < 1024])
	}
	return e
}

func TestAListOfChipsIsSentOnlyWhenTheNodeAsks(t *testing.T) {
	var mu sync.Mutex
	known, sentBytes := map[string][]byte{}, []int{}
	config := scripted(t, func(_ context.Context, request *api.SubmitRequest) (*api.SubmitResponse, error) {
		mu.Lock()
		defer mu.Unlock()
		for _, l := range request.Lists {
			record := request.Records[l.Record]
			if sentBytes = append(sentBytes, len(record)); l.Digest == nil {
				digest := sha256.Sum256(record[l.Offset:][:l.Length])
				known[string(digest[:])] = record[l.Offset:][:l.Length]
			} else if list := known[string(l.Digest)]; list == nil {
				return nil, connect.NewError(connect.CodeNotFound, errors.New("send it"))
			} else if crc32.ChecksumIEEE(slices.Concat(record[:l.Offset], list, record[l.Offset:])) != request.Checksums[l.Record] {
				t.Error("the list does not give the record back")
			}
		}
		return all(api.Receipt_settled, request), nil
	})
	start(t, config)
	for host := range 3 {
		fixture.Spool(t, config.Spool, reportWithPart(1+host))
		fixture.Eventually(t, "the report is settled", func() bool { return fixture.Count(config.Spool, "outbox") == 0 })
	}
	mu.Lock()
	defer mu.Unlock()
	if isWhole := func(bytes int) bool { return bytes > 512 }; len(known) != 1 || slices.IndexFunc(sentBytes, isWhole) < 1 || isWhole(sentBytes[len(sentBytes)-1]) {
		t.Errorf("it sent records of %v bytes, with %d lists", sentBytes, len(known))
	}
}

func TestAnOlderServiceGetsTheWholeList(t *testing.T) {
	var got atomic.Bool
	report := reportWithPart(1)
	config := scripted(t, func(_ context.Context, request *api.SubmitRequest) (*api.SubmitResponse, error) {
		for i, record := range request.Records {
			if crc32.ChecksumIEEE(record) != request.Checksums[i] { // All that 0.4.0.dev6 does about a list that is left out.
				return nil, connect.NewError(connect.CodeUnavailable, errors.New(`a record was damaged on its way from agent "h0"`))
			}
			got.Store(bytes.Contains(record, report.Launch.Chips))
		}
		return all(api.Receipt_settled, request), nil
	})
	fixture.Spool(t, config.Spool, report)
	untilIdle(t, config)
	if !got.Load() || fixture.Count(config.Spool, "outbox")+fixture.Count(config.Spool, "set-aside") > 0 {
		t.Error("it did not")
	}
}

func TestAReportThatIsToldToWaitIsKeptAndHoldsUpNoClaim(t *testing.T) {
	var turnedAway atomic.Int32
	config := scripted(t, func(_ context.Context, request *api.SubmitRequest) (*api.SubmitResponse, error) {
		if !slices.ContainsFunc(request.Records, api.Accuses) {
			turnedAway.Add(1)
			return nil, api.Busy(api.MaxWait)
		}
		return all(api.Receipt_settled, request), nil
	})
	fixture.Spool(t, config.Spool, reportWithPart(1))
	start(t, config)
	fixture.Eventually(t, "the report is turned away", func() bool { return turnedAway.Load() > 0 })
	fixture.Spool(t, config.Spool, fixture.Inquest("run", 1, 2)[0])
	fixture.Eventually(t, "only the claim is settled", func() bool { return fixture.Count(config.Spool, "outbox") <= 1 })
	if trouble := agent.Trouble(config.Spool); trouble != "" || fixture.Count(config.Spool, "set-aside") > 0 {
		t.Errorf("a busy service counts as trouble: %s", trouble)
	}
}
