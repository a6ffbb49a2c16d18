package hook

import (
	"encoding/pem"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/replayaudit/replayaudit/internal/api"
)

func TestCordonPatchesTheNodeWithTheNewestToken(t *testing.T) {
	heard := make(chan string, 1)
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "Bearer new" {
			http.Error(w, "expired", http.StatusUnauthorized)
			return
		}
		body, _ := io.ReadAll(r.Body)
		heard <- strings.Join([]string{r.Method, r.RequestURI, r.Header.Get("Content-Type"), string(body)}, " ")
	}))
	defer server.Close()
	address, account := server.Listener.Addr().String(), t.TempDir()
	write := func(name string, contents []byte) {
		if err := os.WriteFile(filepath.Join(account, name), contents, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := Cordon(address, account, 4); err == nil || !strings.Contains(err.Error(), "service account") {
		t.Fatalf("outside a pod: %v", err)
	}
	write("ca.crt", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))
	write("token", []byte("old"))
	cordon, err := Cordon(address, account, 4)
	if err != nil {
		t.Fatal(err)
	}
	if err := cordon.Tell(t.Context(), &api.Verdict{Host: "h2"}); err == nil || !strings.Contains(err.Error(), "401") {
		t.Fatalf("a refusal counted as delivered: %v", err)
	}
	write("token", []byte("new\n"))
	for host, path := range map[string]string{"h2": "h2", "h2/status?x": "h2%2Fstatus%3Fx"} {
		if err := cordon.Tell(t.Context(), &api.Suspicion{Host: host}); err != nil {
			t.Fatal(err)
		}
		want := "PATCH /api/v1/nodes/" + path + ` application/merge-patch+json {"spec":{"unschedulable":true}}`
		if got := <-heard; got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
