package etcd

import (
	"slices"
	"sync"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/raft/v3/raftpb"
)

// Files watches a running node's files. etcd itself would go on in ones that have been deleted.
type Files interface {
	// Check returns nil if the next start will find all that has been written.
	Check() error
	// Expect is told of a database from the leader, before that is renamed to replace the node's. There may be none at path.
	Expect(path string)
	// Logged is called when raft has synced new entries, and before it writes more.
	Logged()
}

// guard has raft vouch for no entry unless files holds it. Call it before the server starts.
func guard(server *etcdserver.EtcdServer, files Files) {
	transport := private[rafthttp.Transporter](server, "r", "transport")
	*transport = &guardedSender{Transporter: *transport, files: files}
	log := private[storage.Storage](server, "r", "storage")
	*log = &guardedLog{Storage: *log, dir: server.Cfg.DataDir, files: files}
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

type guardedLog struct {
	storage.Storage
	dir     string
	files   Files
	writing sync.Mutex // etcd logs its own snapshots from another goroutine
}

func (g *guardedLog) Save(state raftpb.HardState, entries []raftpb.Entry) error {
	g.writing.Lock()
	defer g.writing.Unlock()
	err := g.Storage.Save(state, entries)
	if err == nil && len(entries) > 0 {
		g.files.Logged()
	}
	return err
}

func (g *guardedLog) SaveSnap(snapshot raftpb.Snapshot) error {
	g.writing.Lock()
	defer g.writing.Unlock()
	g.files.Expect(ReceivedDatabasePath(g.dir, snapshot.Metadata.Index))
	return g.Storage.SaveSnap(snapshot)
}
