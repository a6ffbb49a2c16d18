package ledger

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"
)

const (
	// The database cannot reuse its free pages while a backup reads it.
	maxBackups    = 2
	backupTimeout = 30 * time.Minute
	// stallTimeout ends a copy that has stopped moving.
	stallTimeout = 5 * time.Second
	// overrideFor keeps a forgotten override from applying to some later outage.
	overrideFor = time.Minute
	// changePatience leaves the last try time to end before Remote gives up.
	changePatience = 2 * requestTimeout
)

// Member is a configured node and its own account of itself.
type Member struct {
	Peer
	Answers bool   `json:"answers"`
	Status  Status `json:"status,omitzero"`
}

// AdminHandler serves the read-only /ledger/members and /ledger/backup, for the public port. What
// changes the cluster is served on the peer port only.
func (l *Ledger) AdminHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /ledger/members", handler(l.serveMembers))
	mux.Handle("GET /ledger/backup", handler(l.serveBackup))
	mux.HandleFunc("POST /ledger/", func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "the cluster is changed on a node's peer port; `replayaudit ledger members` lists those", http.StatusForbidden)
	})
	return mux
}

func (l *Ledger) routePeerPort() {
	for _, path := range []string{"/raft", "/raft/", "/version"} {
		l.mux.HandleFunc(path, l.serveRaft)
	}
	l.mux.Handle("/ledger/", l.AdminHandler())
	l.mux.Handle("GET /ledger/report", handler(func(w http.ResponseWriter, _ *http.Request) error {
		l.asked.Store(true)
		return json.NewEncoder(w).Encode(l.report())
	}))
	l.mux.Handle("GET /ledger/lifeline/{ticket}", handler(l.serveLifeline))
	l.mux.Handle("GET /ledger/copy", handler(l.serveCopy))
	l.mux.Handle("POST /ledger/add", handler(l.serveAdd))
	l.mux.Handle("POST /ledger/remove", handler(l.serveRemove))
	l.mux.Handle("POST /ledger/override", handler(l.serveOverride))
}

type handler func(http.ResponseWriter, *http.Request) error

func (h handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if err := h(w, r); errors.Is(err, ErrInvalid) {
		http.Error(w, err.Error(), http.StatusBadRequest)
	} else if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	}
}

func (l *Ledger) serveMembers(w http.ResponseWriter, r *http.Request) error {
	peers := l.Status().Members
	if m, err := l.current(r.Context()); err == nil {
		if now, _, err := m.readRoster(r.Context()); err == nil {
			peers = now.peers()
		}
	}
	return json.NewEncoder(w).Encode(l.Ask(r.Context(), peers))
}

// Ask asks nodes how they are, all at once.
func (l *Ledger) Ask(ctx context.Context, peers []Peer) []Member {
	rs := l.survey(ctx, peers)
	members := make([]Member, len(peers))
	for i, p := range peers {
		report, answers := rs[p.Name]
		members[i] = Member{Peer: p, Answers: answers, Status: report.Status}
	}
	return members
}

func (l *Ledger) serveBackup(w http.ResponseWriter, r *http.Request) error {
	m, err := l.current(r.Context())
	if err != nil {
		return err
	}
	select {
	case l.backups <- struct{}{}:
		defer func() { <-l.backups }()
	default:
		return fmt.Errorf("%w: %s is sending %d backups already", ErrUnavailable, l.cfg.Name, maxBackups)
	}
	ctx, cancel := context.WithTimeout(m.ctx, backupTimeout)
	defer cancel()
	if writeBackup(impatientWriter{ctx, w, time.Minute}, m.walk) != nil {
		panic(http.ErrAbortHandler) // too late for a status code
	}
	return nil
}

// serveCopy sends the database to a node that is being admitted.
func (l *Ledger) serveCopy(w http.ResponseWriter, _ *http.Request) error {
	m := l.runningMember()
	if m == nil {
		return fmt.Errorf("%w: %s", ErrUnavailable, l.Status().Reason)
	}
	return m.attached(func() error {
		db := m.etcd.Snapshot()
		defer db.Close()
		w.Header().Set("Content-Length", strconv.FormatInt(db.Size(), 10))
		db.WriteTo(impatientWriter{m.ctx, w, stallTimeout}) // the receiver notices a short copy
		return nil
	})
}

// serveAdd seats a node that is up and waiting, so that the larger cluster is never short of it.
// Under a name that has a seat, it moves that seat to the new address.
func (l *Ledger) serveAdd(_ http.ResponseWriter, req *http.Request) error {
	p := Peer{Name: req.FormValue("name"), Addr: req.FormValue("addr")}
	return l.changeRoster(req.Context(), p.Name, func(r roster) (seat, error) {
		asking := l.ask(req.Context(), p)
		if asking.Peer != p || asking.Phase != waiting {
			return seat{}, fmt.Errorf("%w: no node %s is waiting at %s; start it first, with %[2]s=%[3]s in its --cluster", ErrInvalid, p.Name, p.Addr)
		}
		return asking.seat, nil
	})
}

func (l *Ledger) serveRemove(_ http.ResponseWriter, req *http.Request) error {
	name := req.FormValue("name")
	return l.changeRoster(req.Context(), name, func(r roster) (seat, error) {
		if r.seat(name) == (seat{}) {
			return seat{}, fmt.Errorf("%w: %q is not a member", ErrInvalid, name)
		}
		if name == l.cfg.Name {
			return seat{}, fmt.Errorf("%w: ask another node to remove %s", ErrInvalid, name)
		}
		return seat{}, nil
	})
}

// changeRoster gives the named seat to whom choose returns, unless that would cost the quorum. It sits
// out an election, or the operator could not tell whether the change had been made.
func (l *Ledger) changeRoster(ctx context.Context, name string, choose func(roster) (seat, error)) error {
	var proposed *seat
	try := func() error {
		m, err := l.current(ctx)
		if err != nil {
			return err
		}
		r, head, err := m.readRoster(ctx)
		if err != nil {
			return err
		}
		if proposed != nil && r.seat(name).Peer == proposed.Peer { // an earlier try was recorded after all
			return m.finishChange(ctx, r)
		}
		rs := l.survey(ctx, r.peers())
		in, err := choose(r)
		if err != nil {
			return err
		}
		if err := checkQuorumAfter(r, name, in, rs); err != nil {
			return err
		}
		proposed = &in
		return m.changeSeat(ctx, r, head, name, in)
	}
	for deadline := time.Now().Add(changePatience); ; sleep(ctx, runningPoll) {
		err := try()
		passing := errors.Is(err, ErrUnavailable) || errors.Is(err, ErrConflict)
		if !passing || ctx.Err() != nil || time.Now().After(deadline) {
			return err
		}
	}
}

func checkQuorumAfter(r roster, name string, in seat, rs reports) error {
	next, err := r.with(name, in)
	if err != nil {
		return err
	}
	ready, soon := 0, 0
	for _, s := range next.Seats {
		if s == in || rs[s.Name].Status.Ready {
			ready++
		} else if rs[s.Name].Phase == running { // it may not have heard of a new leader yet
			soon++
		}
	}
	needed, kind := majority(len(next.Seats)), ErrInvalid
	if ready >= needed {
		return nil
	} else if ready+soon >= needed {
		kind = ErrUnavailable
	}
	return fmt.Errorf("%w: only %d of the %d nodes would be ready; bring the others back first", kind, ready, len(next.Seats))
}

func (l *Ledger) serveOverride(_ http.ResponseWriter, r *http.Request) error {
	if l.survey(r.Context(), l.Status().Members).any(func(r report) bool { return r.Status.Ready }) {
		return fmt.Errorf("%w: the cluster has a quorum, and needs no override", ErrInvalid)
	}
	l.cfg.Log.Warn("ledger: an operator allows a start that may lose acknowledged entries", "from", r.RemoteAddr)
	l.update(func() { l.overrideUntil = time.Now().Add(overrideFor) })
	return nil
}

// impatientWriter fails when the receiver stalls or ctx ends, so that no reader pins the database.
type impatientWriter struct {
	ctx      context.Context
	w        http.ResponseWriter
	patience time.Duration
}

func (w impatientWriter) Write(p []byte) (int, error) {
	control := http.NewResponseController(w.w)
	control.SetWriteDeadline(time.Now().Add(w.patience))
	defer context.AfterFunc(w.ctx, func() { control.SetWriteDeadline(time.Now()) })()
	if err := w.ctx.Err(); err != nil {
		return 0, err
	}
	return w.w.Write(p)
}

// progressReader calls moved after each read.
type progressReader struct {
	io.Reader
	moved func()
}

func (r progressReader) Read(p []byte) (int, error) {
	defer r.moved()
	return r.Reader.Read(p)
}
