package judge

import (
	"slices"

	"github.com/replayaudit/replayaudit/internal/fact"
)

// These bound a run's memory, and the time to look up a chip. A job of a million chips has room to replace each once.
const (
	maxStays        = 1 << 21
	maxStaysOfAHost = 1 << 12
)

// rosters says which chips each launch had. It keeps no launch's list, only each chip's stays, so a restart on the
// same chips takes no memory. Launches are numbered in the order of the stream.
type rosters struct {
	byHost map[fact.Half][]stay
	stays  int
	// firstHost has the host on which each serial was first listed, and laterHosts any others.
	firstHost  map[fact.Half]fact.Half
	laterHosts map[fact.Half][]fact.Half
	// lastHeir has, for each launch, the last of the unbroken row that inherited its chips. A row shares one value.
	lastHeir []*uint32
	// overfull has the launches with a chip that did not fit. They may have had any.
	overfull map[uint32]bool
}

// stay is a chip's time in the launches from first to last. Unless it has left, it is in their heirs too.
type stay struct {
	serial      fact.Half
	first, last uint32
	left        bool
}

// begin adds a launch, and returns its number.
func (rs *rosters) begin(inherits bool) uint32 {
	number, last := uint32(len(rs.lastHeir)), new(uint32)
	if number == 0 {
		rs.byHost, rs.overfull = map[fact.Half][]stay{}, map[uint32]bool{}
		rs.firstHost, rs.laterHosts = map[fact.Half]fact.Half{}, map[fact.Half][]fact.Half{}
	} else if inherits {
		last = rs.lastHeir[number-1]
	}
	*last, rs.lastHeir = number, append(rs.lastHeir, last)
	return number
}

func (rs *rosters) newest() uint32 { return uint32(len(rs.lastHeir) - 1) }

// end returns the last launch of a stay so far.
func (rs *rosters) end(s stay) uint32 {
	if s.left {
		return s.last
	}
	return *rs.lastHeir[s.last]
}

// stayIn returns nil if a launch does not have the chip.
func (rs *rosters) stayIn(number uint32, chip fact.Chip) *stay {
	stays, serial := rs.byHost[chip.Host()], chip.Serial()
	for i := len(stays) - 1; i >= 0; i-- {
		if s := &stays[i]; s.serial == serial && s.first <= number && number <= rs.end(*s) {
			return s
		}
	}
	return nil
}

func (rs *rosters) mayHave(number uint32, chip fact.Chip) bool {
	return rs.stayIn(number, chip) != nil || rs.overfull[number]
}

// join adds a chip to a launch. If that is not the newest, later ones do not inherit it.
func (rs *rosters) join(number uint32, chip fact.Chip) {
	if rs.mayHave(number, chip) {
		return
	}
	isLate, host := number != rs.newest(), chip.Host()
	if before := rs.stayIn(number-1, chip); before != nil {
		before.last, before.left = number, isLate
	} else if rs.stays < maxStays && len(rs.byHost[host]) < maxStaysOfAHost {
		rs.noteHost(chip)
		rs.byHost[host], rs.stays = append(rs.byHost[host], stay{chip.Serial(), number, number, isLate}), rs.stays+1
	} else {
		rs.overfull[number] = true
	}
}

func (rs *rosters) noteHost(chip fact.Chip) {
	serial, host := chip.Serial(), chip.Host()
	if _, known := rs.firstHost[serial]; !known {
		rs.firstHost[serial] = host
	} else if !slices.ContainsFunc(rs.byHost[host], func(s stay) bool { return s.serial == serial }) {
		rs.laterHosts[serial] = append(rs.laterHosts[serial], host)
	}
}

// hostsOf returns those on which any launch has listed a serial.
func (rs *rosters) hostsOf(serial fact.Half) []fact.Half {
	if first, known := rs.firstHost[serial]; known {
		return append([]fact.Half{first}, rs.laterHosts[serial]...)
	}
	return nil
}

// leave takes an inherited chip out of the newest launch.
func (rs *rosters) leave(chip fact.Chip) {
	if s := rs.stayIn(rs.newest(), chip); s != nil && s.last < rs.newest() {
		s.last, s.left = rs.newest()-1, true
	}
}

// inherited yields the newest launch's chips that it has only from the one before.
func (rs *rosters) inherited(yield func(fact.Chip) bool) {
	for host, stays := range rs.byHost {
		for _, s := range stays {
			if s.last < rs.newest() && rs.end(s) == rs.newest() && !yield(fact.ChipFrom(s.serial, host)) {
				return
			}
		}
	}
}
