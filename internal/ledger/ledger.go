package ledger

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/replayaudit/replayaudit/internal/checksum"
	"github.com/replayaudit/replayaudit/internal/credential"
	"github.com/replayaudit/replayaudit/internal/ledger/etcd"
	"github.com/replayaudit/replayaudit/internal/version"
)

// Ledger is one node of the replicated ledger. Its methods are safe for concurrent use.
type Ledger struct {
	cfg       Config
	disk      *disk
	net       peerNet
	mux       *http.ServeMux
	handlers  sync.Map // those of Handle, by pattern
	client    *http.Client
	stop      context.CancelFunc
	done      chan struct{}
	backups   chan struct{} // one token for each backup being sent
	asked     atomic.Bool   // a peer has fetched our report since we last polled as the leader
	wasMember atomic.Bool   // a roster on its disk has had this node, at this address
	justAsked chan struct{} // tells maintain of that
	epochs    epochs        // only run's goroutine uses it

	highWaterFile highWaterFile

	mu            sync.Mutex
	changed       chan struct{}
	status        Status
	raftID        raftID
	phase         phase
	diskState     *diskState
	member        *member
	overrideUntil time.Time
	named         []credential.Key   // by that override
	callers       map[Peer]time.Time // when each last fetched our report
	reaches       map[string]raftID  // as in report; replaced, never changed
	// These are as in report.
	highWater                                 highWater
	keepsHighWater, highWaterUnread, mayBegin bool
}

// Status is a node's own view of itself and the cluster. It may be stale.
type Status struct {
	Name       string `json:"name"`
	Release    string `json:"release,omitempty"`
	Format     uint32 `json:"format,omitempty"` // the newest format of a disk that it reads
	Ready      bool   `json:"ready"`            // admitted, caught up, and in touch with a leader
	Reason     string `json:"reason,omitempty"` // why not, for a person to read
	Failure    string `json:"-"`                // why its last try to start failed, until it is ready
	Leader     Peer   `json:"leader,omitzero"`
	History    string `json:"history,omitempty"` // of the ledger that it last served; only a restore, an override or a new ledger changes it
	Members    []Peer `json:"members"`
	Cluster    []Peer `json:"cluster,omitempty"` // as on its command line
	QuotaBytes int64  `json:"quota_bytes,omitempty"`
	SizeBytes  int64  `json:"size_bytes"`
	DiskFull   bool   `json:"disk_full,omitempty"` // this node refuses appends, though it still stores those of others
	Refused    bool   `json:"refused,omitempty"`   // it has refused an append for its quota, since it was started
	// RulesOf has, by name, the newest rules that each member knew when it last joined, or 0. Do not modify it.
	RulesOf map[string]uint32 `json:"-"`

	leaderIsFull bool // as a follower last heard
}

// NearQuota reports whether the ledger has used 90% of this node's quota, or has met it.
func (s Status) NearQuota() bool {
	return s.Refused || s.QuotaBytes > 0 && s.SizeBytes >= s.QuotaBytes/10*9
}

// MayRefuse reports whether the leader may be refusing appends for lack of room, as far as this node knows.
func (s Status) MayRefuse() bool {
	return s.atQuota() || s.leaderIsFull || s.DiskFull && s.Leader.Name == s.Name
}

func (s Status) atQuota() bool {
	return s.Refused || s.NearQuota() && s.SizeBytes+MaxAppendBytes > s.QuotaBytes
}

// QuotaAdvice says what to do about NearQuota.
const QuotaAdvice = "the ledger is at or near its quota, and records nothing beyond it; restart the nodes one at a time with a larger --quota-gib"

// Unlisted names those of the given nodes that this node's command line lacks. On an empty or old disk it
// would know nothing of them, and could start a second ledger without them.
func (s Status) Unlisted(nodes []Peer) (names []string) {
	for _, p := range nodes {
		if !hasName(s.Cluster, p.Name) {
			names = append(names, p.Name)
		}
	}
	return names
}

// Open starts a node. It returns at once and joins the cluster in the background; until it has, calls fail
// with ErrUnavailable. The node stops when ctx ends or on Close.
func Open(ctx context.Context, cfg Config) (*Ledger, error) {
	cfg, err := cfg.withDefaults()
	if err != nil {
		return nil, err
	}
	l := &Ledger{
		cfg: cfg, net: peerNet{cfg.Credential}, mux: http.NewServeMux(), done: make(chan struct{}), changed: make(chan struct{}),
		status: Status{Name: cfg.Name, Release: version.Release, Format: version.Ledger, Reason: "starting", Members: cfg.Cluster, Cluster: cfg.Cluster, QuotaBytes: cfg.QuotaBytes},
		phase:  busy, callers: map[Peer]time.Time{}, reaches: map[string]raftID{},
		backups: make(chan struct{}, maxBackups), justAsked: make(chan struct{}, 1),
	}
	if l.client, err = l.net.client(cfg.Name); err != nil {
		return nil, err
	}
	if l.disk, err = openDisk(cfg.Dir, l.net, etcd.Logger(cfg.Log), cfg.Lease); err != nil {
		return nil, err
	}
	l.loadHighWater()
	l.routePeerPort()
	// Nodes must talk before they can read the ledger.
	routes := cfg.Credential.AwaitRevocations(func() string { return cmp.Or(l.Status().Reason, "reading the ledger") }, l.mux, credential.Node)
	server := &http.Server{
		Handler:           l.hideForbidden(cfg.Credential.Require(peerRoles, checksum.Handler(routes, maxPeerRequestBytes))),
		ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 64 << 10,
		ConnState: cfg.Credential.Track, ErrorLog: slog.NewLogLogger(cfg.Log.Handler(), slog.LevelDebug),
	}
	if cfg.PeerListen != "" {
		listener, err := net.Listen("tcp", cfg.PeerListen)
		if err != nil {
			l.disk.close()
			return nil, fmt.Errorf("ledger: cannot use --peer-listen: %w", err)
		}
		own := []string{cfg.PeerListen}
		for _, peer := range cfg.Cluster {
			own = append(own, peer.Addr)
		}
		server.Handler = credential.RefuseWebPages(listener.Addr(), own, server.Handler)
		go server.Serve(cfg.Credential.Secure(listener))
	}
	ctx, l.stop = context.WithCancel(ctx)
	os.Remove(l.disk.path(overrideAsked)) // That was asked of an earlier process, or came with an old disk.
	go func() {
		defer close(l.done)
		var overrides sync.WaitGroup
		overrides.Go(func() { l.takeOverrides(ctx) })
		l.run(ctx)
		overrides.Wait()
		server.Close()
		l.disk.close()
	}()
	return l, nil
}

// Close stops the node and waits for it.
func (l *Ledger) Close() {
	l.stop()
	<-l.done
}

// Status returns this node's view without asking any other, so it is cheap enough to call on every request.
// Do not modify its Members.
func (l *Ledger) Status() Status {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.status
}

// update changes the node's state and wakes whoever waits on Changed.
func (l *Ledger) update(change func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	change()
	close(l.changed)
	l.changed = make(chan struct{})
}

func (l *Ledger) notReady(reason string) { l.setLeader(Peer{}, reason) }

// failed is notReady for a reason that may not pass by itself.
func (l *Ledger) failed(reason string) {
	if l.Status().Failure != reason {
		l.update(func() { l.status.Failure = reason })
	}
	l.notReady(reason)
}

// setLeader updates the status. The node is ready if reason is empty.
func (l *Ledger) setLeader(leader Peer, reason string) {
	if reason == context.Canceled.Error() {
		reason = "shutting down"
	}
	if s := l.Status(); s.Leader == leader && s.Reason == reason {
		return
	}
	l.update(func() { l.status.Ready, l.status.Leader, l.status.Reason = reason == "", leader, reason })
	if reason == "" {
		l.update(func() { l.status.Failure = "" })
		l.cfg.Log.Info("ledger: ready", "leader", leader.Name)
	} else {
		l.cfg.Log.Info("ledger: not ready", "reason", reason)
	}
}

func (l *Ledger) runningMember() *member {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.member
}

// serving returns the running member, or ErrUnavailable if this node is not ready.
func (l *Ledger) serving() (*member, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.status.Ready {
		return nil, fmt.Errorf("%w: %s: %s", ErrUnavailable, l.cfg.Name, l.status.Reason)
	}
	return l.member, nil
}
