package judge

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/replayaudit/replayaudit/internal/pb"
)

func TestManyLaunchesTakeBoundedMemoryAndLoseNoDoubt(t *testing.T) {
	t.Parallel()
	launchOf := func(attempt uint32) *pb.Launch {
		return &pb.Launch{FirstAttempt: attempt, Chips: binary.BigEndian.AppendUint32(make([]byte, chipIDBytes-4), attempt)}
	}
	ls := launches{faultyAt: func(id ChipID, _ time.Time) string { return map[uint64]string{2: "faulty"}[id.Host] }}
	for attempt := uint32(maxSpans + 3); attempt > 0; attempt-- {
		ls.apply(&pb.Entry{Launch: launchOf(attempt)})
	}
	if doubted := ls.inDoubt(); len(ls.all) != maxSpans || len(doubted) != 1 || !doubted.cover(namedSpan("", 2, 2)) || doubted[0].last.attempt != 4 {
		t.Errorf("of %d launches, these are in doubt: %v", len(ls.all), doubted)
	}
	for attempt := uint32(1); attempt <= maxSpans+3; attempt++ {
		if ls.isNew(launchOf(attempt)) {
			t.Errorf("the launch of attempt %d would never settle", attempt)
		}
	}
}
