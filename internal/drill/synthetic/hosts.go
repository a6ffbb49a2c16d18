package synthetic

import (
	"cmp"
	"context"
	"encoding/gob"
	"encoding/json"
	"errors"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"net"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/agent"
	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/credential"
	"github.com/replayaudit/replayaudit/internal/drill/network"
	"github.com/replayaudit/replayaudit/internal/drill/process"
	"github.com/replayaudit/replayaudit/internal/drill/scenario"
	"github.com/replayaudit/replayaudit/internal/identity"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// Node is a node of the service.
type Node struct{ Name, Address string }

type verb int

const (
	create verb = iota
	begin
	join
	spool
	down
	up
	startFault
	endFault
)

// command is what a Fleet sends to one of its processes.
type command struct {
	Do    verb
	At    time.Time
	Run   string
	Hosts []int

	Nodes       []Node
	Seed        int64
	Credentials string
	Folder      string // With Token, the hosts' membership.
	Token       []byte

	Chip          int
	Record        []byte  // An Evidence without its sender.
	ListingSlots  int     // The hosts in so many slots add their launch.
	Launch        *launch // With a record: the one that it was written in, if that may not be the host's newest.
	ReportOfHosts uint32
	Progress      bool // A newer report without a checkpoint replaces this one.

	Wipe   bool
	RuleID int64
	Rule   network.Rule
}

// status is what a process tells its Fleet several times a second.
type status struct {
	Late                            time.Duration
	Calls, SentBytes, ReceivedBytes int64
	// Waiting are the records in the spools once Taken commands had brought any. Reports of progress count in neither.
	Waiting, Taken int64
	Feedback       map[string]*pb.Feedback // What has changed at each run's h0.
}

const statusPeriod = 100 * time.Millisecond

type hostKey struct {
	run    string
	number int
}

// hosts is one process of a Fleet.
type hosts struct {
	network *network.Network
	all     map[hostKey]*host
	heals   map[int64]func()
	taken   atomic.Int64

	mu     sync.Mutex
	status status
}

type host struct {
	*agent.Memory
	hangUp     func()
	launch     *launch
	progress   string
	progressOf *launch // that it listed, if any
	started    bool    // As with the library, no agent runs before the first record.
	downs      int
	stop       func()
}

// Serve is the main loop of one process of a Fleet. It carries out the commands that it reads from commands
// until they end, and writes its status to statuses.
func Serve(ctx context.Context, commands io.Reader, statuses io.Writer) error {
	p := &hosts{all: map[hostKey]*host{}, heals: map[int64]func(){}}
	for decoder := gob.NewDecoder(commands); ; {
		var o command
		if err := decoder.Decode(&o); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		switch o.Do {
		case begin:
			go p.report(ctx, statuses)
		case startFault:
			p.heals[o.RuleID] = p.network.Add(o.Rule.Fault())
		case endFault:
			p.heals[o.RuleID]()
			delete(p.heals, o.RuleID)
		}
		for _, number := range o.Hosts {
			if key := (hostKey{o.Run, number}); o.Do != create {
				p.apply(ctx, &o, key)
			} else if err := p.create(&o, key); err != nil {
				return err
			}
		}
		if o.Do == spool {
			p.update(func(s *status) { s.Late = max(s.Late, time.Since(o.At)) })
		}
		if o.Do == spool && !o.Progress {
			p.taken.Add(1)
		}
	}
}

func (p *hosts) apply(ctx context.Context, o *command, key hostKey) {
	h := p.all[key]
	switch o.Do {
	case join:
		h.launch = o.Launch
	case spool:
		pieces, listed := o.recordOf(key.number, cmp.Or(o.Launch, h.launch))
		name := h.Add(o.ReportOfHosts, o.Progress, pieces...)
		if h.started = true; o.Progress {
			if h.progressOf == nil || h.progressOf == listed {
				h.Withdraw(h.progress)
			}
			h.progress, h.progressOf = name, listed
		}
	case down:
		if h.downs++; o.Wipe {
			h.Wipe()
		}
	case up:
		h.downs--
	}
	if h.downs > 0 && h.stop != nil {
		h.stop()
		h.stop = nil
	} else if h.downs == 0 && h.started && h.stop == nil {
		shipping, cancel := context.WithCancel(ctx)
		var done sync.WaitGroup
		done.Go(func() { h.Ship(shipping) })
		h.stop = func() { cancel(); done.Wait(); h.hangUp() }
	}
}

// recordOf returns the pieces of a host's record, and its launch if it lists that.
func (o *command) recordOf(host int, l *launch) (pieces [][]byte, listed *launch) {
	pieces = [][]byte{encode(&pb.Evidence{Sender: chip{host, o.Chip}.of(o.Run)}), o.Record}
	if o.ListingSlots == 0 || l.SlotOf[host] >= o.ListingSlots {
		return pieces, nil
	}
	return append(pieces, l.of(o.Run, host)...), l
}

func (p *hosts) create(o *command, key hostKey) (err error) {
	if p.network == nil {
		p.network = network.New(rand.New(rand.NewPCG(uint64(o.Seed), uint64(key.number))))
	}
	netName := key.run + "/" + scenario.HostName(key.number)
	var addresses []string
	for _, n := range o.Nodes {
		addresses = append(addresses, n.Address)
	}
	uplink := p.network.Link(netName)
	var own *credential.Credential
	if o.Credentials != "" {
		if own, err = credential.Load(filepath.Join(o.Credentials, "host-"+scenario.HostName(key.number))); err != nil {
			return err
		}
	}
	// From one address, the search for a free port takes most of the time of ten thousand hosts.
	var from net.Addr
	if n := crc32.ChecksumIEEE([]byte(netName)); runtime.GOOS == "linux" && strings.HasPrefix(addresses[0], "127.") {
		from = &net.TCPAddr{IP: net.IPv4(127, 1, byte(n>>8), 1+byte(n%254))}
	}
	service, err := client.NewSubmitter(own, strings.Join(addresses, ","), from)
	if err != nil {
		return err
	}
	hangUp := service.Wrap(func(i int, node apiconnect.AuditClient) apiconnect.AuditClient {
		return link{node, p, uplink, o.Nodes[i].Name}
	})
	membership := &pb.Membership{Folder: o.Folder, Token: o.Token}
	p.all[key] = &host{hangUp: hangUp, Memory: agent.NewMemory(identity.Run(key.run, membership), membership, netName, service, func(feedback *pb.Feedback) {
		if key.number == 0 {
			p.update(func(s *status) { s.Feedback[key.run] = feedback })
		}
	})}
	return nil
}

// link is one host's connection to one node. It applies the network's faults, and counts calls and bytes.
type link struct {
	apiconnect.AuditClient
	hosts  *hosts
	uplink *network.Uplink
	node   string
}

func (l link) Submit(ctx context.Context, request *api.SubmitRequest) (*api.SubmitResponse, error) {
	response, err := l.uplink.Submit(ctx, l.node, l.AuditClient, request)
	sent, received := proto.Size(request), proto.Size(response)
	l.hosts.update(func(s *status) {
		s.Calls, s.SentBytes, s.ReceivedBytes = s.Calls+1, s.SentBytes+int64(sent), s.ReceivedBytes+int64(received)
	})
	return response, err
}

func (p *hosts) update(change func(*status)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.status.Feedback == nil {
		p.status.Feedback = map[string]*pb.Feedback{}
	}
	change(&p.status)
}

// report writes the process's status periodically. It counts its own oversleeping as lateness, since agents
// that get no processor time send nothing.
func (p *hosts) report(ctx context.Context, out io.Writer) {
	encoder := json.NewEncoder(out)
	for due := time.Now(); process.Sleep(ctx, time.Until(due)); due = time.Now().Add(statusPeriod) {
		var now status
		late, taken, waiting := time.Since(due), p.taken.Load(), 0
		for _, h := range p.all { // All were created before this began.
			waiting += h.Waiting()
		}
		p.update(func(s *status) {
			s.Late, s.Taken, s.Waiting = max(s.Late, late), taken, int64(waiting)
			now, s.Feedback = *s, nil
		})
		if encoder.Encode(now) != nil {
			return
		}
	}
}
