package checksum_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"

	"github.com/replayaudit/replayaudit/internal/checksum"
)

// The tests that flip bits are in cmd/replayaudit, as they use real processes.
func TestABodyIsWholeOrFailsWhicheverEndHasChecksums(t *testing.T) {
	whole := bytes.Repeat([]byte("several frames "), 20_000)
	plain := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		w.Header().Set("Content-Length", strconv.Itoa(len(whole)))
		w.Write(body)
	})
	for serverName, handler := range map[string]http.Handler{"old": plain, "new": checksum.Handler(plain, 1<<20)} {
		server := httptest.NewServer(handler)
		defer server.Close()
		for clientName, transport := range map[string]http.RoundTripper{"old": &http.Transport{}, "new": checksum.Transport{Transport: &http.Transport{}}} {
			for _, sent := range [][]byte{whole, whole[:100_000]} {
				response, err := (&http.Client{Transport: transport}).Post(server.URL, "text/plain", bytes.NewReader(sent))
				if err != nil {
					t.Fatal(err)
				}
				got, err := io.ReadAll(response.Body)
				if response.Body.Close(); !bytes.Equal(got, sent) || (err == nil) != (len(sent) == len(whole)) {
					t.Errorf("%s client, %s server: got %d of %d bytes, and %v", clientName, serverName, len(got), len(sent), err)
				}
			}
		}
	}
}
