package synthetic

import (
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/judge"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// The library's own constants.
const (
	chipIDBytes     = 16
	chipsPerPart    = 1024
	maxChipsPerPart = 16384
)

// launch is one start of a job, from which each host's list of chips follows, as in the library's rendezvous.py.
type launch struct {
	Head           []byte   // A Launch without its chips.
	Parts          [][]byte // Each is shared by many hosts.
	SlotOf         map[int]int
	WorkersPerHost int
}

func (c chip) id(run string) []byte {
	named := c.of(run)
	id := judge.IDOf(named.Host, named.Serial).Packed()
	return id[:]
}

// newLaunch describes the start that the job's next attempt begins.
func (j *Job) newLaunch() *launch {
	head := &pb.Launch{FirstAttempt: j.attempts + 1, BeganS: nowS()}
	if j.lineage.Step > 0 && j.lineage.Grade == pb.Grade_clean {
		head.ProvedAttempt = j.lineage.Attempt
	}
	chips := len(j.slots) * j.WorkersPerHost
	l := &launch{Parts: make([][]byte, min((chips+chipsPerPart-1)/chipsPerPart, len(j.slots))), SlotOf: j.slotOf, WorkersPerHost: j.WorkersPerHost}
	head.ChipCount = uint32(chips)
	l.Head, _ = proto.Marshal(head)
	for p := range l.Parts {
		l.Parts[p] = make([]byte, 0, chipIDBytes*min(chips/len(l.Parts)+1, maxChipsPerPart))
	}
	p := 0
	for _, ids := range j.ids {
		for ; len(ids) > 0; ids = ids[chipIDBytes:] {
			if len(l.Parts[p]) < chipIDBytes*maxChipsPerPart {
				l.Parts[p] = append(l.Parts[p], ids[:chipIDBytes]...)
			}
			if p++; p == len(l.Parts) {
				p = 0
			}
		}
	}
	return l
}

// listingSlots returns how many of the first hosts send their launch with a record.
func listingSlots(e *pb.Evidence) int {
	r := e.GetReport()
	switch grade := r.GetLineage().GetGrade(); {
	case r.GetCheckpoint() != nil:
		return int(r.Hosts)
	case !r.GetEnded() && (grade == pb.Grade_sampled || grade == pb.Grade_screened):
		return heartbeatHosts
	}
	return 0
}

var launchField, chipsField = api.NumberOf(&pb.Evidence{}, "launch"), api.NumberOf(&pb.Launch{}, "chips")

// of returns the pieces of an encoded Evidence with just a host's launch. They share its part, to save memory.
func (l *launch) of(run string, host int) [][]byte {
	slot, parts := l.SlotOf[host], len(l.Parts)
	var own []byte
	for index := range l.WorkersPerHost {
		if rank := slot*l.WorkersPerHost + index; rank%parts != slot%parts || rank/parts >= maxChipsPerPart {
			own = append(own, chip{host, index}.id(run)...)
		}
	}
	part := l.Parts[slot%parts]
	begin := func(field protowire.Number, length int) []byte {
		return protowire.AppendVarint(protowire.AppendTag(nil, field, protowire.BytesType), uint64(length))
	}
	head := slices.Concat(l.Head, begin(chipsField, len(part)+len(own)))
	return [][]byte{begin(launchField, len(head)+len(part)+len(own)), head, part, own}
}

func nowS() float64 { return float64(time.Now().UnixMicro()) / 1e6 }
