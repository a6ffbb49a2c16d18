package ledger

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// Each node of a test cluster is this test binary run again: its own process, sockets and disk.
const nodeEnv = "LEDGER_TEST_NODE"

func TestMain(m *testing.M) {
	if spec := os.Getenv(nodeEnv); spec != "" {
		runNode(spec)
		return
	}
	os.Exit(m.Run())
}

type nodeSpec struct {
	Config
	MaxFileBytes uint64 // makes the disk fail
}

type request struct {
	Op, Stream string
	After      Head
	Data       []byte
}

type response struct {
	Head     Head
	Entries  []Entry
	Status   Status
	Conflict bool
	Err      string
}

func runNode(encoded string) {
	var spec nodeSpec
	must(json.Unmarshal([]byte(encoded), &spec))
	if spec.MaxFileBytes > 0 {
		must(syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: spec.MaxFileBytes, Max: spec.MaxFileBytes}))
	}
	spec.Log = slog.New(slog.NewTextHandler(os.Stderr, nil))
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	go func() { io.Copy(io.Discard, os.Stdin); os.Exit(0) }() // never outlive the test
	l, err := Open(ctx, spec.Config)
	must(err)
	l.Handle("/test", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var req request
		var resp response
		err := json.NewDecoder(r.Body).Decode(&req)
		switch req.Op {
		case "append":
			resp.Head, err = l.Append(r.Context(), req.Stream, req.After, req.Data)
		case "fill the disk":
			l.disk.reserve.Store(1 << 60)
		case "head":
			resp.Head, err = l.Head(r.Context(), req.Stream)
		case "read":
			resp.Entries, err = l.Read(r.Context(), req.Stream, req.After.Seq+1, 0)
		}
		if resp.Status, resp.Conflict = l.Status(), errors.Is(err, ErrConflict); err != nil {
			resp.Err = err.Error()
		}
		json.NewEncoder(w).Encode(resp)
	}))
	<-ctx.Done()
	stop()
	l.Close()
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}

// patience is how long a test waits for something that must happen. It is the promised 30 s.
const patience = 30 * time.Second

type node struct {
	nodeSpec
	Peer
	t      testing.TB
	side   atomic.Int32 // nodes reach each other only if their sides are equal
	cmd    *exec.Cmd
	exited chan struct{}
}

type cluster struct {
	t     testing.TB
	dir   string
	log   *lockedBuffer
	nodes []*node
	known sync.Map // name and peer URL -> *node
}

// newCluster configures n nodes and starts none.
func newCluster(t testing.TB, n int) *cluster {
	c := &cluster{t: t, dir: t.TempDir(), log: &lockedBuffer{}}
	t.Cleanup(func() {
		c.kill(c.nodes...)
		if log := c.log.String(); t.Failed() || strings.Contains(log, "DATA RACE") || strings.Contains(log, "panic: ") && !c.diskFails() {
			t.Errorf("the nodes said:\n%s", log[max(0, len(log)-20_000):])
		}
	})
	for range n {
		c.grow()
	}
	for _, n := range c.nodes {
		n.Cluster = c.nodes[len(c.nodes)-1].Cluster
	}
	return c
}

func (c *cluster) diskFails() bool { return strings.Contains(c.log.String(), "file too large") }

func startCluster(t testing.TB, n int) *cluster {
	c := newCluster(t, n)
	c.start(c.nodes...)
	c.awaitReady(c.nodes...)
	return c
}

// grow configures one more node, behind a proxy that can cut it off. Only it knows of all the others.
func (c *cluster) grow() *node {
	name := fmt.Sprint("n", len(c.nodes))
	proxy, err := net.Listen("tcp", freeAddr())
	must(err)
	c.t.Cleanup(func() { proxy.Close() })
	n := &node{t: c.t, Peer: Peer{name, proxy.Addr().String()}}
	n.Config = Config{Name: name, Dir: filepath.Join(c.dir, name), PeerListen: freeAddr()}
	c.nodes = append(c.nodes, n)
	for _, other := range c.nodes {
		n.Cluster = append(n.Cluster, other.Peer)
	}
	c.known.Store(name, n)
	c.known.Store("http://"+n.Addr, n)
	go func() {
		for conn, err := proxy.Accept(); err == nil; conn, err = proxy.Accept() {
			go c.relay(conn, n)
		}
	}()
	return n
}

var nextPort = func() *atomic.Int32 { p := new(atomic.Int32); p.Store(rand.Int32N(20_000)); return p }()

// freeAddr stays below the ports that the kernel hands out, which a stopped node could lose.
func freeAddr() string {
	for range 1000 {
		addr := fmt.Sprint("127.0.0.1:", 10_000+nextPort.Add(1)%20_000)
		conn, err := net.Dial("tcp", addr) // a trial listener could live on in a process being forked
		if err != nil {
			return addr
		}
		conn.Close()
	}
	panic("no free port")
}

// relay holds bytes back while a partition lasts and delivers them late, as TCP does.
func (c *cluster) relay(client net.Conn, to *node) {
	defer client.Close()
	var first bytes.Buffer
	req, err := http.ReadRequest(bufio.NewReader(io.TeeReader(client, &first)))
	if err != nil {
		return
	}
	from := to
	if n, ok := c.known.Load(req.Header.Get(FromHeader) + req.Header.Get("X-PeerURLs")); ok {
		from = n.(*node)
	}
	server, err := net.Dial("tcp", to.PeerListen)
	if err != nil {
		return
	}
	pipe := func(dst io.Writer, src io.Reader) {
		defer server.Close()
		defer client.Close()
		io.Copy(dst, progressReader{src, func() {
			for from.side.Load() != to.side.Load() && c.t.Context().Err() == nil {
				time.Sleep(10 * time.Millisecond)
			}
		}})
	}
	go pipe(client, server)
	pipe(server, io.MultiReader(&first, client))
}

func (c *cluster) start(nodes ...*node) {
	for _, n := range nodes {
		spec, _ := json.Marshal(n.nodeSpec)
		cmd, exited := exec.Command(os.Args[0]), make(chan struct{})
		cmd.Env, cmd.Stderr = append(os.Environ(), nodeEnv+"="+string(spec), "GOMAXPROCS=4"), prefixed{n.Peer.Name, c.log}
		_, err := cmd.StdinPipe()
		must(errors.Join(err, cmd.Start()))
		n.cmd, n.exited = cmd, exited
		go func() { cmd.Wait(); close(exited) }()
	}
}

func (c *cluster) signal(sig syscall.Signal, nodes ...*node) {
	for _, n := range nodes {
		if n.cmd != nil {
			fmt.Fprintf(c.log, "test: %s %s: %v\n", time.Now().Format("15:04:05.000"), n.Peer.Name, sig)
			n.cmd.Process.Signal(sig)
		}
	}
}

func (c *cluster) kill(nodes ...*node) {
	c.signal(syscall.SIGKILL, nodes...)
	for _, n := range nodes {
		if n.cmd != nil {
			<-n.exited
		}
	}
}

// snapshotDisk returns a function that takes the stopped node's disk back to this moment.
func (c *cluster) snapshotDisk(n *node) (rollBack func()) {
	saved, err := os.MkdirTemp(c.dir, "saved")
	must(err)
	c.signal(syscall.SIGSTOP, n)
	defer c.signal(syscall.SIGCONT, n)
	time.Sleep(50 * time.Millisecond) // until its last system call has returned
	must(os.CopyFS(saved, os.DirFS(n.Dir)))
	return func() { must(errors.Join(os.RemoveAll(n.Dir), os.CopyFS(n.Dir, os.DirFS(saved)))) }
}

func (n *node) wipe() { must(os.RemoveAll(n.Dir)) }

// rot changes the first byte of each occurrence of text in the stopped node's files.
func (n *node) rot(text string) {
	must(filepath.WalkDir(n.Dir, func(path string, e os.DirEntry, err error) error {
		if err != nil || e.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		return errors.Join(err, os.WriteFile(path, bytes.ReplaceAll(data, []byte(text), []byte("#"+text[1:])), 0o600))
	}))
}

var testClient = &http.Client{Timeout: 2 * requestTimeout, Transport: &http.Transport{MaxIdleConnsPerHost: 64}}

func (n *node) do(req request) (resp response) {
	body, _ := json.Marshal(req)
	r, err := testClient.Post("http://"+n.PeerListen+"/test", "application/json", bytes.NewReader(body))
	if err == nil {
		defer r.Body.Close()
		err = json.NewDecoder(r.Body).Decode(&resp)
	}
	if err != nil {
		resp.Err = err.Error()
	}
	return resp
}

func (n *node) status() Status { return n.do(request{}).Status }

func (n *node) remote() *Remote {
	r, err := NewRemote(n.PeerListen)
	must(err)
	return r
}

func eventually(t testing.TB, what string, happened func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !happened(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited %v for %s", patience, what)
		}
	}
}

func (c *cluster) awaitReady(nodes ...*node) {
	c.t.Helper()
	for _, n := range nodes {
		eventually(c.t, n.Peer.Name+" to serve", func() bool { return n.do(request{Op: "head", Stream: "s"}).Err == "" })
	}
}

func (n *node) awaitReason(part string) {
	n.t.Helper()
	eventually(n.t, n.Peer.Name+" to say "+part, func() bool { return strings.Contains(n.status().Reason, part) })
}

// roles returns the leader first.
func (c *cluster) roles() []*node {
	var roles []*node
	eventually(c.t, "a leader", func() bool {
		for i, n := range c.nodes {
			if n.status().Leader == n.Peer {
				roles = append(append(roles, c.nodes[i:]...), c.nodes[:i]...)
				return true
			}
		}
		return false
	})
	return roles
}

// write appends data to stream "s", once, and returns when that is acknowledged.
func (n *node) write(data string) {
	n.t.Helper()
	var before, resp response
	eventually(n.t, "a head", func() bool { before = n.do(request{Op: "head", Stream: "s"}); return before.Err == "" })
	eventually(n.t, "an append", func() bool {
		resp = n.do(request{Op: "append", Stream: "s", After: before.Head, Data: []byte(data)})
		return resp.Err == "" || resp.Conflict && n.do(request{Op: "head", Stream: "s"}).Head == before.Head.Next("s", []byte(data))
	})
}

func (n *node) readAll(stream string) (entries []Entry) {
	n.t.Helper()
	var after Head
	eventually(n.t, n.Peer.Name+" to answer", func() bool {
		resp := n.do(request{Op: "read", Stream: stream, After: after})
		for _, e := range resp.Entries {
			entries, after = append(entries, e), e.Head
		}
		return resp.Err == "" && len(resp.Entries) == 0
	})
	return entries
}

// expect checks the first answer of each node, so a stale one is not hidden by a retry.
func (c *cluster) expect(want string, nodes ...*node) {
	c.t.Helper()
	for _, n := range nodes {
		var resp response
		eventually(c.t, n.Peer.Name+" to answer", func() bool { resp = n.do(request{Op: "read", Stream: "s"}); return resp.Err == "" })
		var got []string
		for _, e := range resp.Entries {
			got = append(got, string(e.Data))
		}
		if strings.Join(got, " ") != want {
			c.t.Fatalf("%s holds %q, want %q", n.Peer.Name, got, want)
		}
	}
}

// refuse checks, for longer than two elections take, that the nodes neither answer nor acknowledge.
func (c *cluster) refuse(after Head, nodes ...*node) {
	c.t.Helper()
	for end := time.Now().Add(4 * time.Second); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		for _, n := range nodes {
			for _, op := range []string{"head", "append"} {
				if resp := n.do(request{Op: op, Stream: "s", After: after, Data: []byte("refused")}); resp.Err == "" {
					c.t.Fatalf("%s answered %s with entry %d, and should have refused", n.Peer.Name, op, resp.Head.Seq)
				}
			}
		}
	}
}

type lockedBuffer struct {
	mu  sync.Mutex
	buf bytes.Buffer
}

func (b *lockedBuffer) Write(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.buf.Write(p)
}

func (b *lockedBuffer) String() string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.buf.String()
}

type prefixed struct {
	name string
	w    io.Writer
}

func (p prefixed) Write(line []byte) (int, error) {
	_, err := fmt.Fprintf(p.w, "%s: %s", p.name, line)
	return len(line), err
}
