// Package etcd wraps everything that the ledger uses of etcd, raft and bbolt. No other package imports them.
//
// It uses parts of etcd that promise no compatibility, because the ledger must read and write a stopped
// node's files. etcd_test.go states what it relies on, and fails if an upgrade of etcd changes that.
//
// node.go controls a running etcd, dial.go its connections, guard.go what it vouches for, patience.go
// its elections on slow disks, and applied.go reads its log.
// log_end.go follows that log on disk, files.go reads and writes a stopped one's files,
// pages.go reads a database that may be damaged, and log.go adapts etcd's logger.
package etcd

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"
	_ "unsafe" // for go:linkname

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	etcderrors "go.etcd.io/etcd/server/v3/etcdserver/errors"
	"go.etcd.io/etcd/server/v3/features"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
)

// watchResyncPeriod is how often etcd wakes to look for watches that have fallen behind. It has no setting,
// and at its 100 ms that is a third of an idle node's cost. The ledger polls as well as watching.
//
//go:linkname watchResyncPeriod go.etcd.io/etcd/server/v3/storage/mvcc.watchResyncPeriod
var watchResyncPeriod time.Duration

func init() { watchResyncPeriod = time.Second }

// NewTransport returns an HTTP transport that dials as etcd does, with the given dial timeout.
func NewTransport(timeout time.Duration) (*http.Transport, error) {
	return transport.NewTransport(transport.TLSInfo{}, timeout)
}

// Member is a member of raft.
type Member struct {
	ID        uint64
	Name, URL string
}

func (m Member) raft() *membership.Member {
	return &membership.Member{
		ID: types.ID(m.ID), RaftAttributes: membership.RaftAttributes{PeerURLs: []string{m.URL}}, Attributes: membership.Attributes{Name: m.Name},
	}
}

// Record is a key and its value, as of the revision that wrote it. Revision is 0 in a Write.
type Record struct {
	Key, Value []byte
	Revision   int64
}

// Write is a compare-and-swap, and the only kind of change that the ledger makes. All Puts are applied if the
// Fence's key has the Fence's value. A nil value means that the key must not exist.
type Write struct {
	Fence Record
	Puts  []Record
	// Tripwire is optional, and WriteIn leaves it out.
	Tripwire *Tripwire
}

// Tripwire says when a fence should have held: if the key Absent does not exist. etcd knows that without reading its
// disk. A member on which the fence fails all the same puts Mark in the fence's key.
type Tripwire struct {
	Absent, Mark []byte
}

func (t *Tripwire) request(fence []byte) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: t.Absent, Target: pb.Compare_VERSION, TargetUnion: &pb.Compare_Version{}}},
		Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: fence, Value: t.Mark}}}},
	}}}
}

// Config describes a node whose Dir was made by Seed and WriteLog.
type Config struct {
	Name, Dir, URL             string
	HeartbeatMs, ElectionTicks int
	MaxWriteBytes              int
	Log                        *zap.Logger
	// Adapt, if set, is given each transport that raft dials with, and returns what to use in its place.
	Adapt func(*http.Transport) http.RoundTripper
	// Files is optional.
	Files Files
	// QuotaBytes is how large the database is expected to grow.
	QuotaBytes int64
}

// reserveMapping has every later database of this process mapped with room to grow. bbolt cannot map it anew while a
// backup reads it, and all writes would wait. A mapping takes only addresses, of which there are 128 TiB.
func reserveMapping(quotaBytes int64) {
	if wanted := uint64(min(quotaBytes, 1<<40)) / 4 * 5; wanted > backend.InitialMmapSize {
		backend.InitialMmapSize = wanted
	}
}

// Node is a running etcd. It has no client port.
type Node struct {
	server     *etcdserver.EtcdServer
	log        *raft.MemoryStorage
	firstIndex uint64 // the first entry after the database that it started on
	// Handler serves raft's messages.
	Handler http.Handler
}

// Start starts a node on the existing files in c.Dir. It does not wait for a leader.
func Start(c Config) (*Node, error) {
	urls, err := types.NewURLs([]string{c.URL})
	if err != nil {
		return nil, err
	}
	reserveMapping(c.QuotaBytes)
	server, err := etcdserver.NewServer(config.ServerConfig{
		Name: c.Name, DataDir: c.Dir, PeerURLs: urls,
		TickMs: uint(c.HeartbeatMs), ElectionTicks: c.ElectionTicks, PreVote: true,
		// Appends are made durable by the raft log, so the database may commit late. A long interval keeps an
		// idle node from waking often.
		BackendBatchInterval: time.Second,
		// The entries for catching up stay in memory. A node that is further behind gets a whole copy.
		SnapshotCount: 10_000, SnapshotCatchUpEntries: 1_000, MaxSnapFiles: 2, MaxWALFiles: 2,
		AutoCompactionMode: "periodic", AutoCompactionRetention: 5 * time.Minute, // drops only old heads
		// Turn etcd's quota off. Its alarms refuse writes that are already in the log, which a cold start
		// could not replay, and one node's alarm stops all nodes. The ledger's Append and scrub do those jobs
		// instead.
		QuotaBackendBytes: -1,
		MaxRequestBytes:   uint(c.MaxWriteBytes) + 1<<20, WarningApplyDuration: time.Second,
		Logger: c.Log, ServerFeatureGate: features.NewDefaultServerFeatureGate(c.Name, c.Log),
	})
	if err != nil {
		return nil, err
	}
	n := &Node{server: server, log: memoryLog(server)}
	n.firstIndex, _ = n.log.FirstIndex()
	if c.Adapt != nil {
		err = adaptTransports(server, c.Adapt)
	}
	bePatient(server, time.Duration(c.HeartbeatMs)*time.Millisecond)
	if c.Files != nil {
		guard(server, c.Files)
	}
	n.Handler = etcdhttp.NewPeerHandler(c.Log, server)
	if server.Start(); err != nil {
		server.HardStop() // Only a server that has started closes its files.
		return nil, err
	}
	return n, nil
}

// Server exposes the underlying server, for tests.
func (n *Node) Server() *etcdserver.EtcdServer { return n.server }

// Stop stops the node, after transferring leadership if it is the leader.
func (n *Node) Stop() { n.server.Stop() }

// HardStop stops the node without transferring leadership.
func (n *Node) HardStop() { n.server.HardStop() }

// Stopping returns a channel that is closed when the node begins to stop.
func (n *Node) Stopping() <-chan struct{} { return n.server.StoppingNotify() }

// Stopped returns a channel that is closed when the node has stopped.
func (n *Node) Stopped() <-chan struct{} { return n.server.StopNotify() }

// Attach runs f in the background, and keeps the storage open until it returns. If the node is already
// stopping, f does not run.
func (n *Node) Attach(f func()) { n.server.GoAttach(f) }

// ID returns this node's raft ID.
func (n *Node) ID() uint64 { return uint64(n.server.MemberID()) }

// ClusterID returns the ID that keeps this cluster's raft traffic apart from any other's.
func (n *Node) ClusterID() uint64 { return uint64(n.server.Cluster().ID()) }

// Leader returns the raft ID of the leader, or 0 if this node knows of none.
func (n *Node) Leader() uint64 { return uint64(n.server.Leader()) }

// LeaderChanged returns a channel that is closed at the next change of leader.
func (n *Node) LeaderChanged() <-chan struct{} { return n.server.LeaderChangedNotify() }

// IsMember reports whether id is a member now.
func (n *Node) IsMember(id uint64) bool { return n.server.IsMemberExist(types.ID(id)) }

// WasRemoved reports whether id has been removed. Such an ID can never be added again.
func (n *Node) WasRemoved(id uint64) bool { return n.server.IsIDRemoved(id) }

// Members lists raft's members in the order of their IDs.
func (n *Node) Members() (members []Member) {
	for _, m := range n.server.Cluster().Members() {
		members = append(members, Member{uint64(m.ID), m.Name, m.PeerURLs[0]})
	}
	return members
}

// Add adds a voter. A given ID is added at most once.
func (n *Node) Add(ctx context.Context, m Member) error {
	_, err := n.server.AddMember(ctx, *m.raft())
	return err
}

// Remove removes a voter. A given ID is removed at most once.
func (n *Node) Remove(ctx context.Context, id uint64) error {
	_, err := n.server.RemoveMember(ctx, id)
	return err
}

// Update changes a member's URL.
func (n *Node) Update(ctx context.Context, m Member) error {
	_, err := n.server.UpdateMember(ctx, *m.raft())
	return err
}

// TransferLeadership asks the member id to take over from this node, which must be the leader.
func (n *Node) TransferLeadership(ctx context.Context, id uint64) error {
	return n.server.MoveLeader(ctx, n.ID(), id)
}

// Signal stands in for raft's ForgetLeader and Campaign, which etcd does not expose.
type Signal = raftpb.MessageType

const (
	ForgetLeader Signal = raftpb.MsgForgetLeader
	Campaign     Signal = raftpb.MsgHup
)

// Tell gives raft a signal. The message claims to come from one of raft's local threads, since raft accepts
// these types from no other sender. It can fail only when the node is stopping, so there is no error.
func (n *Node) Tell(ctx context.Context, what Signal) {
	_ = n.server.Process(ctx, raftpb.Message{Type: what, From: raft.LocalApplyThread, To: n.ID()})
}

// Barrier returns once this node has applied all that was acknowledged before the call.
func (n *Node) Barrier(ctx context.Context) error { return n.server.LinearizableReadNotify(ctx) }

// Revision returns the latest revision that this node has applied.
func (n *Node) Revision() int64 { return n.server.KV().Rev() }

// Applied returns the index of the last log entry that this node has finished applying.
func (n *Node) Applied() uint64 { return n.server.AppliedIndex() }

// Committed returns the index of the last log entry that this node may have begun to apply.
func (n *Node) Committed() uint64 { return n.server.CommittedIndex() }

// CommittedUpTo is no later than the end of a majority's logs. Its term may be that of an earlier entry.
func (n *Node) CommittedUpTo() Position { return Position{Term: n.server.Term(), Index: n.Committed()} }

// FileBytes returns the size of the database file.
func (n *Node) FileBytes() int64 { return n.server.Backend().Size() }

// BytesInUse returns the size of the database without its free pages.
func (n *Node) BytesInUse() int64 { return n.server.Backend().SizeInUse() }

// Snapshot is a copy of the database. Use it within Attach, and close it.
func (n *Node) Snapshot() backend.Snapshot { return n.server.Backend().Snapshot() }

// Write proposes w, and reports whether its fence held and so it was applied. WriteIn decodes the same
// request from the log, so change the two together.
func (n *Node) Write(ctx context.Context, w Write) (bool, error) {
	fence := &pb.Compare{Key: w.Fence.Key, Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: w.Fence.Value}}
	if w.Fence.Value == nil {
		fence.Target, fence.TargetUnion = pb.Compare_VERSION, &pb.Compare_Version{}
	}
	txn := &pb.TxnRequest{Compare: []*pb.Compare{fence}}
	for _, put := range w.Puts {
		txn.Success = append(txn.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: put.Key, Value: put.Value}}})
	}
	if w.Tripwire != nil {
		txn.Failure = []*pb.RequestOp{w.Tripwire.request(w.Fence.Key)}
	}
	response, err := n.server.Txn(ctx, txn)
	if errors.Is(err, etcderrors.ErrTooManyRequests) {
		// Work around an etcd bug. After receiving a snapshot, etcd believes that it is far behind until it
		// applies one more entry, and refuses to propose any. Membership changes are exempt, so removing a
		// member that never existed gets it going again.
		_ = n.Remove(ctx, 1)
	}
	return err == nil && response.Succeeded, err
}

// Range reads this node's own copy, from key up to end; or just key, if end is nil. Use it within Attach.
func (n *Node) Range(ctx context.Context, key, end []byte) ([]Record, error) {
	response, err := n.server.Range(ctx, &pb.RangeRequest{Key: key, RangeEnd: end, Serializable: true})
	if err != nil {
		return nil, err
	}
	records := make([]Record, len(response.Kvs))
	for i, kv := range response.Kvs {
		records[i] = Record{kv.Key, kv.Value, kv.ModRevision}
	}
	return records, nil
}

// Fences returns the values of the keys from key up to end, as a Write's fence would find them. Range may instead get one from
// a cache, which hides damage to the disk. Use it within Attach.
func (n *Node) Fences(ctx context.Context, key, end []byte) (map[string][]byte, error) {
	txn := n.server.KV().Read(mvcc.SharedBufReadTxMode, traceutil.TODO())
	defer txn.End()
	found, err := txn.Range(ctx, key, end, mvcc.RangeOptions{})
	if err != nil {
		return nil, err
	}
	values := make(map[string][]byte, len(found.KVs))
	for _, kv := range found.KVs {
		values[string(kv.Key)] = kv.Value
	}
	return values, nil
}

// Watch returns a channel that receives when a key from key up to end changes. etcd may drop the watch, so
// poll as well. Use it within Attach.
func (n *Node) Watch(key, end []byte) (changes <-chan mvcc.WatchResponse, stop func()) {
	stream := n.server.KV().NewWatchStream()
	_, _ = stream.Watch(0, key, end, 0)
	return stream.Chan(), stream.Close
}

// Walk visits the records of all revisions in order, as of one moment. Use it within Attach.
func (n *Node) Walk(visit func(Record) error) error {
	const window = 1000 // revisions
	row := func(revision int64) []byte { return mvcc.RevToBytes(mvcc.Revision{Main: revision}, mvcc.NewRevBytes()) }
	applied := n.Revision()
	tx := n.server.Backend().ConcurrentReadTx()
	defer tx.RUnlock()
	done := row(1) // An empty database has this revision.
	for from := int64(0); from <= applied; from += window {
		end := row(from + window)
		if from+window > applied {
			end = []byte{0xff} // A range stops at the first row beyond it, even one whose key has rotted.
		}
		rows, values := tx.UnsafeRange(schema.Key, row(from), end, 0)
		for i := range rows {
			if bytes.Compare(rows[i], done) <= 0 {
				continue // just after a commit, etcd returns recent rows from its cache as well
			}
			done = rows[i]
			if err := visitRow(rows[i], values[i], visit); err != nil {
				return err
			}
		}
	}
	if bytes.Compare(done, row(applied)) < 0 { // It need not be damage: the leader may just have sent a database.
		return fmt.Errorf("the database ends before revision %d", applied)
	}
	return nil
}
