package drill

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/replayaudit/replayaudit/internal/drill/history"
	"github.com/replayaudit/replayaudit/internal/drill/process"
)

const (
	memoryPeriod = 500 * time.Millisecond
	memorySpans  = 8
)

// watchMemory samples the memory of whichever node uses the most, until ctx ends.
func (c *cluster) watchMemory(ctx context.Context) {
	for process.Sleep(ctx, memoryPeriod) {
		var most process.Memory
		for _, n := range c.nodes {
			m := n.Memory()
			most.OwnMiB, most.MappedMiB, most.PeakMiB = max(most.OwnMiB, m.OwnMiB), max(most.MappedMiB, m.MappedMiB), max(most.PeakMiB, m.PeakMiB)
		}
		c.memory = append(c.memory, most)
	}
}

// memoryOverTime gives the medians of equal spans of the drill, and the peak of each.
func (c *cluster) memoryOverTime() (spans []process.Memory) {
	for span := range slices.Chunk(c.memory, max(1, (len(c.memory)+memorySpans-1)/memorySpans)) {
		spread := func(of func(process.Memory) float64) history.Spread { return history.SpreadOf(each(span, of)) }
		spans = append(spans, process.Memory{
			OwnMiB:    spread(func(m process.Memory) float64 { return m.OwnMiB }).P50,
			MappedMiB: spread(func(m process.Memory) float64 { return m.MappedMiB }).P50,
			PeakMiB:   spread(func(m process.Memory) float64 { return m.PeakMiB }).Max,
		})
	}
	return spans
}

func describeMemory(spans []process.Memory) string {
	return strings.Join(each(spans, func(m process.Memory) string { return fmt.Sprintf("%.0f+%.0f", m.OwnMiB, m.MappedMiB) }), " ")
}
