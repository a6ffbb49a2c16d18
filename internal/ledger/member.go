package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/replayaudit/replayaudit/internal/ledger/etcd"
)

// electionTicks makes a follower call an election after 5 to 9 heartbeats of silence: 1 to 1.8 s. Only the
// tests of failover.go change it.
var electionTicks = 5

const (
	heartbeatMs    = 200
	requestTimeout = 5 * time.Second
	leaderPoll     = 25 * time.Millisecond
	scrubEvery     = 10 * time.Minute
	// The database's pages are released after each scrub, and whenever it has grown by this much.
	releaseEveryBytes = 4 << 20
)

// A member is one run of etcd under one raft ID. It is never restarted.
type member struct {
	etcd          *etcd.Node
	files         *openFiles
	net           peerNet
	firstRevision Revision // keeps revisions growing across cold starts, which renumber etcd's
	caughtUp      atomic.Bool
	// These are for skips.go.
	checkingHeads  sync.Mutex
	headsCheckedAt atomic.Uint64
	unreadUpTo     atomic.Uint64 // entries up to here may hold a skip that only a comparison can find
	comparedAt     atomic.Uint64
	noted          atomic.Pointer[readings]

	ctx context.Context // ends with the member, and its cause says why
	end context.CancelCauseFunc
	// leaderCtx is cancelled when the leader changes. Pending requests then fail at once instead of timing
	// out, because raft has probably dropped them.
	leaderCtx atomic.Pointer[context.Context]
}

// epochs keeps one process's revisions growing. They begin a new epoch with each generation, and also whenever
// the next copy may not be the last one's continuation: after damage, or after an override.
type epochs struct {
	last, ahead uint64 // the last epoch, and how far that is ahead of its generation
	history     string
	damaged     bool
}

func (e *epochs) begin(r roster) Revision {
	if (e.damaged || e.history != "" && e.history != r.History) && r.Generation+e.ahead <= e.last {
		e.ahead = e.last + 1 - r.Generation
	}
	e.last, e.history = r.Generation+e.ahead, r.History
	return Revision(e.last << epochShift)
}

// serve runs etcd on the disk that admission has just written, and returns why it stopped.
func (l *Ledger) serve(ctx context.Context, r roster) error {
	files, err := noteOpenFiles(l.disk.path(currentDir))
	if err != nil {
		return err
	}
	defer files.close()
	node, err := etcd.Start(etcd.Config{
		Name: l.cfg.Name, Dir: l.disk.path(currentDir), URL: l.PeerURL(l.cfg.self()), Adapt: l.net.forRaft, Files: files,
		HeartbeatMs: heartbeatMs, ElectionTicks: electionTicks, MaxWriteBytes: MaxAppendBytes, QuotaBytes: l.cfg.QuotaBytes, Log: l.disk.log,
	})
	if err != nil {
		return fmt.Errorf("could not start etcd: %w", err)
	}
	m := &member{etcd: node, files: files, net: l.net, firstRevision: l.epochs.begin(r)}
	m.ctx, m.end = context.WithCancelCause(ctx)
	m.leaderCtx.Store(&m.ctx)
	l.update(func() {
		l.member, l.phase, l.diskState, l.overrideUntil, l.status.Members = m, running, nil, time.Time{}, r.peers()
		l.status.History, l.status.RulesOf = r.History, r.Rules
	})

	var wg sync.WaitGroup
	wg.Go(func() { m.withStorage(func() error { l.watch(m); return nil }) })
	wg.Go(m.catchUp)
	wg.Go(m.scrub)
	wg.Go(func() { l.followHighWater(m, r.History) })
	go l.maintain(m) // not awaited: etcd can leave a membership change hanging when it stops
	select {
	case <-m.ctx.Done():
	case <-node.Stopping():
		m.fail(errors.New("it was removed from the cluster"))
	}
	wg.Wait()
	replaced := errors.Is(files.Check(), errReplaced) // That may first have shown as damage.
	l.epochs.damaged = errors.Is(context.Cause(m.ctx), ErrDamaged)
	l.notReady(context.Cause(m.ctx).Error())
	l.update(func() { l.member, l.phase = nil, busy })
	if ctx.Err() != nil { // On a planned stop, transfer leadership to spare the others an election.
		defer time.AfterFunc(time.Second, node.HardStop).Stop()
		node.Stop()
	}
	node.HardStop()
	if replaced {
		return errReplaced
	}
	if err = context.Cause(m.ctx); errors.Is(err, errAway) {
		l.failed(err.Error())
		return cmp.Or(files.await(ctx), errors.New("its files are back, and it is about to join again"))
	}
	return err
}

// fail stops the member, and returns err as an ErrUnavailable. The node then asks to be admitted again, and
// gets a fresh copy of the ledger.
func (m *member) fail(err error) error {
	m.end(err)
	return fmt.Errorf("%w: %w", ErrUnavailable, err)
}

// withStorage runs f while etcd's storage is sure to stay open, or returns ErrUnavailable. If f finds damage,
// or panics on it, the member stops but the process goes on.
func (m *member) withStorage(f func() error) error {
	done := make(chan error, 1)
	m.etcd.Attach(func() { done <- recoverDamage(f) })
	select {
	case err := <-done:
		if errors.Is(err, ErrDamaged) {
			return m.fail(err)
		}
		return err
	case <-m.etcd.Stopped():
		return fmt.Errorf("%w: the node is stopping", ErrUnavailable)
	}
}

// requestContext limits a request to requestTimeout, and cancels it if the leader changes.
func (m *member) requestContext(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	stop := context.AfterFunc(*m.leaderCtx.Load(), cancel)
	return ctx, func() { stop(); cancel() }
}

// catchUp sets caughtUp once a majority has confirmed that this member's copy is current.
func (m *member) catchUp() {
	for m.ctx.Err() == nil && m.barrier(m.ctx) != nil {
		sleep(m.ctx, leaderPoll)
	}
	m.caughtUp.Store(true)
}

// scrub verifies the whole database now and then, to find corruption while other nodes' copies are still
// good. Damage stops the member. Stream heads are checked far more often, because a corrupted head makes this
// copy skip appends that the others apply.
func (m *member) scrub() {
	releasedAtBytes := int64(0)
	for last := time.Now(); m.ctx.Err() == nil; sleep(m.ctx, untilTick(runningPoll)) {
		m.streams(m.ctx, math.MaxInt64)
		m.checkHeads(m.ctx) // while raft still has the newest entries in memory
		m.noteProgress()
		if time.Since(last) > scrubEvery {
			m.walk(func(string, Entry) error { return nil })
			last, releasedAtBytes = time.Now(), 0
		}
		if size := m.etcd.FileBytes(); size >= releasedAtBytes+releaseEveryBytes {
			m.releasePages()
			releasedAtBytes = size
		}
	}
}

func (m *member) releasePages() {
	m.withStorage(func() error { m.etcd.ReleasePages(); return nil })
}

// watch keeps the status and leaderCtx up to date, and wakes whoever waits on Changed.
func (l *Ledger) watch(m *member) {
	// The watch only ends the wait early. If etcd drops it, polling still sees every change.
	changes, stop := m.etcd.Watch([]byte(headPrefix), []byte(headsEnd))
	defer stop()

	var leader uint64
	var revision Revision
	cancelLeaderCtx := func() {}
	defer func() { cancelLeaderCtx() }()
	for first := true; m.ctx.Err() == nil; first = false {
		elected := m.etcd.LeaderChanged()
		if now := m.etcd.Leader(); now != leader || first {
			leaderCtx, cancel := context.WithCancel(m.ctx)
			m.leaderCtx.Store(&leaderCtx)
			cancelLeaderCtx()
			leader, cancelLeaderCtx = now, cancel
			if leader != 0 && leader != m.etcd.ID() {
				go l.watchLeader(m.ctx, leaderCtx, m, raftID(leader))
			}
		}
		peer, unready := m.describe(leader)
		l.setLeader(peer, unready)
		if now := m.revision(); now != revision {
			revision = now
			l.update(func() { l.status.SizeBytes = m.etcd.BytesInUse() })
		}
		poll := untilTick(steadyPoll)
		if unready != "" {
			poll = leaderPoll
		}
		select {
		case <-changes:
		case <-elected:
		case <-time.After(poll):
		case <-m.ctx.Done():
		}
	}
}

// describe returns the leader if this member is ready, and otherwise why it is not.
func (m *member) describe(leader uint64) (Peer, string) {
	if err := m.files.loss(); err != nil {
		return Peer{}, err.Error()
	}
	if leader == 0 {
		return Peer{}, "without a leader: an election is under way, or a majority is out of reach"
	}
	for _, s := range m.voters() {
		if s.RaftID == raftID(leader) && m.caughtUp.Load() {
			return s.Peer, ""
		}
	}
	return Peer{}, "catching up with the leader"
}

func (m *member) voters() (voters []voter) {
	for _, v := range m.etcd.Members() {
		_, addr, _ := strings.Cut(v.URL, "://")
		voters = append(voters, voter{Peer{v.Name, addr}, raftID(v.ID)})
	}
	return voters
}

// serveRaft passes a raft message to the running member.
func (l *Ledger) serveRaft(w http.ResponseWriter, r *http.Request) {
	m := l.runningMember()
	if m == nil {
		http.Error(w, l.Status().Reason, http.StatusServiceUnavailable)
		return
	}
	if strings.HasPrefix(r.URL.Path, "/raft/stream/") {
		w = impatientWriter{w, streamTimeout}
	}
	m.etcd.Handler.ServeHTTP(w, r)
}

// hideForbidden keeps the status 403 from the sender of a raft message, unless that really was removed: it would
// conclude so, and stop. etcd answers 403 to a message for our previous raft ID, and so does the check of a
// credential, by a list of revocations that may be old.
func (l *Ledger) hideForbidden(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if from, err := strconv.ParseUint(r.Header.Get("X-Server-From"), 16, 64); err == nil && r.Method == http.MethodPost {
			if m := l.runningMember(); m == nil || !m.etcd.WasRemoved(from) {
				w = neverForbidden{w}
			}
		}
		next.ServeHTTP(w, r)
	})
}

// neverForbidden turns the status 403 into 404.
type neverForbidden struct{ http.ResponseWriter }

func (w neverForbidden) WriteHeader(code int) {
	if code == http.StatusForbidden {
		code = http.StatusNotFound
	}
	w.ResponseWriter.WriteHeader(code)
}

func (w neverForbidden) Unwrap() http.ResponseWriter { return w.ResponseWriter }
