package etcd

import (
	"context"
	"slices"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3/raftpb"
)

// Files watches a running node's files. etcd itself would go on in ones that have been deleted.
type Files interface {
	// Check returns nil if the next start will find all that has been written.
	Check() error
	// Expect is told of a database from the leader, before that may replace the node's.
	Expect(path string)
}

// guard has raft vouch for no entry unless files holds it. Call it before the server starts, or makes its handler.
func guard(server *etcdserver.EtcdServer, files Files) {
	transport := private[rafthttp.Transporter](server, "r", "transport")
	(*transport).(*rafthttp.Transport).Raft = guardedReceiver{server, files}
	*transport = &guardedSender{Transporter: *transport, files: files}
}

type guardedSender struct {
	rafthttp.Transporter
	files     Files
	committed uint64 // the last index that it has called committed
}

// Send drops messages, as a network may. A follower vouches for its copy by its answer, and a leader by calling an entry committed.
func (g *guardedSender) Send(messages []raftpb.Message) {
	vouches := func(m raftpb.Message) bool { return m.Type == raftpb.MsgAppResp || m.Commit > g.committed }
	if slices.ContainsFunc(messages, vouches) && g.files.Check() != nil {
		return
	}
	for _, m := range messages {
		g.committed = max(g.committed, m.Commit)
	}
	g.Transporter.Send(messages)
}

type guardedReceiver struct {
	*etcdserver.EtcdServer
	files Files
}

func (g guardedReceiver) Process(ctx context.Context, m raftpb.Message) error {
	if m.Type == raftpb.MsgSnap && m.Snapshot != nil {
		g.files.Expect(ReceivedDatabasePath(g.Cfg.DataDir, m.Snapshot.Metadata.Index))
	}
	return g.EtcdServer.Process(ctx, m)
}
