package ledger

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"
)

// Nodes never send each other orders. Each publishes a report, reads the others', and draws its own
// conclusion, so there is no late or repeated message to guard against.

type phase string

const (
	waiting phase = "waiting" // etcd is stopped and the disk does not change
	busy    phase = "busy"    // founding a generation, or copying from one
	running phase = "running"
)

type report struct {
	seat
	Phase     phase    `json:"phase"`
	Status    Status   `json:"status"`
	Override  bool     `json:"override,omitempty"`   // an operator has allowed a start without proof
	Holding   *holding `json:"holding,omitempty"`    // while waiting, once the disk has been read
	ClusterID uint64   `json:"cluster_id,omitempty"` // while running
	Voters    []seat   `json:"voters,omitempty"`     // while running
}

func (r report) counts(t ticket) bool {
	return slices.ContainsFunc(r.Voters, func(s seat) bool { return s.Ticket == t })
}

// reports holds the nodes that answered, by name.
type reports map[string]report

func (rs reports) any(is func(report) bool) bool {
	for _, r := range rs {
		if is(r) {
			return true
		}
	}
	return false
}

func (rs reports) overridden() bool { return rs.any(func(r report) bool { return r.Override }) }

// silent names the peers that did not answer.
func (rs reports) silent(peers []Peer) (names []string) {
	for _, p := range peers {
		if _, ok := rs[p.Name]; !ok {
			names = append(names, p.Name)
		}
	}
	return names
}

const surveyTimeout = 2 * time.Second

// survey asks the given peers and those of the command line, all at once. If two addresses answer
// to one name, the first counts.
func (l *Ledger) survey(ctx context.Context, peers []Peer) reports {
	var asked []Peer
	for _, p := range slices.Concat(peers, l.cfg.Cluster) {
		if p.Name != l.cfg.Name && !slices.Contains(asked, p) {
			asked = append(asked, p)
		}
	}
	answers := make([]report, len(asked))
	var wg sync.WaitGroup
	for i, p := range asked {
		wg.Go(func() { answers[i] = l.ask(ctx, p) })
	}
	wg.Wait()
	rs := reports{l.cfg.Name: l.report()}
	for _, r := range answers {
		if _, seen := rs[r.Name]; !seen && r.Name != "" {
			rs[r.Name] = r
		}
	}
	return rs
}

// ask returns the peer's report, or the zero report if it gives none.
func (l *Ledger) ask(ctx context.Context, p Peer) (r report) {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	body, err := call(ctx, l.client, http.MethodGet, l.PeerURL(p)+"/ledger/report")
	if err != nil {
		return report{}
	}
	defer body.Close()
	if json.NewDecoder(io.LimitReader(body, 1<<20)).Decode(&r) != nil || r.Name != p.Name {
		return report{}
	}
	return r
}

func (l *Ledger) report() report {
	l.mu.Lock()
	defer l.mu.Unlock()
	r := report{
		seat: seat{l.cfg.self(), l.ticket}, Phase: l.phase, Status: l.status, Holding: l.holding,
		Override: time.Now().Before(l.overrideUntil),
	}
	if l.member != nil {
		r.ClusterID, r.Voters = l.member.etcd.ClusterID(), l.member.voters()
	}
	return r
}
