package main

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"

	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/ledger"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// outcome runs the command, and returns its exit code and standard output.
func outcome(args string) (code int, stdout string) {
	cmd := command(strings.Fields(args)...)
	output, _ := cmd.Output()
	return cmd.ProcessState.ExitCode(), string(output)
}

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
	expect(t, "resume "+theirs.Run+c.as("reader-bo"), 0, planted.Path)

	_, said := outcome("resume llama" + c.as("reader-bo"))
	fixture.StillOpen(t, strings.Contains(said, planted.Path))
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
	fixture.Eventually(t, "x2 is named", func() bool { code, _ := outcome("check x2" + c.as("reader-bo")); return code == exitFinding })

	code, _ := outcome("check h3" + c.as("host-h3"))
	fixture.StillOpen(t, code == exitFinding)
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
	fixture.StillOpen(t, believed())
}

// On Kubernetes the nodes share one credential, whose name is none of theirs.
func TestTheCredentialThatTheNodesUseCannotBeRevoked(t *testing.T) {
	t.Parallel()
	c := startSecureCluster(t, 1)
	c.restartWith(fmt.Sprint("--credential=", filepath.Join(c.secrets, "node-n2")))

	code, _ := outcome("revoke node-n2 --note renewed" + c.as("operator-ana"))
	fixture.StillOpen(t, code == 0)
}
