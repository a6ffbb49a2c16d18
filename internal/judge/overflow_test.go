package judge

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/replayaudit/replayaudit/internal/pb"
)

func TestMoreOpenAlarmsThanTheJudgeHoldsTaintNoSoundRun(t *testing.T) {
	t.Parallel()
	t.Run("unanswered", func(t *testing.T) {
		const steps = maxHeldWeight + maxCases // The first ones are recorded, and not held.
		s := newSession(t)
		s.falseAlarms(steps, func(i uint32) point { return point{1, 1 + i} })
		s.certify(&pb.Point{Attempt: 1, Step: steps})
		s.expectOffer(fmt.Sprint("1/", steps))
	})
	t.Run("late", func(t *testing.T) {
		const attempts = maxCases + 1
		s := newSession(t)
		job := s.chainFrom("1/1")
		s.send(job.train(2, 1+attempts)...)
		s.send(job.checkpoint()...)
		s.expectOffer("1026/1026")
		s.falseAlarms(attempts, func(i uint32) point { return point{2 + i, 2 + i} })
		s.expectOffer("1026/1026")
	})
}

// falseAlarms raises some alarms, and only then shows that all were harmless.
func (s *session) falseAlarms(count uint32, at func(uint32) point) {
	var alarms, files []*pb.Evidence
	for i := range count {
		records := inquest(at(i).attempt, at(i).step, wrongChecker)
		alarms, files = append(alarms, records[0]), append(files, records[3:5]...)
	}
	s.send(alarms...)
	s.expectOffer("nothing")
	s.send(files...)
	for tries := 0; len(s.spooled) > 0; tries++ {
		if s.resend(); tries == 50 {
			s.Fatalf("%d records are held", len(s.spooled))
		}
	}
}

func TestANamingReachesTheOldestOfHalfAMillionChips(t *testing.T) {
	t.Parallel()
	j, chips := New("run", nil), uint64(0)
	ls := &j.launches
	for i, count := range []int{1, 1 << 19} {
		l := &pb.Launch{FirstAttempt: uint32(1 + i)}
		for range count {
			chips++
			l.Chips = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(l.Chips, chips), chips)
		}
		ls.apply(&pb.Entry{Launch: l})
	}
	castsDoubt := func(serial uint64) bool {
		ls.faultyAt = func(id ChipID, _ time.Time) string {
			if id.Serial == serial {
				return "faulty"
			}
			return ""
		}
		j.Reconsider([]ChipID{{serial, serial}})
		return len(ls.inDoubt()) > 0
	}
	if !castsDoubt(1) || !castsDoubt(chips) || castsDoubt(chips+1) {
		t.Errorf("the oldest casts doubt: %v; the newest: %v; a stranger: %v", castsDoubt(1), castsDoubt(chips), castsDoubt(chips+1))
	}
}

func TestALateAlarmInACrowdOutlastsAFailoverAndTheAlarmsBeforeIt(t *testing.T) {
	const steps = crowdedAt + 1
	s := newSession(t)
	s.certify(&pb.Point{Attempt: 1, Step: steps})
	for step := range uint32(steps) {
		s.send(inquest(1, 1+step, wrongChecker)[0])
	}
	s.failover()
	for step := range uint32(steps) {
		s.expectOffer("nothing")
		s.send(inquest(1, 1+step, wrongChecker)[3:5]...)
	}
	s.expectOffer(fmt.Sprint("1/", steps))
}
