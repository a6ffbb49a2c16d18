package process

import (
	"fmt"
	"os"
	"strings"
)

// Memory is what a process has resident.
type Memory struct {
	// OwnMiB is its heap and stacks. MappedMiB is pages of files, which the kernel can take back.
	OwnMiB    float64 `json:"own_mib"`
	MappedMiB float64 `json:"mapped_mib"`
	// PeakMiB is the most that both have been together.
	PeakMiB float64 `json:"peak_mib"`
}

// Memory returns the memory of the running process. It is zero if there is none, or if this is not Linux. It
// reads /proc because the peak that wait4 reports is never less than the parent's.
func (p *Program) Memory() (m Memory) {
	p.mu.Lock()
	running := p.current
	p.mu.Unlock()
	if running == nil {
		return m
	}
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", running.os.Pid))
	fields := map[string]*float64{"RssAnon:": &m.OwnMiB, "RssFile:": &m.MappedMiB, "VmHWM:": &m.PeakMiB}
	for line := range strings.Lines(string(status)) {
		var name string
		var kiB float64
		if _, err := fmt.Sscan(line, &name, &kiB); err == nil && fields[name] != nil {
			*fields[name] = kiB / 1024
		}
	}
	return m
}
