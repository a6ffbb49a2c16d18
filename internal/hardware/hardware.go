// Package hardware finds this machine's chips, with the serials that `this_chip` in python/replayaudit/torch/settings.py
// gives them.
package hardware

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"time"
)

// gpuPrefix is followed by the device's UUID, also for a MIG instance.
const gpuPrefix = "GPU-"

// listTimeout leaves a health check time to ask the service too.
const listTimeout = 4 * time.Second

var (
	listedUUID = regexp.MustCompile(`\(UUID: (?:GPU|MIG)-([0-9a-f-]+)\)`)
	wholeUUID  = regexp.MustCompile(`^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$`)
	cpuSerial  = regexp.MustCompile(`^(.+)/cpu\d+$`)
	// drivers are there if a machine has GPUs.
	drivers = []string{"/dev/nvidiactl", "/dev/kfd"}
)

// GPUs returns the serials of this machine's GPUs. With an error, it may have more than those.
func GPUs(ctx context.Context) (serials []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	var listed []byte
	done := make(chan error, 1)
	go func() { // A broken GPU can leave the program where no signal reaches it.
		var err error
		listed, err = exec.CommandContext(ctx, "nvidia-smi", "-L").Output()
		done <- err
	}()
	select {
	case err = <-done:
	case <-ctx.Done():
		return nil, fmt.Errorf("nvidia-smi -L did not answer in %v", listTimeout)
	}
	serials = Listed(string(listed))
	switch {
	case errors.Is(err, exec.ErrNotFound) && !hasDriver():
		return nil, nil
	case err != nil:
		return serials, fmt.Errorf("nvidia-smi -L: %w", err)
	case len(serials) == 0:
		return nil, errors.New("nvidia-smi -L gave no UUID")
	}
	return serials, nil
}

// Listed returns the serials in what `nvidia-smi -L` printed.
func Listed(text string) (serials []string) {
	for _, match := range listedUUID.FindAllStringSubmatch(text, -1) {
		serials = append(serials, gpuPrefix+match[1])
	}
	return serials
}

func hasDriver() bool {
	for _, device := range drivers {
		if _, err := os.Stat(device); err == nil {
			return true
		}
	}
	return false
}

// IsGPU reports whether a serial is of the kind that GPUs returns.
func IsGPU(serial string) bool { return strings.HasPrefix(serial, gpuPrefix) }

// IsCPUOf reports whether a serial is that of a host's CPU. It is made from the host's name, so no other host reports it.
func IsCPUOf(host, serial string) bool {
	match := cpuSerial.FindStringSubmatch(serial)
	return match != nil && match[1] == host
}

// bare leaves out what tools differ in: they give a UUID in either case, and with or without a prefix.
func bare(serial string) string {
	return strings.TrimPrefix(strings.TrimPrefix(strings.ToLower(serial), "gpu-"), "mig-")
}

// IsUUID reports whether a serial is a whole UUID.
func IsUUID(serial string) bool { return wholeUUID.MatchString(bare(serial)) }

// Same reports whether two serials are one chip's.
func Same(a, b string) bool { return a != "" && bare(a) == bare(b) }

// MayMean reports whether a text has a UUID in it, or is that UUID cut short.
func MayMean(text, uuid string) bool {
	return IsUUID(uuid) && (strings.Contains(strings.ToLower(text), bare(uuid)) || strings.HasPrefix(bare(uuid), bare(text)))
}
