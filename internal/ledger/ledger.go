// Package ledger stores opaque entries in named, append-only, hash-chained streams, replicated by an
// embedded etcd. docs/ledger.md says how to operate it and why it is safe.
package ledger

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/features"
	"go.uber.org/zap"
)

// Ledger is one node's share of the ledger. Its methods are safe for concurrent use.
type Ledger struct {
	cfg    Config
	net    peerNet
	mux    *http.ServeMux
	client *http.Client
	stop   context.CancelFunc
	done   chan struct{}

	mu      sync.Mutex
	member  *member
	changed chan struct{}
}

// Status is what this node believes. It involves no other node, and may be stale.
type Status struct {
	Name      string `json:"name"`
	Ready     bool   `json:"ready"`            // admitted, caught up, and in touch with a leader
	Reason    string `json:"reason,omitempty"` // why not, for a person to read
	Leader    Peer   `json:"leader,omitzero"`
	Members   []Peer `json:"members"`
	SizeBytes int64  `json:"size_bytes"`
}

type member struct {
	etcd          *etcdserver.EtcdServer
	firstRevision Revision
}

// Open returns at once and joins the cluster in the background. Until it has, calls fail with
// ErrUnavailable. The node stops when ctx ends or on Close.
func Open(ctx context.Context, cfg Config) (*Ledger, error) {
	cfg, err := cfg.withDefaults()
	if err != nil {
		return nil, err
	}
	l := &Ledger{cfg: cfg, mux: http.NewServeMux(), done: make(chan struct{}), changed: make(chan struct{})}
	if l.client, err = l.net.client(cfg.Name); err != nil {
		return nil, err
	}
	urls := types.URLsMap{}
	for _, p := range cfg.Cluster {
		urls[p.Name] = types.MustNewURLs([]string{l.PeerURL(p)})
	}
	etcd, err := etcdserver.NewServer(config.ServerConfig{
		Name: cfg.Name, DataDir: cfg.Dir, PeerURLs: urls[cfg.Name], InitialPeerURLsMap: urls, NewCluster: true,
		TickMs: 100, ElectionTicks: 10, PreVote: true, InitialElectionTickAdvance: true, BootstrapTimeout: 100 * time.Millisecond,
		SnapshotCount: 10000, SnapshotCatchUpEntries: 5000, MaxRequestBytes: 2 * MaxAppendBytes, QuotaBackendBytes: -1,
		WarningApplyDuration: time.Second, Logger: zap.NewNop(), MaxLearners: 1,
		ServerFeatureGate: features.NewDefaultServerFeatureGate(cfg.Name, zap.NewNop()),
	})
	if err != nil {
		return nil, err
	}
	etcd.Start()
	l.mux.Handle("/", etcdhttp.NewPeerHandler(zap.NewNop(), etcd))
	server := &http.Server{Handler: l.mux}
	if cfg.PeerListen != "" {
		listener, err := l.net.listen(cfg.PeerListen)
		if err != nil {
			etcd.HardStop()
			return nil, err
		}
		go server.Serve(listener)
	}
	l.member = &member{etcd: etcd}
	ctx, l.stop = context.WithCancel(ctx)
	go func() {
		defer close(l.done)
		defer server.Close()
		defer etcd.HardStop()
		var seen [2]int64
		for ctx.Err() == nil {
			time.Sleep(2 * time.Millisecond)
			if now := [2]int64{int64(etcd.Leader()), etcd.KV().Rev()}; now != seen {
				seen = now
				l.mu.Lock()
				close(l.changed)
				l.changed = make(chan struct{})
				l.mu.Unlock()
			}
		}
	}()
	return l, nil
}

// Close stops the node and waits for it.
func (l *Ledger) Close() {
	l.stop()
	<-l.done
}

// Status is cheap enough to call on every request.
func (l *Ledger) Status() Status {
	s := Status{Name: l.cfg.Name, Members: l.cfg.Cluster, Reason: "no leader"}
	if lead := l.member.etcd.Cluster().Member(l.member.etcd.Leader()); lead != nil {
		for _, p := range s.Members {
			if p.Name == lead.Name {
				s.Leader, s.Ready, s.Reason = p, true, ""
			}
		}
	}
	return s
}

func (l *Ledger) serving() (*member, error) {
	if s := l.Status(); !s.Ready {
		return nil, fmt.Errorf("%w: %s", ErrUnavailable, s.Reason)
	}
	return l.member, nil
}

func (m *member) bound(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, 5*time.Second)
}

func (m *member) fail(err error) error { return err }
