package agent

import (
	"context"
	"log/slog"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// outbox is what a shipper needs of a spool.
type outbox interface {
	read(name string) (run string, body []byte, ok bool)
	remove(name string)
	setAside(name, reason string)
	asideCount() uint32
	serviceOf(run string) (string, error)
	writeFeedback(run string, feedback *pb.Feedback) error
}

// maxMemoryRecords is as many records as the library lets a spool hold.
const maxMemoryRecords = 20_000

// Memory is the agent of one run with its spool in memory, so that one process can simulate thousands of
// hosts. It calls the service exactly as any other agent does.
type Memory struct {
	shipper    *shipper
	onFeedback func(*pb.Feedback)

	mu       sync.Mutex
	records  map[string][][]byte
	progress map[string]bool // those of the records that are reports without a checkpoint
	added    int
	aside    uint32
}

// NewMemory returns an agent for the run with the given full name and membership. id identifies the agent to
// the service, and onFeedback is called whenever the feedback changes. It sends nothing until Ship is called.
func NewMemory(run string, membership *pb.Membership, id string, service *client.Client, onFeedback func(*pb.Feedback)) *Memory {
	m := &Memory{onFeedback: onFeedback, records: map[string][][]byte{}, progress: map[string]bool{}}
	a := &agent{Config: Config{Service: service, Log: slog.New(slog.DiscardHandler)}, id: id}
	m.shipper = &shipper{agent: a, spool: m, run: run, wake: make(chan struct{}, 1), addedAt: time.Now(), newsAt: time.Now()}
	m.shipper.membership.Store(membership)
	return m
}

// Ship runs until ctx ends. Like an agent that is restarted, it first sends all that it holds.
func (m *Memory) Ship(ctx context.Context) {
	m.shipper.resendAll(0)
	m.shipper.ship(ctx)
}

// Add spools an encoded Evidence and returns the record's name, or "" if the spool is full. The encoding is
// given in parts, so that hosts can share them. reportOfHosts is the size of the job if the record is a
// report, and otherwise 0. progress says that it is a report without a checkpoint.
func (m *Memory) Add(reportOfHosts uint32, progress bool, parts ...[]byte) (name string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.records) == maxMemoryRecords {
		return ""
	}
	m.added++
	name = strconv.Itoa(m.added)
	if m.records[name] = parts; progress {
		m.progress[name] = true
	}
	m.shipper.add(name, "", senders(reportOfHosts), progress, api.Accuses(slices.Concat(parts...)))
	return name
}

// Withdraw deletes a record, if it is still there.
func (m *Memory) Withdraw(name string) { m.remove(name) }

// Wipe deletes every record, as a lost disk would.
func (m *Memory) Wipe() {
	m.mu.Lock()
	defer m.mu.Unlock()
	clear(m.records)
	clear(m.progress)
}

// Waiting counts the records, but for reports without a checkpoint.
func (m *Memory) Waiting() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.records) - len(m.progress)
}

func (m *Memory) read(name string) (run string, body []byte, ok bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	parts, ok := m.records[name]
	return m.shipper.run, slices.Concat(parts...), ok
}

func (m *Memory) remove(name string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.records, name)
	delete(m.progress, name)
}

func (m *Memory) setAside(name, _ string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.records, name)
	delete(m.progress, name)
	m.aside++
}

func (m *Memory) asideCount() uint32 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.aside
}

func (m *Memory) writeFeedback(_ string, feedback *pb.Feedback) error {
	m.onFeedback(feedback)
	return nil
}

func (m *Memory) serviceOf(string) (string, error) { return "", nil }
