// Package history records what happened in a drill, and checks the record against the promises. It imports
// nothing of the product: it knows only what the trainer, the injector and clients saw.
//
// history.go writes and reads the file, run.go indexes it by run, check.go checks the promises, and
// measure.go computes the waiting times.
package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"sync"
	"time"
)

// Record is one line of a history. scenarios/README.md says which kinds have which fields.
type Record struct {
	T    float64 `json:"t"`
	Kind string  `json:"kind"`
	Run  string  `json:"run,omitempty"`

	Attempt     int     `json:"attempt,omitempty"`
	Step        int     `json:"step,omitempty"`
	FromAttempt *int    `json:"from_attempt,omitempty"`
	FromStep    int     `json:"from_step,omitempty"`
	ID          string  `json:"id,omitempty"`
	Chip        string  `json:"chip,omitempty"`
	Output      string  `json:"output,omitempty"`
	During      string  `json:"during,omitempty"`
	Of          *string `json:"of,omitempty"`
	Path        string  `json:"path,omitempty"`
	Grade       string  `json:"grade,omitempty"`
	Rescue      bool    `json:"rescue,omitempty"`
	SHA256      string  `json:"sha256,omitempty"`
	WallS       float64 `json:"wall_s,omitempty"`
	CPUS        float64 `json:"cpu_s,omitempty"`
	Reason      string  `json:"reason,omitempty"`

	Event   string   `json:"event,omitempty"`
	Target  string   `json:"target,omitempty"`
	Struck  []string `json:"struck,omitempty"`
	On      string   `json:"on,omitempty"`
	Skipped string   `json:"skipped,omitempty"`

	Sent   float64         `json:"sent,omitempty"`
	Node   string          `json:"node,omitempty"`
	Client string          `json:"client,omitempty"`
	Query  string          `json:"query,omitempty"`
	Body   json.RawMessage `json:"body,omitempty"`
	Error  string          `json:"error,omitempty"`
	Final  bool            `json:"final,omitempty"`

	Count  int     `json:"count,omitempty"`
	Errors int     `json:"errors,omitempty"`
	P50Ms  float64 `json:"p50_ms,omitempty"`
	P99Ms  float64 `json:"p99_ms,omitempty"`
	MaxMs  float64 `json:"max_ms,omitempty"`
	Stale  int     `json:"stale,omitempty"`
	// Slow counts the reads that missed their limit, by the second in which they were due.
	Slow map[int]int `json:"slow,omitempty"`
}

// encode writes the fields that the record's kind always has even where they are zero or null.
func (r Record) encode() ([]byte, error) {
	var always map[string]any
	switch r.Kind {
	case "attempt":
		always = map[string]any{"from_attempt": r.FromAttempt, "from_step": r.FromStep}
		r.FromAttempt, r.FromStep = nil, 0
	case "replayed":
		always, r.Of = map[string]any{"of": r.Of}, nil
	case "checkpoint", "injected":
		always = map[string]any{"attempt": r.Attempt, "step": r.Step}
		r.Attempt, r.Step = 0, 0
	case "event":
		always, r.Target = map[string]any{"target": r.Target}, ""
	case "reads":
		always = map[string]any{"count": r.Count, "errors": r.Errors, "p50_ms": r.P50Ms, "p99_ms": r.P99Ms}
		r.Count, r.Errors, r.P50Ms, r.P99Ms = 0, 0, 0, 0
	}
	line, err := json.Marshal(r)
	if err != nil || always == nil {
		return line, err
	}
	rest, err := json.Marshal(always)
	return slices.Concat(line[:len(line)-1], []byte(","), rest[1:]), err
}

// Writer appends to a history file. It is safe for concurrent use.
type Writer struct {
	began time.Time
	mu    sync.Mutex
	file  *os.File
	err   error
}

// Create starts a history in a new file at path. Its clock starts now.
func Create(path string) (*Writer, error) {
	file, err := os.Create(path)
	return &Writer{began: time.Now(), file: file}, err
}

// Now returns the seconds since the history began. It is never 0, so that `sent` is never omitted from the
// JSON.
func (w *Writer) Now() float64 { return math.Floor(time.Since(w.began).Seconds()*1e6+1) / 1e6 }

// Add stamps r with the time and writes it. Close reports any error.
func (w *Writer) Add(r Record) {
	w.mu.Lock()
	defer w.mu.Unlock()
	r.T = w.Now()
	line, err := r.encode()
	if err == nil {
		_, err = w.file.Write(append(line, '\n'))
	}
	if w.err == nil {
		w.err = err
	}
}

// Close ends the history.
func (w *Writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return errors.Join(w.err, w.file.Close())
}

// Load reads a history file.
func Load(path string) (*History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return Read(bufio.NewReader(file))
}

// Read is Load for any reader.
func Read(in io.Reader) (*History, error) {
	h := &History{runs: map[string]*Run{}}
	bodies := map[[4]string]*Body{}
	decoder := json.NewDecoder(in)
	for line := 1; decoder.More(); line++ {
		var r Record
		err := decoder.Decode(&r)
		if err == nil {
			err = h.add(r, bodies)
		}
		if err != nil {
			return nil, fmt.Errorf("line %d of the history: %w", line, err)
		}
	}
	return h, nil
}
