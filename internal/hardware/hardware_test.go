package hardware

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestGPUsAndTheirMIGInstancesGetTheWorkersSerials(t *testing.T) {
	const listing = "echo 'GPU 0: NVIDIA H200 (UUID: GPU-6f1c-2a90)\n  MIG 1g.18gb     Device  0: (UUID: MIG-0b7e-41d2)'"
	both := []string{"GPU-6f1c-2a90", "GPU-0b7e-41d2"}
	for script, want := range map[string]struct {
		serials []string
		whole   bool
	}{listing: {both, true}, listing + "; exit 15": {both, false}, "echo No devices were found": {nil, false}} {
		bin := t.TempDir()
		t.Setenv("PATH", bin)
		if err := os.WriteFile(filepath.Join(bin, "nvidia-smi"), []byte("#!/bin/sh\n"+script), 0o700); err != nil {
			t.Fatal(err)
		}
		if serials, err := GPUs(t.Context()); !slices.Equal(serials, want.serials) || (err == nil) != want.whole {
			t.Errorf("%q gave %q and %v", script, serials, err)
		}
	}
}

func TestWithoutNvidiaSmiOnlyAMachineWithNoDriverHasNoGPUs(t *testing.T) {
	t.Setenv("PATH", t.TempDir())
	defer func(real []string) { drivers = real }(drivers)
	for device, whole := range map[string]bool{"/dev/null": false, filepath.Join(t.TempDir(), "absent"): true} {
		drivers = []string{device}
		if _, err := GPUs(t.Context()); (err == nil) != whole {
			t.Errorf("with %s: %v", device, err)
		}
	}
}
