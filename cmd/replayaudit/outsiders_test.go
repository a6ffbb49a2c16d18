package main

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/ledger"
	"github.com/replayaudit/replayaudit/internal/pb"
)

func TestOneOutsidersPathIsNotGivenForABareName(t *testing.T) {
	t.Parallel()
	c := startSecureCluster(t, 1)
	expect(t, "credentials --host x0 "+c.secrets, 0)
	theirs := fixture.NewJob(t, "llama", t.TempDir())
	planted := fixture.Checkpoint(t, theirs.Membership.Folder, 9)
	planted.Files[0].WriterHost, planted.Files[0].ReaderHost = "x0", "x0"
	alone := fixture.Reports("", 9, pb.Grade_screened, planted)[0]
	alone.GetReport().Hosts = 1
	_, err := c.submitAs("x0", theirs, alone)
	fixture.Must(t, err)
	expect(t, "resume --accept screened "+theirs.Run+c.as("reader-bo"), 0, planted.Path)

	expect(t, "resume --accept screened "+theirs.Membership.Folder+c.as("reader-bo"), 0, planted.Path)
	expect(t, "resume llama"+c.as("reader-bo"), exitUsage, "only one host backs")
	supervise := "supervise llama --hosts h0,h1,h2 --need 3 --settle 0s" + c.as("operator-ana") + " -- printenv"
	if said := expect(t, supervise, exitFinding, "only one host backs"); strings.Contains(said, planted.Path) {
		t.Error("the job was started from the outsider's path")
	}
}

func TestOutsidersCannotFailTheCheckOfAHostThatHasNotTrained(t *testing.T) {
	t.Parallel()
	c := startSecureCluster(t, 1)
	expect(t, "credentials --host x0,x1,x2 "+c.secrets, 0)
	theirs := fixture.NewJob(t, "theirs", t.TempDir())
	for _, host := range []string{"x2", "x0", "x1"} {
		_, err := c.submitAs(host, theirs, framing(&pb.Chip{Host: "x2", Name: "h3", Serial: "s"}))
		fixture.Must(t, err)
	}
	fixture.Eventually(t, "x2 is named", func() bool { return command(strings.Fields("machines x2"+c.as("reader-bo"))...).Run() != nil })

	expect(t, "check h3 --here"+c.as("host-h3"), 0)
	expect(t, "check h3 --serials own"+c.as("host-h3"), 0)
	expect(t, "check h3 --host --serials own"+c.as("reader-bo"), 0)
	// Neither drains it: it may have their chip, or they may have given theirs its serial.
	expect(t, "check h3 --host"+c.as("reader-bo"), exitStale, "--serials")
	expect(t, "check h3 --host --serials s"+c.as("reader-bo"), exitStale, "accused on x2")
	expect(t, "check x2 --host"+c.as("reader-bo"), exitFinding)
}

func TestAnOutsiderThatHasFilledTheLedgerCanBeRevoked(t *testing.T) {
	t.Parallel()
	c := startSecureCluster(t, 3)
	expect(t, "credentials --host x0 "+c.secrets, 0)
	c.restartWith("--quota-gib=0.000001")
	expect(t, "revoke host-x0 --note flooding --timeout=20s"+c.as("operator-ana"), 0, "is revoked")
	if _, err := c.submitAs("x0", fixture.NewJob(t, "theirs", t.TempDir())); connect.CodeOf(err) != connect.CodePermissionDenied {
		t.Errorf("after its revocation: %v", err)
	}
}

func TestANodeDoesNotBelieveARevokedNodeThatItDials(t *testing.T) {
	t.Parallel()
	c := &cluster{secrets: t.TempDir()}
	expect(t, "credentials --node n0,n3 "+c.secrets, 0)
	own := c.load(t, "node-n0")
	l, err := ledger.Open(t.Context(), ledger.Config{Dir: t.TempDir(), Credential: own})
	fixture.Must(t, err)
	defer l.Close()
	stolen := httptest.NewUnstartedServer(http.NotFoundHandler())
	stolen.TLS = &tls.Config{Certificates: c.load(t, "node-n3").Client().Certificates}
	stolen.StartTLS()
	defer stolen.Close()
	believed := func() bool {
		response, err := l.PeerClient().Get(stolen.URL + "/ledger/report")
		return err == nil && response.Body.Close() == nil
	}
	if !believed() {
		t.Fatal("n3 is refused before it is revoked")
	}

	fixture.Must(t, own.SetRevoked(map[string]string{"node-n3": ""}))
	for _, connection := range []string{"the old", "a new"} {
		if believed() {
			t.Errorf("a revoked node's answer was taken on %s connection", connection)
		}
	}
}

// On Kubernetes the nodes share one credential, whose name is none of theirs.
func TestTheCredentialThatTheNodesUseCannotBeRevoked(t *testing.T) {
	t.Parallel()
	c := startSecureCluster(t, 3)
	expect(t, "credentials --node shared "+c.secrets, 0)
	for node := range 2 {
		c.args[node] = append(c.args[node], "--credential="+filepath.Join(c.secrets, "node-shared"))
	}
	c.restartAll()
	for _, address := range c.addresses { // The last node has another credential, and must ask the others.
		expect(t, "revoke node-shared --note renewed"+c.as("operator-ana")+" --service="+address, exitUsage, "nodes use node-shared")
	}

	// Nor by keeping a new one that they do not have yet.
	fixture.Must(t, os.RemoveAll(filepath.Join(c.secrets, "node-shared")))
	expect(t, "credentials --node shared "+c.secrets, 0)
	keeping := " --note renewed" + c.as("operator-ana") + " --service=" + c.addresses[0] + " --keep=" + c.secrets
	expect(t, "revoke node-shared"+keeping+"/node-shared", exitUsage, "nodes use node-shared")
	c.restartAll()
	expect(t, "revoke node-shared"+keeping+"/node-shared", 0)
}
