package server_test

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/ledger"
	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/server"
	"github.com/replayaudit/replayaudit/internal/version"
)

func TestTrustIsRecordedBehindAnEntryThatOlderNodesStopAt(t *testing.T) {
	t.Parallel()
	l := openLedger(t)
	n := startNode(t, l, server.Config{})
	trusted := n.certify(t.TempDir(), 10, pb.Grade_clean)
	n.submit(fixture.MissedError("run", 50, 2)...)
	status, err := n.Status(t.Context(), &api.StatusRequest{Run: "run"})
	fixture.Must(t, err)
	_, err = n.LiftHalt(t.Context(), &api.LiftHaltRequest{Run: "run", Halt: status.Runs[0].HaltId, Note: "note", Trusted: trusted.Path})
	fixture.Must(t, err)

	stored, err := l.Read(t.Context(), "run/run", 1, ledger.MaxPageEntries)
	fixture.Must(t, err)
	for _, each := range stored {
		var e pb.Entry
		if fixture.Must(t, proto.Unmarshal(each.Data, &e)); e.GetRules().GetNumber() == version.RulesOfTrust {
			return
		} else if e.GetHaltLifted() != nil {
			break
		}
	}
	t.Error("an older node would read the lift")
}

func TestALiftThatWasHeldUpReplacesNoLaterChoice(t *testing.T) {
	n, folder := alone(t), t.TempDir()
	early, late := n.certify(folder, 20, pb.Grade_clean), n.certify(folder, 40, pb.Grade_clean)
	n.submit(fixture.MissedError("run", 50, 2)...)
	request := &api.LiftHaltRequest{Run: "run", Halt: n.status().Runs[0].HaltId, Note: "note", Trusted: early.Path}
	lifted, err := n.LiftHalt(t.Context(), request)
	fixture.Must(t, err)
	request.Trusted = late.Path
	if _, err := n.LiftHalt(t.Context(), request); err == nil || n.newest(pb.Grade_clean).Step != 20 {
		t.Error("it has replaced a choice that it did not know of")
	}
	request.Replaces = lifted.Time
	if _, err := n.LiftHalt(t.Context(), request); err != nil || n.newest(pb.Grade_clean).Step != 40 {
		t.Errorf("the operator cannot choose again: %v", err)
	}
}

func TestAnOperatorCanTrustACheckpointThatIsTooOldToBeListed(t *testing.T) {
	t.Parallel()
	for _, count := range []uint32{4096, 6000} {
		l, folder := openLedger(t), t.TempDir()
		n := startNode(t, l, server.Config{})
		old := n.certify(folder, 1, pb.Grade_clean)
		var later [][]byte
		for step := uint32(2); step <= count; step++ {
			path := fmt.Sprint(folder, "/pruned-", step)
			c := &pb.Certificate{Id: path, Path: path, Attempt: 1, Step: step, Grade: pb.Grade_clean, Earned: pb.Grade_clean}
			data, err := proto.Marshal(&pb.Entry{Body: &pb.Entry_Certificate{Certificate: c}})
			fixture.Must(t, err)
			later = append(later, data)
		}
		for page := range slices.Chunk(later, 64) {
			fixture.Eventually(t, "the certificates are recorded", func() bool {
				head, _ := l.Head(t.Context(), "run/run")
				_, err := l.Append(t.Context(), "run/run", head, page...)
				return err == nil
			})
		}
		n.submit(fixture.MissedError("run", count+1, 2)...)
		request := &api.LiftHaltRequest{Run: "run", Halt: n.status().Runs[0].HaltId, Note: "note", Trusted: old.Path + "0"}
		if _, err := n.LiftHalt(t.Context(), request); err == nil {
			t.Fatal("a path that never was a checkpoint is trusted")
		}
		request.Trusted = old.Path
		fixture.Eventually(t, "the halt is lifted", func() bool { _, err := n.LiftHalt(t.Context(), request); return err == nil })
		for _, each := range []*node{n, startNode(t, l, server.Config{})} {
			each.recommends(old)
		}
	}
}
