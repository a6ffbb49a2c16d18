// Package scenario reads and validates a drill's scenario file. scenarios/README.md describes every key.
//
// scenario.go has the top level, and run.go, corruption.go and event.go each have one kind of table.
// target.go parses the names of machines.
package scenario

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/BurntSushi/toml"
)

// Scenario is a validated scenario file, with its defaults filled in and each run's `count` expanded into
// copies.
type Scenario struct {
	Name    string `toml:"name"`
	Purpose string `toml:"purpose"`
	// "synthetic" loads the service with far more hosts than one machine could train on. Off, as they do no
	// arithmetic, and so try none of a worker's checks. Choose it for drills of scale; journal/raising-the-load.md
	// has their figures.
	Mode        string       `toml:"mode"`
	Seed        int64        `toml:"seed"`
	TimeLimit   Seconds      `toml:"time_limit_s"`
	Drain       Seconds      `toml:"drain_s"`
	Service     Service      `toml:"service"`
	Runs        []Run        `toml:"run"`
	Corruptions []Corruption `toml:"corruption"`
	Events      []Event      `toml:"event"`
	Reads       []Reads      `toml:"reads"`
}

// Service is the size of the cluster.
type Service struct {
	ServiceNodes int `toml:"service_nodes"`
	LedgerNodes  int `toml:"ledger_nodes"`
}

// Nodes is the number of processes to start. Each is both a service node and a ledger node.
func (s Service) Nodes() int { return max(s.ServiceNodes, s.LedgerNodes) }

// Reads is a load of queries.
type Reads struct {
	Query       string  `toml:"query"`
	Run         string  `toml:"run"`
	Clients     int     `toml:"clients"`
	PerSecond   float64 `toml:"per_s"`
	Over        string  `toml:"over"`
	Zipf        float64 `toml:"zipf"`
	SlowClients int     `toml:"slow_clients"`
	At          Seconds `toml:"at_s"`
	For         Seconds `toml:"for_s"`
}

// Seconds is a time as scenario files write it.
type Seconds float64

// Duration converts s.
func (s Seconds) Duration() time.Duration { return time.Duration(float64(s) * float64(time.Second)) }

// Load reads a scenario file. Its error names every key and value that is wrong.
func Load(path string) (*Scenario, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	s, err := Parse(string(text))
	if err != nil {
		return nil, fmt.Errorf("%s: %w\nscenarios/README.md lists the keys and their values", path, err)
	}
	setDefault(&s.Name, strings.TrimSuffix(filepath.Base(path), ".toml"))
	return s, nil
}

// Parse is Load for the text of a file.
func Parse(text string) (*Scenario, error) {
	s := &Scenario{Mode: "real", TimeLimit: 600, Drain: 3}
	meta, err := toml.Decode(text, s)
	if err != nil {
		return nil, err
	}
	p := &problems{}
	for _, key := range meta.Undecoded() {
		p.add("unknown key %q", key.String())
	}
	p.oneOf("mode", s.Mode, "real", "synthetic")
	p.require(s.TimeLimit > 0, "time_limit_s must be above 0")
	p.within("drain_s", float64(s.Drain), 0, unbounded)
	p.within("service_nodes", float64(s.Service.ServiceNodes), 0, 9)
	p.within("ledger_nodes", float64(s.Service.LedgerNodes), 0, 9)
	if s.Service.Nodes() == 0 {
		s.Service = Service{ServiceNodes: 3, LedgerNodes: 3}
	}
	s.checkRuns(p)
	if len(p.list) > 0 {
		return nil, errors.Join(p.list...) // The other tables refer to the runs.
	}
	for i := range s.Corruptions {
		p.table = fmt.Sprintf("corruption %d: ", i+1)
		s.checkCorruption(p, i)
	}
	for i := range s.Events {
		p.table = fmt.Sprintf("event %d: ", i+1)
		s.checkEvent(p, &s.Events[i])
	}
	for i := range s.Reads {
		p.table = fmt.Sprintf("reads %d: ", i+1)
		s.checkReads(p, &s.Reads[i])
	}
	if len(p.list) > 0 {
		return nil, errors.Join(p.list...)
	}
	return s, nil
}

func (s *Scenario) checkReads(p *problems, r *Reads) {
	if r.SlowClients == 0 {
		setDefault(&r.Clients, 1)
	}
	setDefault(&r.PerSecond, float64(r.Clients))
	if r.Query == "machine" {
		setDefault(&r.Over, "machines")
	}
	setDefault(&r.Over, "runs")
	p.oneOf("query", r.Query, "newest_clean", "verdicts", "machine", "history", "watch")
	p.oneOf("over", r.Over, "runs", "machines", "checkpoints")
	p.require(len(s.RunsOf(r.Run)) > 0, "unknown run %q", r.Run)
	p.within("clients", float64(r.Clients), 0, 100_000)
	p.within("slow_clients", float64(r.SlowClients), 0, 100_000)
	p.within("per_s", r.PerSecond, 0, 10_000_000)
	p.within("zipf", r.Zipf, 0, 100)
	p.within("at_s", float64(r.At), 0, unbounded)
	p.within("for_s", float64(r.For), 0, unbounded)
}

const unbounded = 1e9

// problems collects everything that is wrong with a file, so that all of it can be reported at once.
type problems struct {
	table string
	list  []error
}

func (p *problems) add(format string, args ...any) {
	p.list = append(p.list, fmt.Errorf(p.table+format, args...))
}

func (p *problems) require(ok bool, format string, args ...any) {
	if !ok {
		p.add(format, args...)
	}
}

func (p *problems) oneOf(key, value string, known ...string) {
	p.require(slices.Contains(known, value), "unknown %s %q; use one of %s", key, value, strings.Join(known, ", "))
}

func (p *problems) within(key string, value, low, high float64) {
	p.require(value >= low && value <= high, "%s = %v must be from %v to %.0f", key, value, low, high)
}

func setDefault[T comparable](field *T, value T) {
	var unset T
	if *field == unset {
		*field = value
	}
}

// List is a TOML array. A lone value stands for an array of one.
type List[T any] []T

// UnmarshalTOML implements toml.Unmarshaler.
func (l *List[T]) UnmarshalTOML(value any) error {
	values, ok := value.([]any)
	if !ok {
		values = []any{value}
	}
	for _, v := range values {
		item, ok := v.(T)
		if !ok {
			return fmt.Errorf("the value %v is not of type %T", v, item)
		}
		*l = append(*l, item)
	}
	return nil
}
