package ledger

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/replayaudit/replayaudit/internal/ledger/etcd"
)

// A ticket is a raft member ID. A node draws a new one each time it asks to take part, keeps it in
// memory only, and runs etcd under it at most once. So no node is ever asked to honour a vote or an
// acknowledgement that it would have to remember from its disk.
type ticket uint64

func newTicket() ticket {
	var b [8]byte
	rand.Read(b[:])
	return ticket(binary.BigEndian.Uint64(b[:])>>2 | 1<<62) // never 0, nor one of raft's reserved IDs
}

// clashes reports whether etcd could confuse two members' requests: it tags them with 16 bits of the ID.
func (t ticket) clashes(other ticket) bool { return uint16(t) == uint16(other) }

// A seat is a configured node and the ticket that votes for it now.
type seat struct {
	Peer
	Ticket ticket `json:"ticket"`
}

// rosterStream holds the cluster's own configuration; its last entry is in force.
const rosterStream = ".roster"

// A roster is the configured cluster. Raft's membership follows it, one seat at a time.
type roster struct {
	// History names the ledger's past. An override extends it with "/" and a new name.
	History string `json:"history"`
	// Generation counts cold starts, and ClusterID keeps each one's raft traffic apart.
	Generation uint64 `json:"generation"`
	ClusterID  uint64 `json:"cluster_id"`
	Seats      []seat `json:"seats"`
	// Out and In are the change that led to this roster.
	Out seat `json:"out,omitzero"`
	In  seat `json:"in,omitzero"`
}

func majority(of int) int { return of/2 + 1 }

// firstTerm lies above every raft term of earlier generations, so logs compare across cold starts.
func (r roster) firstTerm() uint64 { return r.Generation << 32 }

func (r roster) peers() []Peer {
	peers := make([]Peer, len(r.Seats))
	for i, s := range r.Seats {
		peers[i] = s.Peer
	}
	return peers
}

func (r roster) seat(name string) seat {
	for _, s := range r.Seats {
		if s.Name == name {
			return s
		}
	}
	return seat{}
}

// with gives the named seat to in, which adds a node, replaces its ticket or, if in is zero, removes it.
func (r roster) with(name string, in seat) (roster, error) {
	r.Out, r.In, r.Seats = r.seat(name), in, slices.Clone(r.Seats)
	switch i := slices.Index(r.Seats, r.Out); {
	case in != seat{} && slices.ContainsFunc(r.Seats, func(s seat) bool { return s.Ticket.clashes(in.Ticket) }):
		return r, fmt.Errorf("%w: %s must draw another ticket; try again", ErrUnavailable, name)
	case i < 0:
		r.Seats = append(r.Seats, in)
	case in == seat{}:
		r.Seats = slices.Delete(r.Seats, i, i+1)
	default:
		r.Seats[i] = in
	}
	return r, checkPeers(r.peers())
}

func (r roster) encode() []byte {
	data, _ := json.Marshal(r) // plain fields cannot fail
	return data
}

func decodeRoster(data []byte) (r roster, err error) {
	if err := json.Unmarshal(data, &r); err != nil {
		return r, fmt.Errorf("%w: no readable roster: %w", ErrDamaged, err)
	}
	return r, nil
}

func (n peerNet) raftMember(s seat) etcd.Member {
	return etcd.Member{ID: uint64(s.Ticket), Name: s.Name, URL: n.url(s.Addr)}
}

// readRoster reads this member's copy, which may be behind.
func (m *member) readRoster(ctx context.Context) (roster, Head, error) {
	head, err := m.head(ctx, rosterStream)
	if err != nil {
		return roster{}, head, err
	}
	page, err := m.read(ctx, rosterStream, head.Seq, 1)
	if err != nil {
		return roster{}, head, err
	}
	if len(page) == 0 {
		return roster{}, head, m.fail(fmt.Errorf("%w: the roster is missing", ErrDamaged))
	}
	r, err := decodeRoster(page[0].Data)
	return r, head, err
}

// changeSeat records one change of the roster that ends at head, and carries it out.
//
// Raft cannot make a change of members conditional, so two leaders in turn could each take a member
// out and leave a quorum smaller than a majority of the seats. The append is the lock: it succeeds
// only if no other change was recorded since the one that we have just seen finished.
func (m *member) changeSeat(ctx context.Context, r roster, head Head, name string, in seat) error {
	next, err := r.with(name, in)
	if err != nil {
		return err
	}
	if err := m.finishChange(ctx, r); err != nil {
		return err
	}
	if _, err := m.append(ctx, rosterStream, head, next.encode()); err != nil {
		return err
	}
	return m.finishChange(ctx, next)
}

// finishChange brings raft's membership up to r. Anyone may run it, however late: etcd adds a given
// ID at most once and removes it at most once, so a repeated step does nothing.
func (m *member) finishChange(ctx context.Context, r roster) error {
	ctx, cancel := m.bound(ctx)
	defer cancel()
	gone := func(s seat) bool { return s == seat{} || m.etcd.WasRemoved(uint64(s.Ticket)) }
	remove := func() (err error) {
		if !gone(r.Out) {
			err = m.etcd.Remove(ctx, uint64(r.Out.Ticket))
		}
		return err
	}
	add := func() (err error) {
		if !gone(r.In) && !m.etcd.IsMember(uint64(r.In.Ticket)) {
			err = m.etcd.Add(ctx, m.net.raftMember(r.In))
		}
		return err
	}
	freeAddress := func() (err error) { // etcd refuses two members with one URL
		if !gone(r.Out) && !gone(r.In) {
			out := r.Out
			out.Addr = "retired@" + out.Addr
			err = m.etcd.Update(ctx, m.net.raftMember(out))
		}
		return err
	}
	// Between the steps, the quorum stays what it is for the configured size: 2 of 2 for three
	// seats and 3 of 4 for five, but 3 of 5 for four.
	steps := []func() error{remove, add}
	if len(r.Seats)%2 == 0 {
		steps = []func() error{freeAddress, add, remove}
	}
	for _, step := range steps {
		if err := step(); err != nil && (!gone(r.Out) || !gone(r.In) && !m.etcd.IsMember(uint64(r.In.Ticket))) {
			return unavailable(err)
		}
	}
	return nil
}
