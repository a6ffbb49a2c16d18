package server_test

import (
	"bytes"
	"crypto/sha256"
	"hash/crc32"
	"slices"
	"testing"

	"connectrpc.com/connect"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

func TestAReportWithADigestCountsOnlyOnceTheNodeHasItsList(t *testing.T) {
	n, list := alone(t), bytes.Repeat([]byte("a chip, its host"), 100)
	reports := fixture.Reports("run", 10, pb.Grade_clean, fixture.Checkpoint(t, t.TempDir(), 10))
	send := func(withBody bool, reports ...*pb.Evidence) (*api.SubmitResponse, error) {
		for _, e := range reports {
			e.Launch = &pb.Launch{FirstAttempt: 1, Chips: list}
		}
		request, digest := submission(t, reports...), sha256.Sum256(list)
		for i, record := range request.Records {
			at := bytes.Index(record, list)
			request.Checksums = append(request.Checksums, crc32.ChecksumIEEE(record))
			request.Lists = append(request.Lists, &api.SharedList{Record: uint32(i), Offset: uint32(at), Length: uint32(len(list))})
			if !withBody {
				request.Lists[i].Digest, request.Records[i] = digest[:], slices.Delete(record, at, at+len(list))
			}
		}
		return n.Submit(t.Context(), request)
	}
	if _, err := send(false, reports...); connect.CodeOf(err) != connect.CodeNotFound {
		t.Fatalf("without the list, the answer is %v", err)
	}
	if response, err := send(true, reports[0]); err != nil || response.Receipts[0].Outcome != api.Receipt_held {
		t.Fatalf("the first report that counts gets %v, %v", response, err)
	}
	if response, err := send(false, reports[1:]...); err != nil || response.Receipts[1].Outcome != api.Receipt_settled {
		t.Fatalf("the others get %v, %v", response, err)
	}
}

func TestAListOutsideItsRecordIsRefused(t *testing.T) {
	n := alone(t)
	for _, lists := range [][]*api.SharedList{
		{{Record: 1}}, {{}, {}}, {{Offset: 1 << 31}}, {{Offset: 1, Length: 1<<32 - 1}}, {{Length: 4096}}, {{Offset: 4096, Digest: []byte("d")}},
	} {
		request := submission(t, fixture.Inquest("run", 1, 2)[0])
		request.Lists = lists
		if _, err := n.Submit(t.Context(), request); connect.CodeOf(err) != connect.CodeInvalidArgument {
			t.Errorf("%v gets %v", lists, err)
		}
	}
}
