package standing

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/replayaudit/replayaudit/internal/fact"
	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/pb/factpb"
)

const (
	longRestarts, longHosts, chipsOfAHost = 3000, 16384, 8
	// The job saves once between two restarts. A look back covers 20,000 steps.
	stepsOfASegment, segmentsLookedBack = 200, 100
)

// longHistory is a screened job that is never proved, so every answer depends on all of it.
type longHistory struct {
	name string
	// swapped hosts change places with spares at each restart. At every namedEvery-th, one of them has a named chip.
	swapped, namedEvery int
	// With cleared, each naming is looked back on, so no segment's first named chip settles its doubt.
	cleared bool
}

// write returns the facts as the ledger holds them, and the newest checkpoint.
func (h longHistory) write(b *testing.B) (stored [][]byte, newest fact.ID) {
	run, random := runID("a"), rand.New(rand.NewPCG(1, 1))
	add := func(content *factpb.Fact) []byte {
		content.Run = run
		f, err := fact.New(content)
		if err != nil {
			b.Fatal(err)
		}
		stored = append(stored, f.Bytes())
		return f.Ref()
	}
	chipsOf := map[int][]fact.Chip{}
	var hosts, spares []int
	var joined, left []fact.Chip
	for host := range longHosts + 2*h.swapped + longRestarts {
		for i := range chipsOfAHost {
			chipsOf[host] = append(chipsOf[host], fact.ChipOf(fmt.Sprint("h", host), fmt.Sprintf("h%dw%d", host, i)))
		}
		if host < longHosts {
			hosts, joined = append(hosts, host), append(joined, chipsOf[host]...)
		} else {
			spares = append(spares, host)
		}
	}
	var roster []byte
	var parents, segments [][]byte
	for i := range longRestarts {
		chain, err := fact.Rosters(run, roster, joined, left)
		if err != nil {
			b.Fatal(err)
		}
		for _, f := range chain {
			stored, roster = append(stored, f.Bytes()), f.Ref()
		}
		attempt, step := uint32(i+1), uint32(i*stepsOfASegment)
		segments = append(segments, add(&factpb.Fact{Body: &factpb.Fact_Segment{Segment: &factpb.Segment{
			Nonce: digest(fmt.Sprint(i))[:fact.RandomBytes], Attempt: attempt, StartStep: step, Parents: parents, Roster: roster, BeganUnixMs: uint64(attempt),
		}}}))
		state := &factpb.State{Segment: segments[i], Step: step + stepsOfASegment}
		saved := add(&factpb.Fact{Body: &factpb.Fact_Checkpoint{Checkpoint: &factpb.Checkpoint{State: state, Manifest: segments[i], Earned: pb.Grade_screened}}})
		add(&factpb.Fact{Body: &factpb.Fact_Certificate{Certificate: &factpb.Certificate{Checkpoint: saved, Grade: pb.Grade_screened}}})
		add(&factpb.Fact{Body: &factpb.Fact_Label{Label: &factpb.Label{Checkpoint: saved, Path: fmt.Sprintf("/runs/llama/attempt-%d-step-%d", attempt, state.Step)}}})
		parents, newest, joined, left = [][]byte{saved}, fact.ID(saved), nil, nil
		for n, place := range random.Perm(longHosts)[:h.swapped] {
			host := hosts[place]
			hosts[place], joined, left = spares[0], append(joined, chipsOf[spares[0]]...), append(left, chipsOf[host]...)
			if spares = spares[1:]; n > 0 || i%h.namedEvery > 0 {
				spares = append(spares, host)
				continue
			}
			chip, name := chipNamed(fmt.Sprintf("h%dw0", host)), fmt.Sprint("verdict", i)
			add(&factpb.Fact{Body: &factpb.Fact_Finding{Finding: &factpb.Finding{Kind: factpb.Finding_verdict, Case: name, Accused: []*factpb.Chip{chip}, Reach: factpb.Finding_serial}}})
			if first := max(0, i+1-segmentsLookedBack); h.cleared {
				c := &factpb.Clearance{Chip: chip, ExcusedCases: []string{name}, ExcusedThrough: &factpb.State{Segment: segments[first], Step: uint32(first * stepsOfASegment)}}
				for j := first; j <= i; j++ {
					c.Steps = append(c.Steps, &factpb.Steps{Segment: segments[j], After: uint32(j * stepsOfASegment), Through: uint32((j + 1) * stepsOfASegment)})
				}
				add(&factpb.Fact{Body: &factpb.Fact_Clearance{Clearance: c}})
			}
		}
	}
	return stored, newest
}

// BenchmarkLongHistory loads 3,000 restarts of a job of 131,072 chips, and then asks where to resume. A node must
// load them within 10 s and 1 GiB, and the slowest 1% of reads must take under 50 ms.
func BenchmarkLongHistory(b *testing.B) {
	for _, h := range []longHistory{
		{"300-named", 1, 10, false}, {"300-cleared", 1, 10, true}, {"300-cleared-and-128-hosts-swapped", 128, 10, true},
		{"3000-named", 1, 1, false}, {"3000-cleared", 1, 1, true},
	} {
		b.Run(h.name, func(b *testing.B) {
			stored, newest := h.write(b)
			began, ix, size := time.Now(), NewIndex(), 0
			for _, data := range stored {
				f, err := fact.Parse(data)
				if err != nil {
					b.Fatal(err)
				}
				ix.Add(f)
				size += len(data)
			}
			loaded := time.Since(began)
			var memory runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&memory)

			var reads []time.Duration
			for b.Loop() {
				began = time.Now()
				c := ix.Resume(Query{Run: runID("a"), Tolerate: Doubtful}, pb.Grade_screened).Chosen
				if reads = append(reads, time.Since(began)); c == nil || c.Checkpoint != newest || h.cleared != (c.Level == Sound) {
					b.Fatalf("it chose %v", c)
				}
			}
			slices.Sort(reads)
			b.ReportMetric(float64(size)/(1<<20), "stored-MiB")
			b.ReportMetric(loaded.Seconds(), "load-s")
			b.ReportMetric(float64(memory.HeapAlloc)/(1<<20), "heap-MiB")
			b.ReportMetric(reads[len(reads)/2].Seconds()*1e3, "median-ms")
			b.ReportMetric(reads[len(reads)*99/100].Seconds()*1e3, "p99-ms")
		})
	}
}
