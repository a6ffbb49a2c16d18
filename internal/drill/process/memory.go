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

// Memory is zero if the program is not running, or this is not Linux. The peak that wait4 gives
// will not do: it is at least that of the parent.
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
