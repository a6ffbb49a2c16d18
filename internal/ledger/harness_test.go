package ledger

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/replayaudit/replayaudit/internal/drill/network"
)

// timeout is how long a test waits for something that must happen. It is the promised 30 s.
const timeout = 30 * time.Second

type node struct {
	nodeSpec
	Peer
	t      testing.TB
	side   atomic.Int32 // nodes reach each other only if their sides are equal
	cmd    *exec.Cmd
	exited chan struct{}
}

type cluster struct {
	damageOnce atomic.Pointer[string] // the next message of raft's with this text gets a flipped bit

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
			// The cause may be long before the end, and a rare failure may never come again.
			whole := filepath.Join(os.TempDir(), fmt.Sprint("ledger-test-", time.Now().UnixNano(), ".log"))
			must(os.WriteFile(whole, []byte(t.Name()+"\n"+log), 0o600))
			t.Errorf("the nodes said (all of it is in %s):\n%s", whole, log[max(0, len(log)-20_000):])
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

// grow configures one more node, behind a proxy that can cut it off. Only its own command line lists all nodes.
func (c *cluster) grow() *node {
	name := fmt.Sprint("n", len(c.nodes))
	proxy, err := net.Listen("tcp", freeAddr())
	must(err)
	c.t.Cleanup(func() { proxy.Close() })
	n := &node{t: c.t, Peer: Peer{name, proxy.Addr().String()}}
	n.Config = Config{Name: name, Dir: filepath.Join(c.dir, name), PeerListen: freeAddr(), HighWaterFile: filepath.Join(c.dir, name+"-high-water")}
	c.nodes = append(c.nodes, n)
	for _, other := range c.nodes {
		n.Cluster = append(n.Cluster, other.Peer)
	}
	c.known.Store(name, n)
	c.known.Store("http://"+n.Addr, n)
	go func() {
		for conn, err := proxy.Accept(); err == nil; conn, err = proxy.Accept() {
			go c.proxy(conn, n)
		}
	}()
	return n
}

var nextPort = func() *atomic.Int32 { p := new(atomic.Int32); p.Store(rand.Int32N(20_000)); return p }()

// loopback is an address of this process's own, so that another test run cannot take the port of a
// node while it is down. macOS has only the usual one.
var loopback = sync.OnceValue(func() string {
	pid := os.Getpid()
	own := fmt.Sprintf("127.%d.%d.%d", 128+pid>>16&63, pid>>8&255, pid&255)
	l, err := net.Listen("tcp", own+":0")
	if err != nil {
		return "127.0.0.1"
	}
	l.Close()
	return own
})

// freeAddr stays below the ports that the kernel hands out, which a stopped node could lose.
func freeAddr() string {
	lowest, count := network.StablePorts()
	for range 1000 {
		addr := fmt.Sprint(loopback(), ":", lowest+int(nextPort.Add(1))%count)
		conn, err := net.Dial("tcp", addr) // a trial listener could live on in a process being forked
		if err != nil {
			return addr
		}
		conn.Close()
	}
	panic("no free port")
}

// proxy passes a connection on to a node. During a partition it holds bytes back and delivers them late, as
// TCP does.
func (c *cluster) proxy(client net.Conn, to *node) {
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
		io.Copy(damaging{dst, &c.damageOnce}, progressReader{src, func() {
			for from.side.Load() != to.side.Load() && c.t.Context().Err() == nil {
				time.Sleep(10 * time.Millisecond)
			}
		}})
	}
	go pipe(client, server)
	pipe(server, io.MultiReader(&first, client))
}

type damaging struct {
	io.Writer
	text *atomic.Pointer[string]
}

func (d damaging) Write(data []byte) (int, error) {
	if text := d.text.Load(); text != nil {
		if i := bytes.Index(data, []byte(*text)); i >= 0 && d.text.CompareAndSwap(text, nil) {
			data = slices.Concat(data[:i], []byte{data[i] ^ 4}, data[i+1:])
		}
	}
	return d.Writer.Write(data)
}

func (c *cluster) start(nodes ...*node) {
	for _, n := range nodes {
		spec, err := json.Marshal(n.nodeSpec)
		must(err) // Without its spec a child would run all the tests, and start children of its own.
		cmd, exited := exec.Command(os.Args[0]), make(chan struct{})
		cmd.Env, cmd.Stderr = append(os.Environ(), nodeEnv+"="+string(spec), "GOMAXPROCS=4"), prefixed{n.Peer.Name, c.log}
		_, err = cmd.StdinPipe()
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

// stop lets running nodes end by themselves, which leaves their high-water marks up to date.
func (c *cluster) stop(nodes ...*node) {
	c.signal(syscall.SIGTERM, nodes...)
	for _, n := range nodes {
		<-n.exited
	}
}

// loseMarks is for stopped nodes whose whole machines were lost or rolled back.
func loseMarks(nodes ...*node) {
	for _, n := range nodes {
		must(os.RemoveAll(n.HighWaterFile))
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
