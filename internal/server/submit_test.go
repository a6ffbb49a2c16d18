package server_test

import (
	"context"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"net/http"
	"reflect"
	"strings"
	"sync"
	"testing"

	"connectrpc.com/connect"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

func TestARecordIsHeldUntilItsCertificateIsInTheLedger(t *testing.T) {
	n := alone(t)
	reports := fixture.Reports("run", 10, pb.Grade_clean, fixture.Checkpoint(t, t.TempDir(), 10))
	for _, report := range reports[:2] {
		if got := n.submit(report).Receipts[0].Outcome; got != api.Receipt_held || n.newest(pb.Grade_clean).Path != "" {
			t.Fatalf("with too few reports: %v, %v", got, n.newest(pb.Grade_clean))
		}
	}
	for _, report := range []*pb.Evidence{reports[2], reports[0]} {
		if got := n.submit(report).Receipts[0].Outcome; got != api.Receipt_settled || n.newest(pb.Grade_clean).Step != 10 {
			t.Fatalf("with three reports: %v, %v", got, n.newest(pb.Grade_clean))
		}
	}
}

func TestARecordThatWasDamagedOnItsWayIsNotJudged(t *testing.T) {
	n := alone(t)
	request := submission(t, fixture.Inquest("run", 1, 2)[0])
	request.Checksums = []uint32{crc32.ChecksumIEEE(request.Records[0])}
	for i := range request.Records[0] {
		request.Records[0][i] ^= 1
		if _, err := n.Submit(t.Context(), request); connect.CodeOf(err) != connect.CodeUnavailable {
			t.Fatalf("with byte %d damaged: %v", i, err)
		}
		request.Records[0][i] ^= 1
	}
	_, err := n.Submit(t.Context(), request)
	fixture.Must(t, err)
}

func TestBadRecordsAreRejectedOneByOne(t *testing.T) {
	n := alone(t)
	request := submission(t, &pb.Evidence{Run: "run"}, fixture.Inquest("other", 1, 2)[0], fixture.Reports("run", 1, pb.Grade_clean, nil)[0])
	request.Records = append(request.Records, []byte{0xff})
	response, err := n.Submit(t.Context(), request)
	fixture.Must(t, err)
	for i, want := range []api.Receipt_Outcome{api.Receipt_rejected, api.Receipt_rejected, api.Receipt_settled, api.Receipt_rejected} {
		if got := response.Receipts[i]; got.Outcome != want || (got.Reason != "") != (want == api.Receipt_rejected) {
			t.Errorf("record %d: %v, want %v", i, got, want)
		}
	}
	if _, err := n.Verdicts(t.Context(), &api.VerdictsRequest{Run: "other"}); connect.CodeOf(err) != connect.CodeNotFound {
		t.Errorf("a rejected record's run: %v", err)
	}
	for want, request := range map[connect.Code]*api.SubmitRequest{
		connect.CodeInvalidArgument:   {Run: "../run"},
		connect.CodeResourceExhausted: {Run: "run", Records: [][]byte{make([]byte, api.MaxMessageBytes)}},
	} {
		if _, err := n.Submit(t.Context(), request); connect.CodeOf(err) != want {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

func TestConcurrentInquestsNameEachChipOnceInItsOwnRun(t *testing.T) {
	n := alone(t)
	const culprits = 25
	var senders sync.WaitGroup
	for culprit := 2; culprit < 2+culprits; culprit++ {
		for _, run := range []string{"a", "b", "b"} {
			for _, claim := range fixture.Inquest(run, uint32(culprit), culprit) {
				senders.Go(func() {
					if _, err := n.Submit(t.Context(), submission(t, claim)); err != nil {
						t.Error(err)
					}
				})
			}
		}
	}
	senders.Wait()
	for _, run := range []string{"a", "b"} {
		pages := 0
		all, err := client.AllVerdicts(t.Context(), run, func(ctx context.Context, request *api.VerdictsRequest) (*api.VerdictsResponse, error) {
			pages, request.PageSize = pages+1, 10
			return n.Verdicts(ctx, request)
		})
		fixture.Must(t, err)
		serials := map[string]bool{}
		for _, v := range all.Verdicts {
			serials[v.Serial] = v.Serial == fmt.Sprintf("%s/h%dw0", run, v.Step)
		}
		if len(all.Verdicts) != culprits || len(serials) != culprits || !serials[run+"/h2w0"] || pages != 3 {
			t.Errorf("run %s in %d pages: %v", run, pages, all)
		}
	}
	for request, want := range map[*api.MachineRequest]int{
		{Machine: "h2"}: 2, {Machine: "h2w0", Run: "a"}: 1, {Machine: "b/h2w0"}: 1, {Machine: "h0"}: 0,
	} {
		if got, err := n.Machine(t.Context(), request); err != nil || len(got.Verdicts) != want || got.Named != (want > 0) {
			t.Errorf("%v: %v, %v", request, got, err)
		}
	}
}

func TestARepairedChipThatFailsAgainIsNamedAgain(t *testing.T) {
	n := alone(t)
	failsAt := func(step uint32, wantVerdicts int, wantNamed bool) *api.MachineResponse {
		t.Helper()
		n.submit(fixture.Inquest("run", step, 2)...)
		record, err := n.Machine(t.Context(), &api.MachineRequest{Machine: "h2"})
		if err != nil || len(record.Verdicts) != wantVerdicts || record.Named != wantNamed {
			t.Fatalf("after step %d: %v, %v", step, record, err)
		}
		return record
	}
	failsAt(10, 1, true)
	repair := &api.RepairRequest{Machine: "h2", Note: "reseated", Verdicts: []string{failsAt(20, 1, true).Verdicts[0].Id}}
	_, err := n.Repair(t.Context(), repair)
	fixture.Must(t, err)
	failsAt(15, 1, false)
	failsAt(30, 2, true)
	_, err = n.Repair(t.Context(), repair) // A late retry answers only the first.
	fixture.Must(t, err)
	if second := failsAt(40, 2, true).Verdicts[1]; second.Step != 30 || second.Id == repair.Verdicts[0] {
		t.Errorf("the second verdict is %v", second)
	}
}

func TestPlainJSON(t *testing.T) {
	n := alone(t)
	c := n.certify(t.TempDir(), 10, pb.Grade_clean)
	n.submit(fixture.Inquest("run", 12, 2)...)
	post := func(method, body string, wantStatus int) (answer map[string]any) {
		response, err := http.Post("http://"+n.address+"/replayaudit.api.Audit/"+method, "application/json", strings.NewReader(body))
		fixture.Must(t, err)
		defer response.Body.Close()
		fixture.Must(t, json.NewDecoder(response.Body).Decode(&answer))
		if response.StatusCode != wantStatus {
			t.Fatalf("%s %s: status %d, %v", method, body, response.StatusCode, answer)
		}
		return answer
	}
	has := func(got any, want map[string]any) {
		for key, value := range want {
			if got := got.(map[string]any)[key]; !reflect.DeepEqual(got, value) {
				t.Errorf("%s is %#v, want %#v", key, got, value)
			}
		}
	}
	has(post("NewestClean", `{"run": "run"}`, 200),
		map[string]any{"attempt": 1.0, "step": 10.0, "grade": "clean", "path": c.Path, "available": true, "stale": false, "miss_chance": 0.0})
	has(post("Verdicts", `{"run": "run"}`, 200)["verdicts"].([]any)[0], map[string]any{
		"attempt": 1.0, "step": 12.0, "host": "h2", "chip": "h2w0", "claimed": "wrong", "witnesses": []any{
			map[string]any{"host": "h0", "chip": "h0w0", "fingerprint": "right"},
			map[string]any{"host": "h1", "chip": "h1w0", "fingerprint": "right"},
		},
	})
	post("NewestClean", `{"run": "nothing"}`, 404)
	post("NewestClean", `{"run": "run", "accept": "tainted"}`, 400)
	post("NewestClean", `{"run": "run", "accept": "claen"}`, 400)
}

func TestAWatchGoesOnFromItsCursor(t *testing.T) {
	n := alone(t)
	watch := func(after uint32) func() *api.WatchResponse {
		stream, err := n.Watch(t.Context(), &api.WatchRequest{Run: "run", After: after})
		fixture.Must(t, err)
		return func() *api.WatchResponse {
			for beats := 0; beats < 30 && stream.Receive(); beats++ {
				if stream.Msg().Event != nil {
					return stream.Msg()
				}
			}
			t.Fatal("no event:", stream.Err())
			return nil
		}
	}
	next := watch(0)
	n.certify(t.TempDir(), 10, pb.Grade_clean)
	first := next()
	if first.GetCheckpoint().GetStep() != 10 {
		t.Fatal(first)
	}
	n.submit(fixture.Inquest("run", 12, 2)...)
	for _, event := range []*api.WatchResponse{next(), watch(first.Cursor)()} {
		if event.GetVerdict().GetChip() != "h2w0" {
			t.Error(event)
		}
	}
}

// The run's own verdict against a witness must not come back to its judge as another run's.
func TestAWitnessThatWasNamedForALaterStepCounts(t *testing.T) {
	n := alone(t)
	later := fixture.Inquest("run", 905, 3)
	for i, host := range []int{0, 1, 3} {
		later[i].Sender, later[i].GetClaim().Chip = fixture.Chip("run", host), fixture.Chip("run", host)
	}
	n.submit(later...)
	n.submit(fixture.Inquest("run", 5, 2)...)
	status, err := n.Status(t.Context(), &api.StatusRequest{Run: "run"})
	fixture.Must(t, err)
	if named := status.Runs[0].Named; named != 2 {
		t.Errorf("%d chips are named, and not h0's and h2's", named)
	}
}
