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

// console prints the drill's progress for the person who runs it.
type console struct {
	out   io.Writer
	clock func() float64

	mu     sync.Mutex
	topics map[string]int
	notes  []string
}

const (
	maxPerTopic    = 12 // Otherwise a job that is wrong in every step would drown out the rest.
	progressPeriod = 4 * time.Second
	maxRunsShown   = 4
)

// println prints a line without the time.
func (c *console) println(format string, args ...any) {
	c.mu.Lock()
	defer c.mu.Unlock()
	fmt.Fprintf(c.out, format+"\n", args...)
}

// logf prints a line with the time, and reports whether it did. It prints at most maxPerTopic lines for each
// topic, except the empty one.
func (c *console) logf(topic, format string, args ...any) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.topics == nil {
		c.topics = map[string]int{}
	}
	text := strings.TrimSpace(fmt.Sprintf(format, args...))
	if c.topics[topic]++; topic != "" && c.topics[topic] > maxPerTopic {
		return false
	} else if topic != "" && c.topics[topic] == maxPerTopic {
		text += " (more of these are only in the history)"
	}
	now := 0.0
	if c.clock != nil {
		now = c.clock()
	}
	fmt.Fprintf(c.out, "%7.2f s  %s\n", now, text)
	return true
}

func (c *console) setClock(clock func() float64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.clock = clock
}

// note prints something unplanned that breaks no promise. The summary repeats it.
func (c *console) note(topic, format string, args ...any) {
	if c.logf(topic, "note: "+format, args...) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.notes = append(c.notes, fmt.Sprintf(format, args...))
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
				j.logf("", "  ... step %d of %d, loss %.4g; %s", j.step, j.Steps, j.loss, certified)
			}
			j.mu.Unlock()
		}
	}
}
