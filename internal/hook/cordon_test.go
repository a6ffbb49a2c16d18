package hook

import (
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/fixture"
)

func TestAPodCordonsANamedHostWithoutAShell(t *testing.T) {
	heard, account := make(chan string, 8), t.TempDir()
	kubernetes := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "Bearer new" {
			http.Error(w, "forbidden", http.StatusForbidden)
			return
		}
		body, _ := io.ReadAll(r.Body)
		heard <- fmt.Sprintf("%s %s %s %s", r.Method, r.URL, r.Header.Get("Content-Type"), body)
	}))
	defer kubernetes.Close()
	host, port, _ := net.SplitHostPort(kubernetes.Listener.Addr().String())
	t.Setenv("KUBERNETES_SERVICE_HOST", host)
	t.Setenv("KUBERNETES_SERVICE_PORT", port)
	if _, err := Cordon(account, 4); err == nil {
		t.Error("it starts without an account")
	}
	authority := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: kubernetes.Certificate().Raw})
	fixture.Must(t, errors.Join(os.WriteFile(account+"/ca.crt", authority, 0o600), os.WriteFile(account+"/token", []byte("old"), 0o600)))
	cordon, err := Cordon(account, 4)
	fixture.Must(t, err)
	verdict := &api.Verdict{Id: "v1", Host: "h2"}
	if cordon.Tell(t.Context(), verdict) == nil {
		t.Error("a refusal counts as delivered")
	}
	fixture.Must(t, os.WriteFile(account+"/token", []byte("new"), 0o600))
	if cordon.Tell(t.Context(), &api.Verdict{Host: "../pods"}) == nil {
		t.Error("a host's name chooses the path")
	}
	fixture.Must(t, cordon.Tell(t.Context(), verdict))
	const want = `PATCH /api/v1/nodes/h2 application/merge-patch+json {"metadata":{"annotations":{"replayaudit/verdict":"v1"}},"spec":{"unschedulable":true}}`
	if got := <-heard; got != want {
		t.Errorf("Kubernetes got %s", got)
	}
}
