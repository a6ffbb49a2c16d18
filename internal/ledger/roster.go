package ledger

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/replayaudit/replayaudit/internal/ledger/etcd"
)

// raftID is a raft member ID. A node chooses a new random one each time it asks to join, keeps it in memory
// only, and runs etcd under it at most once. So safety never depends on a node remembering a vote or an
// acknowledgement from its disk, which may have been wiped or rolled back.
//
// On disk and between nodes it is called "ticket".
type raftID uint64

func newRaftID() raftID {
	var b [8]byte
	rand.Read(b[:])
	return raftID(binary.BigEndian.Uint64(b[:])>>3 | 1<<61) // never 0, nor one of raft's reserved IDs
}

// ofOlderRelease reports whether the member's appends may lack today's tripwire. Such releases choose IDs from 1<<62 up.
func (id raftID) ofOlderRelease() bool { return id >= 1<<62 }

// clashes reports whether etcd could confuse two members' requests: it tags them with 16 bits of the ID.
func (id raftID) clashes(other raftID) bool { return uint16(id) == uint16(other) }

// A voter is a configured node, and the raft ID under which it currently votes.
type voter struct {
	Peer
	RaftID raftID `json:"ticket"`
}

// rosterStream holds the cluster's own configuration; its last entry is in force.
const rosterStream = ".roster"

// A roster is the list of the cluster's nodes, as stored in the ledger itself. Raft's membership is changed
// to follow it, one voter at a time.
type roster struct {
	// History identifies the ledger's past. An override lengthens it by afterLoss, so that disks from before it
	// can be recognised.
	History string `json:"history"`
	// Generation counts cold starts, and ClusterID keeps each one's raft traffic apart.
	Generation uint64  `json:"generation"`
	ClusterID  uint64  `json:"cluster_id"`
	Voters     []voter `json:"seats"`
	// Clusters has each voter's command line as of its last start, for when it does not answer.
	Clusters map[string][]Peer `json:"clusters,omitempty"`
	// Rules has the newest that each voter knew at its last start, likewise. An earlier release leaves them all out.
	Rules map[string]uint32 `json:"rules,omitempty"`
	// Out and In are the voters that the last change removed and added. Either may be zero.
	Out voter `json:"out,omitzero"`
	In  voter `json:"in,omitzero"`
}

func majority(of int) int { return of/2 + 1 }

// firstTerm lies above every raft term of earlier generations, so logs compare across cold starts.
func (r roster) firstTerm() uint64 { return r.Generation << 32 }

func (r roster) peers() []Peer {
	peers := make([]Peer, len(r.Voters))
	for i, s := range r.Voters {
		peers[i] = s.Peer
	}
	return peers
}

// voter returns the voter with the given name, or the zero voter.
func (r roster) voter(name string) voter {
	for _, s := range r.Voters {
		if s.Name == name {
			return s
		}
	}
	return voter{}
}

// with returns the next roster, in which in replaces the named voter. That adds a node if the name is new,
// and removes it if in is zero.
func (r roster) with(name string, in voter) (roster, error) {
	r.Out, r.In, r.Voters = r.voter(name), in, slices.Clone(r.Voters)
	switch i := slices.Index(r.Voters, r.Out); {
	case in != voter{} && slices.ContainsFunc(r.Voters, func(s voter) bool { return s.RaftID.clashes(in.RaftID) }):
		return r, fmt.Errorf("%w: %s must choose another raft ID; try again", ErrUnavailable, name)
	case i < 0:
		r.Voters = append(r.Voters, in)
	case in == voter{}:
		r.Voters = slices.Delete(r.Voters, i, i+1)
	default:
		r.Voters[i] = in
	}
	return r, checkPeers(r.peers())
}

// checkMembers fails unless raft's members are the voters, but for the last change, which may be unfinished. No hash
// covers etcd's list of them, and a shorter one would let a minority acknowledge entries.
func (r roster) checkMembers(members []uint64) error {
	missing := slices.ContainsFunc(r.Voters, func(v voter) bool { return v != r.In && !slices.Contains(members, uint64(v.RaftID)) })
	foreign := slices.ContainsFunc(members, func(id uint64) bool {
		return raftID(id) != r.Out.RaftID && !slices.ContainsFunc(r.Voters, func(v voter) bool { return v.RaftID == raftID(id) })
	})
	if missing || foreign {
		return fmt.Errorf("%w: its list of raft's members differs from the roster", ErrDamaged)
	}
	return nil
}

// noting returns r with the command line and the rules that a node has reported.
func (r roster) noting(node report) roster {
	clusters, rules := map[string][]Peer{}, map[string]uint32{}
	for _, s := range r.Voters {
		clusters[s.Name], rules[s.Name] = r.Clusters[s.Name], r.Rules[s.Name]
	}
	clusters[node.Name], rules[node.Name] = node.Status.Cluster, node.Rules
	r.Clusters, r.Rules = clusters, rules
	return r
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

func (n peerNet) raftMember(s voter) etcd.Member {
	return etcd.Member{ID: uint64(s.RaftID), Name: s.Name, URL: n.url(s.Addr)}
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

// readRosters returns every roster up to head, the oldest first.
func (m *member) readRosters(ctx context.Context, head Head) (all []roster, err error) {
	for uint64(len(all)) < head.Seq {
		page, err := m.read(ctx, rosterStream, uint64(len(all))+1, min(int(head.Seq)-len(all), MaxAppendEntries))
		if err != nil {
			return nil, err
		}
		if len(page) == 0 {
			return nil, m.fail(fmt.Errorf("%w: a roster is missing", ErrDamaged))
		}
		for _, e := range page {
			r, err := decodeRoster(e.Data)
			if err != nil {
				return nil, err
			}
			all = append(all, r)
		}
	}
	return all, nil
}

// changeVoter appends a change to roster r, whose stream ends at head, and then applies it to raft.
//
// Raft has no conditional membership change, so two successive leaders could each remove a member and leave a
// quorum smaller than a majority of the configured nodes. The fenced append acts as a lock: it succeeds only
// if no other change has been recorded since the one that we have just finished.
func (m *member) changeVoter(ctx context.Context, r roster, head Head, name string, in voter) error {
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

// finishChange makes raft's membership match r. Any node may run it, however late: etcd adds a given ID at
// most once and removes it at most once, so a repeated step does nothing.
func (m *member) finishChange(ctx context.Context, r roster) error {
	ctx, cancel := m.requestContext(ctx)
	defer cancel()
	gone := func(s voter) bool { return s == voter{} || m.etcd.WasRemoved(uint64(s.RaftID)) }
	remove := func() (err error) {
		if !gone(r.Out) {
			err = m.etcd.Remove(ctx, uint64(r.Out.RaftID))
		}
		return err
	}
	add := func() (err error) {
		if !gone(r.In) && !m.etcd.IsMember(uint64(r.In.RaftID)) {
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
	// Order the steps so that the quorum between them is still a majority of the configured size. With an odd
	// size, remove first: 2 of 2 for three nodes, 3 of 4 for five. With an even size, add first: 3 of 5 for
	// four nodes.
	steps := []func() error{remove, add}
	if len(r.Voters)%2 == 0 {
		steps = []func() error{freeAddress, add, remove}
	}
	for _, step := range steps {
		if err := step(); err != nil && (!gone(r.Out) || !gone(r.In) && !m.etcd.IsMember(uint64(r.In.RaftID))) {
			return unavailable(err)
		}
	}
	return nil
}

// afterLoss returns the history of a ledger that goes on from another, and may lack some of its entries.
func afterLoss(history string) string { return history + "/" + rand.Text()[:8] }

// MayHaveLostEntries reports whether the ledger was ever restored or overridden.
func (s Status) MayHaveLostEntries() bool { return strings.Contains(s.History, "/") }
