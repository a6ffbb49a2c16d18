package drill

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/replayaudit/replayaudit/internal/drill/process"
)

// story tells what happens as it happens.
type story struct {
	out   io.Writer
	clock func() float64

	mu     sync.Mutex
	topics map[string]int
	notes  []string
}

const (
	maxPerTopic    = 12 // A job that is wrong in every step would drown the rest.
	progressPeriod = 4 * time.Second
	maxRunsShown   = 4
)

func (s *story) say(format string, args ...any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	fmt.Fprintf(s.out, format+"\n", args...)
}

// tell writes a line with the time, and reports whether it did. The empty topic has no limit.
func (s *story) tell(topic, format string, args ...any) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.topics == nil {
		s.topics = map[string]int{}
	}
	text := strings.TrimSpace(fmt.Sprintf(format, args...))
	if s.topics[topic]++; topic != "" && s.topics[topic] > maxPerTopic {
		return false
	} else if topic != "" && s.topics[topic] == maxPerTopic {
		text += " (more of these are only in the history)"
	}
	now := 0.0
	if s.clock != nil {
		now = s.clock()
	}
	fmt.Fprintf(s.out, "%7.2f s  %s\n", now, text)
	return true
}

func (s *story) setClock(clock func() float64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.clock = clock
}

// note tells of something that breaks no promise but that nobody planned. The summary repeats it.
func (s *story) note(topic, format string, args ...any) {
	if s.tell(topic, "note: "+format, args...) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.notes = append(s.notes, fmt.Sprintf(format, args...))
	}
}

// brief joins names, and cuts a long list short.
func brief(names []string) string {
	const most = 70
	text := strings.Join(names, " ")
	if len(text) > most {
		return text[:most] + "..."
	}
	return text
}

func (d *drill) showProgress(ctx context.Context) {
	for process.Sleep(ctx, progressPeriod) {
		for _, j := range d.jobs[:min(len(d.jobs), maxRunsShown)] {
			j.mu.Lock()
			if certified := "no checkpoint is " + j.Accept + " yet"; j.ended == "" {
				if j.resume.GetPath() != "" {
					certified = fmt.Sprintf("checkpoint %d is %v", j.resume.Step, j.resume.Grade)
				}
				j.tell("", "  ... step %d of %d, loss %.4g; %s", j.step, j.Steps, j.loss, certified)
			}
			j.mu.Unlock()
		}
	}
}
