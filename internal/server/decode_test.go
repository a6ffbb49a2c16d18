package server

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/judge"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// FuzzDecode checks that the decoder's sharing of reports gives the same result as plain decoding.
func FuzzDecode(f *testing.F) {
	encode := func(e *pb.Evidence) []byte {
		e.Dropped = 7
		data, _ := proto.Marshal(e)
		return data
	}
	reports, claim := fixture.Reports("run", 1, pb.Grade_clean, nil), encode(fixture.Inquest("run", 1, 0)[0])
	first, other := encode(reports[0]), encode(fixture.Reports("run", 2, pb.Grade_tainted, nil)[0])
	for _, record := range [][]byte{
		first, encode(reports[1]), other, claim, first[:len(first)-3],
		slices.Concat(first, other), slices.Concat(first, claim), slices.Concat(claim, first),
	} {
		f.Add(record)
	}
	var d decoder
	f.Fuzz(func(t *testing.T, record []byte) {
		want := &pb.Evidence{}
		valid := proto.Unmarshal(record, want) == nil && want.Run == "run" && judge.Validate(want) == nil
		if got, err := d.decode("run", record); (err == nil) != valid || valid && !proto.Equal(got, want) {
			t.Errorf("got %v, %v; want %v", got, err, want)
		}
	})
}
