package etcd

import (
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/raft/v3/raftpb"
)

// maxPatience keeps one long stall from holding up the next election as long again.
const maxPatience = 5 * time.Second

// patientCandidate stops raft's clock for as long as its own vote took to sync, since the voters must now sync theirs.
// On disks that are slower than the election's timeout, every candidate would otherwise give up before the first answer.
type patientCandidate struct {
	storage.Storage
	self, term uint64
	ticker     *time.Ticker
	tick       time.Duration
}

// bePatient must be called before the server starts.
func bePatient(server *etcdserver.EtcdServer, tick time.Duration) {
	log := private[storage.Storage](server, "r", "storage")
	*log = &patientCandidate{Storage: *log, self: uint64(server.MemberID()), ticker: *private[*time.Ticker](server, "r", "ticker"), tick: tick}
}

func (p *patientCandidate) Save(state raftpb.HardState, entries []raftpb.Entry) error {
	began := time.Now()
	err := p.Storage.Save(state, entries)
	if took := time.Since(began); state.Term > p.term && state.Vote == p.self && took > p.tick {
		p.ticker.Stop()
		time.AfterFunc(min(took, maxPatience), func() { p.ticker.Reset(p.tick) })
	}
	p.term = max(p.term, state.Term)
	return err
}
