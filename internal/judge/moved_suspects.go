package judge

import (
	"slices"

	"github.com/replayaudit/replayaudit/internal/pb"
)

// A suspected or named chip may come back under another host's name. That host is then kept out too, so only its own word counts.

const maxHeldMoves = 256

// SuspectedAs returns the unrepaired lone suspects and named chips whose serial has a hash, as in ChipID. Each has the id of
// its suspicion or verdict as its name. It leaves out a verdict whose evidence is later than a time that is not 0.
type SuspectedAs func(serial uint64, beforeS float64) []*pb.Chip

type movedSuspects struct {
	suspectedAs SuspectedAs
	// all are as MovedSuspects returns them. Readers share the slice, so it is only appended to.
	all, held []*pb.Chip
	// holders has, by a serial's hash, the last host to have said that it has that chip, in case a suspicion comes late.
	// It is only in memory, or the ledger would grow by every host of every start.
	holders *boundedMap[uint64, holder]
}

type holder struct {
	host    string
	attempt uint32
}

// HeedSuspects tells a new judge where to learn of lone suspects, its own included.
func (j *Judge) HeedSuspects(suspectedAs SuspectedAs) { j.moved.suspectedAs = suspectedAs }

// MovedSuspects returns the hosts that have said they have another host's suspected chip, each with that
// suspicion's id as its name. A later suspicion of the chip says nothing of them.
func (j *Judge) MovedSuspects() []*pb.Chip { return slices.Clip(j.moved.all) }

func listsChip(all []*pb.Chip, chip *pb.Chip) bool {
	return slices.ContainsFunc(all, func(other *pb.Chip) bool { return keyOfChip(other) == keyOfChip(chip) })
}

// sendersChips returns the chips that a report's sender says it has.
func (m *movedSuspects) sendersChips(ev *pb.Evidence) []ChipID {
	if m.suspectedAs == nil || ev.GetReport() == nil {
		return nil
	}
	sender := IDOf(ev.Sender.Host, ev.Sender.Serial)
	var own []ChipID
	for packed := range slices.Chunk(ev.Launch.GetChips(), chipIDBytes) {
		if id := unpack(packed); id.Host == sender.Host {
			own = append(own, id)
		}
	}
	return append(own, sender)
}

// newIn returns such a chip of a record's sender that the ledger lacks, or nil.
func (m *movedSuspects) newIn(ev *pb.Evidence) *pb.Chip {
	for _, id := range m.sendersChips(ev) {
		for _, suspect := range m.suspectedAs(id.Serial, ev.WrittenS) {
			if chip := (&pb.Chip{Host: ev.Sender.Host, Name: suspect.Name, Serial: suspect.Serial}); suspect.Host != chip.Host && !listsChip(m.all, chip) {
				return chip
			}
		}
	}
	return nil
}

// hold keeps what a record adds. What does not fit comes again, because the record is not settled.
func (m *movedSuspects) hold(ev *pb.Evidence) {
	if chip := m.newIn(ev); chip != nil && len(m.held) < maxHeldMoves && !listsChip(m.held, chip) {
		m.held = append(m.held, chip)
	}
	attempt := ev.GetReport().GetLineage().GetAttempt()
	for _, id := range m.sendersChips(ev) {
		// The word of a host that the ledger gets now is used up: a repair must let that host back in.
		if last, _ := m.holders.get(id.Serial); last.attempt < attempt && len(m.suspectedAs(id.Serial, ev.WrittenS)) == 0 {
			m.holders.put(id.Serial, holder{ev.Sender.Host, attempt})
		}
	}
}

// recall holds the other hosts that have reported the chips of a new suspicion or verdict in a later attempt.
func (m *movedSuspects) recall(id string, attempt uint32, chips ...*pb.Chip) {
	for _, chip := range chips {
		if last, _ := m.holders.get(hashOf(chip.Serial)); chip.Serial != "" && last.attempt > attempt && last.host != chip.Host {
			m.held = append(m.held, &pb.Chip{Host: last.host, Name: id, Serial: chip.Serial})
		}
	}
}

func (j *Judge) proposeMovedSuspects(p *proposal) {
	m := &j.moved
	m.held = slices.DeleteFunc(m.held, func(chip *pb.Chip) bool { return listsChip(m.all, chip) })
	for _, chip := range m.held {
		p.add(&pb.Entry{Body: &pb.Entry_Facts{Facts: j.facts}, MovedSuspect: chip})
	}
}
