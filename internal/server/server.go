package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/checksum"
	"github.com/replayaudit/replayaudit/internal/credential"
	"github.com/replayaudit/replayaudit/internal/dashboard"
	"github.com/replayaudit/replayaudit/internal/hook"
	"github.com/replayaudit/replayaudit/internal/ledger"
	"github.com/replayaudit/replayaudit/internal/version"
)

// Config describes what a node does besides keeping the ledger.
type Config struct {
	// NoFileChecks stops the node from reading checkpoints, because they are too large or because their paths
	// mean something else on its machine. It then relies on what agents report.
	NoFileChecks bool
	// Storage is where it reads them otherwise. Nil means the file system.
	Storage Storage
	// Credential turns on TLS and roles. It may be nil.
	Credential *credential.Credential
	// Listen is the address as the operator gave it. Without TLS, it is one of the few names that the node answers to.
	Listen string
	// OwnFolder is set for a run's own service, and is that run's folder.
	OwnFolder string
	// Hooks are told of every verdict by the leader.
	Hooks []hook.Hook
	// SilentAfter is how long a run may go unheard before it counts as silent. Zero means the default.
	SilentAfter time.Duration
	Log         *slog.Logger
}

type server struct {
	Config
	ledger *ledger.Ledger
	// alive is cancelled when the node stops. Work that outlasts a request runs under it.
	alive       context.Context
	leader      atomic.Pointer[leader]
	followed    atomic.Pointer[followed]
	lagging     chan struct{} // wakes follow when a read is waiting for it
	watchers    atomic.Int32
	machines    machines
	successors  successors
	hookSenders []*hookSender
	repairs     stream[*api.Repair]
	revocations revocations
	folders     folders
	forwards    forwardLimiter
	decoder     decoder
	lists       lists
	admission   *admission
	shedCalls   atomic.Uint64

	agreedRules    atomic.Uint32 // that every node has been seen to know
	inheritRounds  atomic.Uint64 // numbers the calls of inherit
	notingDistrust sync.Mutex

	mu        sync.RWMutex
	runs      map[string]*run   // by full name
	namesakes map[string][]*run // the same, by name without the ID
}

// Serve serves the API, the dashboard and the metrics on listener, from the open ledger l. It returns when
// ctx ends or on a fatal error. The caller closes the ledger afterwards.
func Serve(ctx context.Context, listener net.Listener, l *ledger.Ledger, config Config) error {
	group, ctx := errgroup.WithContext(ctx)
	config.SilentAfter = cmp.Or(config.SilentAfter, DefaultSilentAfter)
	s := &server{Config: config, ledger: l, alive: ctx, lagging: make(chan struct{}, 1), runs: map[string]*run{}, namesakes: map[string][]*run{}}
	if !s.NoFileChecks {
		s.folders.storage = cmp.Or[Storage](s.Storage, FileSystem{})
	}
	s.admission = newAdmission(runtime.GOMAXPROCS(0))
	s.followed.Store(&followed{replaced: make(chan struct{})})
	s.setLeader(ledger.Peer{})
	s.repairs.ledger, s.repairs.name, s.repairs.apply = l, repairsStream, s.machines.repair
	s.revocations.ledger, s.revocations.name = l, revocationsStream
	s.revocations.apply = func(r *api.Revocation) { s.revocations.all = append(s.revocations.all, r) }

	options := connect.WithHandlerOptions(
		connect.WithCodec(api.JSONCodec("json")), connect.WithCodec(api.JSONCodec("json; charset=utf-8")),
		connect.WithReadMaxBytes(api.MaxMessageBytes), connect.WithCompressMinBytes(64<<10))
	l.Handle(apiconnect.AuditSubmitProcedure, connect.NewUnaryHandlerSimple(apiconnect.AuditSubmitProcedure, s.submitHere, options))
	l.Handle(apiconnect.AuditStatusProcedure, connect.NewUnaryHandlerSimple(apiconnect.AuditStatusProcedure, s.statusHere, options))
	l.Handle(apiconnect.AuditHostsProcedure, connect.NewUnaryHandlerSimple(apiconnect.AuditHostsProcedure, s.hostsHere, options))
	l.Handle(apiconnect.AuditMachineProcedure, connect.NewUnaryHandlerSimple(apiconnect.AuditMachineProcedure, s.machineHere, options))
	l.Handle(apiconnect.AuditHelloProcedure, connect.NewUnaryHandlerSimple(apiconnect.AuditHelloProcedure, s.Hello, options))
	l.Handle("GET /readyz", http.HandlerFunc(s.readyz))

	mux := http.NewServeMux()
	path, handler := apiconnect.NewAuditHandler(s, options)
	mux.Handle(path, handler)
	mux.Handle(apiconnect.AuditWatchProcedure, dropSlowReaders(handler))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", s.readyz)
	dashboard.Register(mux)
	mux.Handle("GET /metrics", s.metricsHandler())
	mux.Handle("/ledger/", l.AdminHandler())
	connections := newConnections()
	guarded := s.Credential.Require(rolesFor, checksum.Handler(s.Credential.AwaitRevocations(s.problem, mux), api.MaxMessageBytes))
	own := []string{s.Listen}
	for _, peer := range l.Status().Cluster {
		own = append(own, peer.Addr)
	}
	web := &http.Server{
		Handler: credential.RefuseWebPages(listener.Addr(), own, guarded), Protocols: new(http.Protocols), MaxHeaderBytes: 64 << 10,
		// Anyone can begin a frame and not finish it, and by default the node would keep 1 MiB for each.
		HTTP2:             &http.HTTP2Config{MaxReadFrameSize: 16 << 10},
		ReadHeaderTimeout: 10 * time.Second, ReadTimeout: time.Minute, WriteTimeout: time.Minute, IdleTimeout: 2 * time.Minute,
		ConnState: func(conn net.Conn, state http.ConnState) {
			s.Credential.Track(conn, state)
			connections.track(conn, state)
		},
		ErrorLog: slog.NewLogLogger(s.Log.Handler(), slog.LevelWarn),
	}
	web.Protocols.SetHTTP1(true)
	web.Protocols.SetHTTP2(true)
	web.Protocols.SetUnencryptedHTTP2(true) // gRPC needs it.

	group.Go(func() error { return s.follow(ctx) })
	group.Go(func() error { s.trackLeader(ctx); return nil })
	group.Go(func() error { s.agreeOnRules(ctx); return nil })
	group.Go(func() error { s.watchActivity(ctx); return nil })
	group.Go(func() error { s.watchParts(ctx); return nil })
	group.Go(func() error { s.watchFolders(ctx); return nil })
	for _, h := range s.Hooks {
		c := s.newHookSender(h)
		s.hookSenders = append(s.hookSenders, c)
		group.Go(func() error { c.run(ctx); return nil })
	}
	group.Go(func() error { <-ctx.Done(); return web.Close() })
	group.Go(func() error {
		if err := web.Serve(s.Credential.SecureForGRPC(listener)); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	})
	return group.Wait()
}

// readyz passes when this node can give answers that are not stale.
func (s *server) readyz(w http.ResponseWriter, r *http.Request) {
	if stale, err := s.barrier(r.Context()); stale || err != nil {
		http.Error(w, s.problem(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ok")
}

// Hello implements the API.
func (s *server) Hello(context.Context, *api.HelloRequest) (*api.HelloResponse, error) {
	status := s.ledger.Status()
	hello := &api.HelloResponse{Node: status.Name, Release: version.Release, EvidenceFormat: version.Evidence, LedgerRules: version.Rules, Time: timestamppb.Now()}
	hello.AgreedRules = s.agreedRules.Load()
	if !status.Ready || !s.followed.Load().caughtUp {
		hello.Problem = s.problem()
	}
	return hello, nil
}

// problem says why this node cannot give fresh answers. Call it only when that is so.
func (s *server) problem() string {
	if status := s.ledger.Status(); !status.Ready {
		return status.Reason
	}
	if !s.followed.Load().caughtUp {
		return "this node is still reading the ledger"
	}
	return "a majority of the nodes did not answer in time"
}

func unavailable(format string, args ...any) error {
	return connect.NewError(connect.CodeUnavailable, fmt.Errorf(format, args...))
}

func invalid(err error) error { return connect.NewError(connect.CodeInvalidArgument, err) }
