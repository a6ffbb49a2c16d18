package agent

import (
	"path/filepath"
	"slices"
	"strings"
)

// Any host can write to a second spool, so nothing there may tell an agent where to send a record. But it may tell
// one where not to. A record's name there has a label of its job's service, as in NAME.to-LABEL.ev, and the library
// starts an agent for each label. A label is a digest of each node's address, joined by "-".

// noService is the label of a job that leaves the choice to its host's agent.
const noService = "agent"

// home returns the folder of the agent's own files, such as its lock.
func (c Config) home() string {
	if c.Shared && c.Label != "" {
		return filepath.Join(c.Spool, "agents", c.Label)
	}
	return c.Spool
}

func shareANode(label, other string) bool {
	return slices.ContainsFunc(strings.Split(label, "-"), func(node string) bool { return slices.Contains(strings.Split(other, "-"), node) })
}

// isForAnother reports whether a record's job named another service than the job that started this agent, and
// could not say so in the host's own spool.
func (s *spool) isForAnother(name, run string) bool {
	_, label, _ := strings.Cut(filepath.Base(name), ".to-")
	if label, _, _ = strings.Cut(label, "."); label == "" || s.label == "" || shareANode(label, s.label) {
		return false
	}
	named, _ := s.serviceOf(run)
	return s.shared || named == "" && label != noService
}
