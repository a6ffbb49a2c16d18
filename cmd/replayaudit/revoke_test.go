package main

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

func TestARevokedCredentialIsRefusedEverywhereAtOnce(t *testing.T) {
	t.Parallel()
	c := startSecureCluster(t, 3)
	expect(t, "credentials --node n9 --reader eve --operator mal "+c.secrets, 0)
	c.certify("run", 10, pb.Grade_clean)
	expect(t, "revoke host-h3 --note x"+c.as("host-h0"), exitUsage, "role operator")
	expect(t, "revoke node-n1 --note x"+c.as("operator-ana"), exitUsage, "ledger remove")
	expect(t, "revoke operator-ana --note x"+c.as("operator-ana"), exitUsage, "shut you out")
	status := func(holder, address, path string) int { return c.statusAs(holder, http.MethodGet, address, path) }

	for _, holder := range []string{"host-h3", "reader-eve", "operator-mal", "node-n9"} {
		watch, err := client.NodeAs(c.load(t, holder), c.addresses[1]).Watch(t.Context(), &api.WatchRequest{Run: "run"})
		if fixture.Must(t, err); !watch.Receive() {
			t.Fatal(watch.Err())
		}
		toPeerPort, err := tls.Dial("tcp", c.peerAddresses[2], c.load(t, holder).Client())
		fixture.Must(t, err)
		fmt.Fprint(toPeerPort, "GET /ledger/members HTTP/1.1\r\nHost: n2\r\n\r\n")
		_, err = toPeerPort.Read(make([]byte, 1))
		fixture.Must(t, err)

		expect(t, "revoke "+holder+" --note stolen"+c.as("operator-ana"), 0, "is revoked")
		for i, address := range c.addresses {
			public, peer := status(holder, address, "/metrics"), status(holder, c.peerAddresses[i], "/ledger/members")
			if public != http.StatusForbidden || peer != http.StatusForbidden {
				t.Errorf("%s got %d and %d from n%d", holder, public, peer, i)
			}
		}
		for responses := 0; watch.Receive(); responses++ {
			if responses == 8 {
				t.Fatalf("the watch of %s goes on", holder)
			}
		}
		fixture.Must(t, toPeerPort.SetDeadline(time.Now().Add(time.Minute)))
		if _, err := io.ReadAll(toPeerPort); os.IsTimeout(err) {
			t.Errorf("%s is still connected to the peer port", holder)
		}
	}
	if _, err := c.submitAs("h3", c.job("run")); connect.CodeOf(err) != connect.CodePermissionDenied {
		t.Errorf("a revoked member: %v", err)
	}

	// A node that restarts alone cannot read the ledger, and still refuses.
	for _, node := range c.nodes {
		kill(node)
	}
	c.start(0)
	fixture.Eventually(t, "n0 answers", func() bool { return status("node-n1", c.peerAddresses[0], "/ledger/members") != 0 })
	if got := status("node-n9", c.peerAddresses[0], "/ledger/members"); got != http.StatusForbidden {
		t.Errorf("after a restart, a revoked node got %d", got)
	}
	fixture.Must(t, os.RemoveAll(c.data(1)))
	c.restartAll()
	if got := status("reader-eve", c.addresses[1], "/metrics"); got != http.StatusForbidden {
		t.Errorf("from a node that lost its disk, a revoked reader got %d", got)
	}

	// A new credential for the same name counts once an operator has vouched for it.
	fixture.Must(t, os.Rename(filepath.Join(c.secrets, "host-h3"), filepath.Join(c.secrets, "stolen")))
	expect(t, "credentials --host h3 "+c.secrets, 0)
	expect(t, "status"+c.as("host-h3"), exitUsage, "revoked")
	expect(t, "revoke host-h3 --note reissued --keep "+filepath.Join(c.secrets, "host-h3")+c.as("operator-ana"), 0)
	expect(t, "revoke"+c.as("host-h3"), 0, "host-h3, by ana: stolen", "by ana: reissued")
	expect(t, "revoke"+c.as("stolen"), exitUsage, "revoked")
}

// withAForgetfulNode revokes operator-eve, and stops every node. Then n0 returns on an empty disk.
func withAForgetfulNode(t *testing.T) *cluster {
	c := startSecureCluster(t, 3)
	expect(t, "credentials --operator eve "+c.secrets, 0)
	c.leader(0)
	expect(t, "revoke operator-eve --note stolen --service="+c.addresses[1]+" --credential="+filepath.Join(c.secrets, "operator-ana"), 0)
	for node := range c.nodes {
		c.leader(node)
	}
	for _, node := range c.nodes {
		kill(node)
	}
	fixture.Must(t, os.RemoveAll(c.data(0)))
	c.start(0)
	c.awaitProblem(0, "no answer from n1, n2")
	return c
}

func (c *cluster) awaitProblem(node int, part string) {
	ask := client.NodeAs(c.load(c.t, "reader-bo"), c.addresses[node])
	fixture.Eventually(c.t, fmt.Sprintf("n%d says %s", node, part), func() bool {
		status, err := ask.Status(c.t.Context(), &api.StatusRequest{})
		return strings.Contains(fmt.Sprint(status.GetProblem(), err), part)
	})
}

// statusAs returns the HTTP status of a node's answer, or 0 if there is none.
func (c *cluster) statusAs(holder, method, address, path string) int {
	transport := &http.Transport{TLSClientConfig: c.load(c.t, holder).Client(), DisableKeepAlives: true}
	request, err := http.NewRequest(method, "https://"+address+path, nil)
	fixture.Must(c.t, err)
	response, err := transport.RoundTrip(request)
	if err != nil {
		return 0
	}
	response.Body.Close()
	return response.StatusCode
}

// expectUnserved checks that n0 serves a holder nothing on either port, and so takes no override from them.
func (c *cluster) expectUnserved(holder string) {
	c.t.Helper()
	for address, requests := range map[string][]string{
		c.addresses[0]: {
			"GET /metrics", "GET /ledger/members", "GET /ledger/backup",
			"POST " + apiconnect.AuditStatusProcedure, "POST " + apiconnect.AuditHelloProcedure,
		},
		c.peerAddresses[0]: {"POST /ledger/override", "GET /ledger/members", "GET /ledger/report", "GET /ledger/copy", "POST /ledger/remove?name=n2"},
	} {
		for _, request := range requests {
			method, path, _ := strings.Cut(request, " ")
			if got := c.statusAs(holder, method, address, path); got != http.StatusServiceUnavailable {
				c.t.Errorf("%s got %d for %s", holder, got, request)
			}
		}
	}
}

func TestANodeThatLostItsDiskServesNobodyUntilItHasReadTheLedger(t *testing.T) {
	t.Parallel()
	c := withAForgetfulNode(t)
	c.expectUnserved("operator-eve") // No node that answers has the list.
	c.expectUnserved("operator-ana")
	if got := c.statusAs("operator-eve", http.MethodGet, c.addresses[0], "/healthz"); got != http.StatusOK {
		t.Errorf("/healthz gives %d", got)
	}
	expect(t, "ledger members"+c.as("operator-ana"), exitUnreachable, c.addresses[0]+": this node is not ready", "no answer from n1, n2")
	c.start(1)
	c.awaitProblem(1, "no answer from n2:") // Her try at an override has started nothing.
	c.awaitProblem(0, "no answer from n2:")
	c.expectUnserved("operator-eve")

	expect(t, "ledger override --accept-loss --data "+c.data(0), 0)
	c.leader(0)
	if _, err := client.NodeAs(c.load(t, "operator-eve"), c.addresses[0]).Status(t.Context(), &api.StatusRequest{}); connect.CodeOf(err) != connect.CodePermissionDenied {
		t.Errorf("her status: %v", err)
	}
	if got := c.statusAs("operator-ana", http.MethodPost, c.peerAddresses[0], "/ledger/override"); got != http.StatusForbidden {
		t.Errorf("an override over the network gets %d", got)
	}
}

func TestACallIsRefusedIfItsTokenIsRevokedBeforeItsRead(t *testing.T) {
	t.Parallel()
	c := startSecureCluster(t, 1)
	expect(t, "credentials --reader eve "+c.secrets, 0)
	c.leader(0)
	eve := c.load(t, "reader-eve")
	token, err := eve.Token(time.Now().Add(time.Hour))
	fixture.Must(t, err)
	anonymous := eve.Client().Clone()
	anonymous.Certificates, anonymous.GetClientCertificate, anonymous.NextProtos = nil, nil, nil
	conn, err := tls.Dial("tcp", c.addresses[0], anonymous)
	fixture.Must(t, err)
	defer conn.Close()

	// The node asks for the body only once it has let the token in. A node that lags lets a revoked one in just so.
	fmt.Fprintf(conn, "POST /replayaudit.api.Audit/Revocations HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\n"+
		"Content-Type: application/json\r\nContent-Length: 2\r\nExpect: 100-continue\r\n\r\n", c.addresses[0], token)
	answers := bufio.NewReader(conn)
	if response, err := http.ReadResponse(answers, nil); err != nil || response.StatusCode != http.StatusContinue {
		t.Fatal(response, err)
	}
	expect(t, "revoke reader-eve --note stolen"+c.as("operator-ana"), 0)
	c.leader(0)
	fmt.Fprint(conn, "{}")
	if response, err := http.ReadResponse(answers, nil); err == nil && response.StatusCode == http.StatusOK {
		t.Error("the revoked token got an answer")
	}
}

func TestARestoreNeedNotShutOutCredentialsThatAreNewerThanItsBackup(t *testing.T) {
	t.Parallel()
	c, backup := startSecureCluster(t, 3), filepath.Join(t.TempDir(), "backup")
	keep := func(holder string) string { return " --keep " + filepath.Join(c.secrets, holder) }
	holders := []string{"node-n0", "node-n1", "node-n2", "operator-ana"}
	for _, holder := range holders {
		expect(t, "revoke "+holder+" --note rotated"+keep(holder)+c.as("operator-ana"), 0)
	}
	expect(t, "ledger backup "+backup+c.as("operator-ana"), 0)
	for i := range c.nodes {
		kill(c.nodes[i])
		fixture.Must(t, os.RemoveAll(c.data(i)))
	}
	restore := "ledger restore " + backup + " --data " + c.data(0)
	for _, holder := range holders {
		fixture.Must(t, os.Rename(filepath.Join(c.secrets, holder), filepath.Join(c.secrets, "old-"+holder)))
		restore += keep(holder)
	}
	expect(t, "credentials --node n0,n1,n2 --operator ana "+c.secrets, 0)
	expect(t, restore, 0, "node-n2 is revoked, except")
	c.restartAll()
	expect(t, "revoke reader-bo --note x"+c.as("operator-ana"), 0)
	expect(t, "revoke"+c.as("old-operator-ana"), exitUsage, "revoked")
	expect(t, "ledger verify"+c.as("operator-ana"), 0)
}

// reissue gives a holder a new credential in another folder, which it returns. Processes go on with the old one.
func (c *cluster) reissue(holder string) string {
	secrets := c.t.TempDir()
	role, name, _ := strings.Cut(holder, "-")
	fixture.Must(c.t, os.CopyFS(filepath.Join(secrets, "authority"), os.DirFS(filepath.Join(c.secrets, "authority"))))
	fixture.Must(c.t, command("credentials", secrets, "--"+role, name).Run())
	return filepath.Join(secrets, holder)
}

func TestARevokedNodeNeitherLeadsNorMakesAMajority(t *testing.T) {
	t.Parallel()
	c := startSecureCluster(t, 3)
	revoked := c.leader(0)
	witness, third, holder := (revoked+1)%3, (revoked+2)%3, fmt.Sprint("node-n", revoked)
	newKey := c.reissue(holder)
	_ = command(strings.Fields("revoke " + holder + " --note new --keep " + newKey + c.as("operator-ana"))...).Run() // That node may not confirm it.
	fixture.Eventually(t, "another node leads", func() bool { return c.leader(witness) != revoked && c.leader(third) != revoked })
	kill(c.nodes[third])
	c.awaitProblem(witness, "without a leader")

	kill(c.nodes[revoked])
	c.args[revoked] = append(c.args[revoked], "--credential="+newKey)
	c.start(revoked)
	c.start(third)
	c.leader(revoked)
}

func TestReplacingKeysShutsOutOnlyWhatIsMeant(t *testing.T) {
	t.Parallel()
	c, strangers := startSecureCluster(t, 1), t.TempDir()
	keepReader := "revoke reader-bo --note new --keep " + c.reissue("reader-bo") + c.as("operator-ana")
	expect(t, keepReader, 0)
	expect(t, keepReader, 0)
	expect(t, "revoke reader-bo --note lost"+c.as("operator-ana"), 0)
	expect(t, keepReader, exitUsage, "a later revocation")

	expect(t, "credentials --operator ana "+strangers, 0)
	keepOwn := "revoke operator-ana --note new" + c.as("operator-ana") + " --keep "
	expect(t, keepOwn+filepath.Join(strangers, "operator-ana"), exitUsage, "another authority")
	expect(t, keepOwn+c.reissue("operator-ana"), 0, "is revoked, except")
	expect(t, "revoke"+c.as("operator-ana"), exitUsage, "revoked")

	fixture.Must(t, os.RemoveAll(filepath.Join(strangers, "authority")))
	expect(t, "credentials --reader bo "+strangers, exitUsage, "bring it back")
}
