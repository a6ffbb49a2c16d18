package ledger

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func reportTimes(b *testing.B, times []time.Duration) {
	slices.Sort(times)
	b.ReportMetric(times[len(times)/2].Seconds(), "median-s")
	b.ReportMetric(times[len(times)-1].Seconds(), "worst-s")
	b.ReportMetric(0, "ns/op")
}

// BenchmarkFailover times a leader's death to the next acknowledged append. Use -benchtime=30x.
func BenchmarkFailover(b *testing.B) {
	c := startCluster(b, 3)
	var times []time.Duration
	for b.Loop() {
		roles := c.roles()
		time.Sleep(rand.N(time.Second))
		began := time.Now()
		c.kill(roles[0])
		roles[1].write("x")
		times = append(times, time.Since(began))
		c.start(roles[0])
		c.awaitReady(c.nodes...)
	}
	if reportTimes(b, times); times[len(times)/2] >= beforeTimer() {
		b.Errorf("most elections came no sooner than raft's timer: %v", times)
	}
}

// BenchmarkNeedlessElections counts changes of leader with no fault. Run it beside a load on the cores.
func BenchmarkNeedlessElections(b *testing.B) {
	c := startCluster(b, 3)
	defer c.load()()
	before := strings.Count(c.log.String(), "without a leader")
	for b.Loop() {
		time.Sleep(time.Second)
	}
	b.ReportMetric(float64(strings.Count(c.log.String(), "without a leader")-before), "leader-losses")
}

// BenchmarkReturn times a start until the node answers, by the ledger's size. Use -benchtime=3x.
func BenchmarkReturn(b *testing.B) {
	for _, mib := range []int{1, 100, 1000} {
		b.Run(fmt.Sprint(mib, "MiB"), func(b *testing.B) {
			c := newCluster(b, 3)
			var backup bytes.Buffer
			must(writeBackup(&backup, func(visit visitor) error {
				for e := (Entry{Data: make([]byte, 1024)}); e.Seq < uint64(mib)<<10; {
					e.Head = e.Next("bulk", e.Data)
					must(visit("bulk", e))
				}
				return nil
			}))
			must(Restore(c.nodes[0].Dir, &backup))
			for _, how := range []struct {
				name  string
				nodes []*node
			}{{"cold", c.nodes}, {"rejoin", c.nodes[:1]}} {
				b.Run(how.name, func(b *testing.B) {
					var times []time.Duration
					for b.Loop() {
						c.kill(how.nodes...)
						began := time.Now()
						c.start(how.nodes...)
						for _, n := range c.nodes {
							for n.do(request{Op: "head", Stream: "s"}).Err != "" && time.Since(began) < 10*timeout {
								time.Sleep(10 * time.Millisecond)
							}
						}
						times = append(times, time.Since(began))
					}
					reportTimes(b, times)
				})
			}
		})
	}
}

// BenchmarkCalls calls a follower from 64 goroutines; the other two nodes are processes.
func BenchmarkCalls(b *testing.B) {
	c := startCluster(b, 3)
	follower := c.roles()[1]
	c.kill(follower)
	l := openReady(b, follower.Config)
	data := make([]byte, 1024)
	var streams atomic.Int32
	for name, call := range map[string]func(string, Head) (Head, error){
		"barrier": func(string, Head) (Head, error) { _, err := l.Barrier(b.Context()); return Head{}, err },
		"append":  func(stream string, head Head) (Head, error) { return l.Append(b.Context(), stream, head, data) },
	} {
		b.Run(name, func(b *testing.B) {
			var wg sync.WaitGroup
			for range 64 {
				wg.Go(func() {
					stream, head, err := fmt.Sprint(streams.Add(1)), Head{}, error(nil)
					for range b.N / 64 {
						head, err = call(stream, head)
						must(err)
					}
				})
			}
			wg.Wait()
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "calls/s")
		})
	}
}
