package main

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/replayaudit/replayaudit/internal/fixture"
)

// withAnOldList has n2 return with a list of revocations that refuses the other nodes' present credentials.
func withAnOldList(t *testing.T) *cluster {
	c := startSecureCluster(t, 3)
	kill(c.nodes[2])
	fixture.Must(t, os.WriteFile(filepath.Join(c.data(2), "revoked.json"), []byte(`{"node-n0":"00","node-n1":"00"}`), 0o600))
	c.start(2)
	c.awaitProblem(2, "no answer from n0, n1")
	return c
}

func TestANodeWithAnOldListOfRevocationsTellsNoOtherThatItWasRemoved(t *testing.T) {
	t.Parallel()
	c := withAnOldList(t)
	message, err := http.NewRequest(http.MethodPost, "https://"+c.peerAddresses[2]+"/raft", nil)
	fixture.Must(t, err)
	message.Header.Set("X-Server-From", "4000000000000001")
	transport := &http.Transport{TLSClientConfig: c.load(t, "node-n0").Client(), DisableKeepAlives: true}
	answer, err := transport.RoundTrip(message)
	fixture.Must(t, err)
	if answer.Body.Close(); answer.StatusCode != http.StatusNotFound {
		t.Errorf("n0 is told: %s", answer.Status)
	}
	c.leader(0)
}

func TestKnownBugANodeWithAnOldListOfRevocationsStaysOut(t *testing.T) {
	t.Parallel()
	c := withAnOldList(t) // If the bug is gone this fails: delete it, and its line in docs/known-issues.md.
	kill(c.nodes[2])
	fixture.Must(t, os.Remove(filepath.Join(c.data(2), "revoked.json")))
	c.start(2)
	c.leader(2)
}
