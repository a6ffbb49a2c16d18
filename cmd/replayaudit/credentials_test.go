package main

import (
	"crypto/tls"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/credential"
	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

func TestServingBeyondLoopbackTakesTLS(t *testing.T) {
	expect(t, "serve --listen 0.0.0.0:0 --data "+t.TempDir(), exitUsage, "--insecure")
	expect(t, "serve --listen 127.0.0.1:0 --name a --cluster a=a:1 --peer-listen :0 --data "+t.TempDir(), exitUsage, "--insecure")
}

func TestVouchingForAHostTakesItsCredentialAndASecondSpool(t *testing.T) {
	secrets := t.TempDir()
	expect(t, "credentials --host h0,h1 "+secrets, 0)
	agent := "agent --exit-when-idle 1ms --spool " + t.TempDir() + " --service " + freeAddresses(t, 1)[0] + " --credential="
	own := agent + filepath.Join(secrets, "host-h0")
	for _, line := range []string{agent + " --shared --vouch-for h0", own + " --vouch-for h0", own + " --shared --vouch-for h1", own + " --shared --vouch-for="} {
		expect(t, line, exitUsage, "--vouch-for")
	}
	expect(t, own+" --shared --vouch-for h0", 0)
}

func TestOnlyAHostCanSpeakForItself(t *testing.T) {
	t.Parallel()
	c := startSecureCluster(t, 3)
	as := func(holder string) string { return " --credential=" + filepath.Join(c.secrets, holder) }
	c.certify("run", 10, pb.Grade_clean)
	c.enrol("run")
	verify := "ledger verify" + c.service + as("operator-ana")
	before := expect(t, verify, 0)

	strangers := t.TempDir()
	expect(t, "credentials --host h2 "+strangers, 0)
	stranger := c.load(t, filepath.Join(strangers, "host-h2")).Client()
	anonymous := c.load(t, "reader-bo").Client()
	stranger.RootCAs, anonymous.Certificates = anonymous.RootCAs, nil
	dial := func(config *tls.Config) *http.Client {
		return &http.Client{Transport: &http.Transport{TLSClientConfig: config}}
	}

	// h2's alarm and two replays: all that it takes to name h2.
	framing := &api.SubmitRequest{Run: c.job("run").Run, Membership: c.job("run").Membership}
	for _, e := range c.job("run").Own(fixture.Inquest("run", 11, 2)...) {
		record, err := proto.Marshal(e)
		fixture.Must(t, err)
		framing.Records = append(framing.Records, record)
	}
	huge := &api.SubmitRequest{Run: framing.Run, Membership: framing.Membership, Records: [][]byte{framing.Records[0], make([]byte, api.MaxMessageBytes)}}
	for name, try := range map[string]struct {
		config  *tls.Config
		request *api.SubmitRequest
		code    connect.Code
	}{
		"no credential":       {anonymous, framing, connect.CodeUnauthenticated},
		"another authority":   {stranger, framing, 0},
		"a reader":            {c.load(t, "reader-bo").Client(), framing, connect.CodePermissionDenied},
		"an operator":         {c.load(t, "operator-ana").Client(), framing, connect.CodePermissionDenied},
		"another host's name": {c.load(t, "host-h2").Client(), framing, connect.CodePermissionDenied},
		"too large":           {c.load(t, "host-h2").Client(), huge, 0}, // the node may hang up first
	} {
		for _, address := range slices.Concat(c.addresses, c.peerAddresses) {
			_, err := apiconnect.NewAuditClient(dial(try.config), "https://"+address).Submit(t.Context(), try.request)
			if err == nil || try.code != 0 && connect.CodeOf(err) != try.code {
				t.Errorf("%s at %s: want %v, got %v", name, address, try.code, err)
			}
		}
	}
	expect(t, "ledger remove n1 --peer "+c.peerAddresses[0]+as("host-h0"), exitUsage, "role operator")
	expect(t, "ledger verify"+c.service+as("reader-bo"), exitUsage, "role operator")
	expect(t, "verdicts run --timeout 1s"+c.service, exitUnreachable, "--credential")
	expect(t, "serve --data "+t.TempDir()+as("host-h0"), exitUsage, "role node")
	if after := expect(t, verify, 0); after != before || !strings.Contains(after, "0 namings") {
		t.Errorf("the ledger changed from\n%sto\n%s", before, after)
	}
	health, err := dial(anonymous).Get("https://" + c.addresses[0] + "/healthz")
	if fixture.Must(t, err); health.Body.Close() != nil || health.StatusCode != http.StatusOK {
		t.Errorf("a health check needs no credential, but got %s", health.Status)
	}

	// The same records do name h2 when each comes from its own host, even after a node has rejoined.
	leader := c.leader(0)
	kill(c.nodes[leader])
	c.start(leader)
	c.write(fixture.Inquest("run", 11, 2)...)
	c.awaitVerdict(leader, "run")
	expect(t, "verdicts run"+c.service+as("reader-bo"), exitFinding, "h2w0")
}

// load takes a holder, such as "host-h0", or a folder. It returns nil if the cluster has no TLS.
func (c *cluster) load(t testing.TB, holder string) *credential.Credential {
	if c.secrets == "" {
		return nil
	}
	if !filepath.IsAbs(holder) {
		holder = filepath.Join(c.secrets, holder)
	}
	loaded, err := credential.Load(holder)
	fixture.Must(t, err)
	return loaded
}

func TestWorkersAreNeverHandedAnOperatorsOrANodesCredential(t *testing.T) {
	secrets := t.TempDir()
	expect(t, "credentials --node=n0 --host=h0 --reader=bo --operator=ana "+secrets, 0)
	for holder, isHanded := range map[string]bool{"operator-ana": false, "node-n0": false, "host-h0": true, "reader-bo": true, "only-on-hosts": true} {
		path := filepath.Join(secrets, holder)
		t.Setenv("REPLAYAUDIT_CREDENTIAL", path)
		if slices.Contains(credential.EnvironForWorkers(), "REPLAYAUDIT_CREDENTIAL="+path) != isHanded {
			t.Errorf("%s: want %t", holder, isHanded)
		}
	}
}
