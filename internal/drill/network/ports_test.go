package network

import (
	"context"
	"os/exec"
	"sync"
	"testing"
)

func TestAReservedPortIsFreeThoughProcessesAreBeingStarted(t *testing.T) {
	_ = exec.Command("true").Run() // Before its first child, Go forks once without its lock, to probe the kernel.
	ctx, stop := context.WithCancel(t.Context())
	var starters sync.WaitGroup
	defer starters.Wait()
	defer stop()
	for range 2 {
		starters.Go(func() {
			for ctx.Err() == nil {
				_ = exec.Command("true").Run()
			}
		})
	}
	use := func() error {
		n := New(nil)
		defer n.Close()
		address, err := n.Reserve()
		if err != nil {
			return err
		}
		return tryListening(address)
	}
	for i := range 300 {
		if err := use(); err != nil {
			t.Fatalf("port %d: %v", i, err)
		}
	}
}
