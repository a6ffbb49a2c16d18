package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/replayaudit/replayaudit/internal/agent"
	"github.com/replayaudit/replayaudit/internal/fixture"
)

func TestANodesKeyIsNotReplacedIfThatLeavesNoMajority(t *testing.T) {
	t.Parallel()
	c := startSecureCluster(t, 3)
	kill(c.nodes[2])
	expect(t, "revoke node-n1 --note new --timeout 1m --keep "+c.reissue("node-n1")+c.as("operator-ana"), exitUsage, "no majority", "n2")
	expect(t, "revoke --timeout 1m"+c.as("operator-ana"), 0, "No credential")
	expect(t, "revoke node-n2 --note new --timeout 1m --keep "+c.reissue("node-n2")+c.as("operator-ana"), exitFinding, "is revoked")
}

func TestABackupPassesANodeThatDoesNotKnowTheNewKey(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	behind := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "that key is revoked", http.StatusForbidden)
	}))
	defer behind.Close()
	verify := "ledger verify --service " + behind.Listener.Addr().String()
	expect(t, verify+","+c.addresses[0], 0, "The chains hold")
	expect(t, verify, exitUsage, "revoked")
}

func TestABackupGoesWhereItsLinkLeads(t *testing.T) {
	t.Parallel()
	c, dir := startCluster(t, 1), t.TempDir()
	fixture.Must(t, os.Symlink("target", filepath.Join(dir, "link")))
	for range 2 { // At first the target is not there.
		expect(t, "ledger backup "+filepath.Join(dir, "link")+c.service, 0)
		expect(t, "ledger verify "+filepath.Join(dir, "target"), 0)
	}
	_, err := os.Readlink(filepath.Join(dir, "link"))
	fixture.Must(t, err)
}

func TestTheDoctorFindsAStandingAgentThatIsDeadOrAnotherServices(t *testing.T) {
	t.Parallel()
	c, spool := startCluster(t, 1), t.TempDir()
	doctor := "doctor --timeout 1m --spool " + spool + c.service
	expect(t, doctor, 0)
	foreign := background(t, "agent", "--spool", spool, "--service", startCluster(t, 1).addresses[0])
	fixture.Eventually(t, "the agent has started", func() bool { return agent.IsStanding(spool) && agent.Service(spool) != nil })
	expect(t, doctor, exitFinding, "another service")
	kill(foreign)
	expect(t, doctor, exitFinding, "is not running")
	expect(t, "agent --exit-when-idle 1ms --spool "+spool+c.service, 0) // A job's own agent is meant to end.
	expect(t, doctor, 0)
}

func TestASecondNodesKeyIsNotReplacedBeforeTheFirstHasItsNewOne(t *testing.T) {
	t.Parallel()
	c := startSecureCluster(t, 3)
	leader := c.leader(0)
	first, second := (leader+1)%3, (leader+2)%3
	replace := func(node int) (args, key string) {
		key = c.reissue(fmt.Sprint("node-n", node))
		return fmt.Sprintf("revoke node-n%d --note new --timeout 1m --keep %s%s", node, key, c.as("operator-ana")), key
	}
	replaceFirst, key := replace(first)
	replaceSecond, _ := replace(second)
	await(t, replaceFirst, "is revoked")
	expect(t, replaceSecond, exitUsage, "no majority", fmt.Sprint("n", first))

	kill(c.nodes[first])
	c.args[first] = append(c.args[first], "--credential="+key)
	c.start(first)
	await(t, replaceSecond, "is revoked")
}

func TestAReadersKeyDoesForAJobWhoseAgentIsRunning(t *testing.T) {
	t.Parallel()
	c := startSecureCluster(t, 1)
	fixture.Eventually(t, "the agent has started", func() bool { return agent.IsRunning(c.spool("h0")) })
	doctor := "doctor --json --timeout 1m --host h0" + c.as("reader-bo") + " --spool "
	if said := expect(t, doctor+c.spool("h0"), exitFinding, "may have one"); strings.Contains(said, "failure") {
		t.Errorf("the job would be refused: %s", said)
	}
	expect(t, doctor+t.TempDir(), exitFinding, "failure")
}
