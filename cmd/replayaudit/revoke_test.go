package main

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/replayaudit/replayaudit/internal/api"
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
	status := func(holder, address, path string) int {
		transport := &http.Transport{TLSClientConfig: c.load(t, holder).Client()}
		defer transport.CloseIdleConnections()
		response, err := (&http.Client{Transport: transport}).Get("https://" + address + path)
		if err != nil {
			return 0
		}
		response.Body.Close()
		return response.StatusCode
	}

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
