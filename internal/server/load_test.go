package server_test

import (
	"sync/atomic"
	"testing"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/server"
)

// BenchmarkCalls drives one node over loopback with 8 clients a core. They share its process, so
// the time of a call includes the client's.
func BenchmarkCalls(b *testing.B) {
	n, folder := startNode(b, openLedger(b), server.Config{}), b.TempDir()
	for step := range uint32(3000) {
		n.certify(folder, step, pb.Grade_clean)
	}
	var host atomic.Int32
	for name, call := range map[string]func() error{
		"newest_clean": func() error {
			_, err := n.NewestClean(b.Context(), &api.NewestCleanRequest{Run: "run"})
			return err
		},
		"report": func() error {
			report := fixture.Reports("run", 3000, pb.Grade_clean, nil)[0]
			report.Sender = fixture.Chip("run", int(host.Add(1)%16384))
			_, err := n.Submit(b.Context(), submission(b, report))
			return err
		},
	} {
		b.Run(name, func(b *testing.B) {
			b.SetParallelism(8)
			b.RunParallel(func(pb *testing.PB) {
				for pb.Next() {
					if err := call(); err != nil {
						b.Error(err)
					}
				}
			})
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "calls/s")
		})
	}
}
