package main

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/replayaudit/replayaudit/internal/checksum"
	"github.com/replayaudit/replayaudit/internal/credential"
	"github.com/replayaudit/replayaudit/internal/embedded"
	"github.com/replayaudit/replayaudit/internal/fixture"
)

// statusOfRequest returns the status of the answer to a request with these headers, or 0 if none came.
func statusOfRequest(t *testing.T, method, url string, headers ...string) int {
	request, err := http.NewRequest(method, url, strings.NewReader(map[string]string{"POST": "{}"}[method]))
	fixture.Must(t, err)
	request.Header.Set("Content-Type", "application/json")
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	request.Host = request.Header.Get("Host")
	stranger := &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}
	response, err := stranger.RoundTrip(request)
	if err != nil {
		return 0
	}
	response.Body.Close()
	return response.StatusCode
}

// Another user of the machine knows every port, and no file in the run's folder.
func TestAJobsOwnServiceAdmitsOnlyThoseWhoCanReadItsFolder(t *testing.T) {
	t.Parallel()
	folder := t.TempDir()
	fixture.Must(t, os.MkdirAll(filepath.Join(folder, "service", "spools"), 0o700))
	dashboard := command("dashboard", folder)
	dashboard.Env = append(dashboard.Env, "DISPLAY=", "WAYLAND_DISPLAY=")
	output, err := dashboard.StdoutPipe()
	fixture.Must(t, err)
	fixture.Must(t, dashboard.Start())
	t.Cleanup(func() { kill(dashboard) })
	line, err := bufio.NewReader(output).ReadString('\n')
	fixture.Must(t, err)
	page := regexp.MustCompile(`(http://[^/]+/)\S*`).FindStringSubmatch(line)

	file := filepath.Join(folder, "service", "address")
	text, err := os.ReadFile(file)
	fixture.Must(t, err)
	address, _, _ := strings.Cut(string(text), "\n")
	if info, _ := os.Stat(file); info.Mode().Perm() != 0o600 {
		t.Errorf("the address file has mode %v", info.Mode())
	}
	for _, base := range []string{"http://" + address + "/", "https://" + address + "/", page[1], page[1] + "guess/"} {
		if statusOfRequest(t, "GET", base+"ledger/backup") == http.StatusOK {
			t.Errorf("a stranger got the ledger from %s", base)
		}
	}
	if got := statusOfRequest(t, "POST", page[0]+"replayaudit.api.Audit/Status"); got != http.StatusOK {
		t.Errorf("the dashboard's own address gives %d", got)
	}
	expect(t, "machines --service "+folder, 0)

	// Nor is whoever takes the port of a service that has ended taken for that service.
	var asked atomic.Bool
	impostor := httptest.NewTLSServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { asked.Store(true) }))
	defer impostor.Close()
	other := t.TempDir()
	fixture.Must(t, os.Mkdir(filepath.Join(other, "service"), 0o700))
	fixture.Must(t, os.WriteFile(filepath.Join(other, "service", "address"), []byte(impostor.Listener.Addr().String()+"\nkey"), 0o600))
	proxy, path := embedded.Proxy(other)
	proxy.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest("GET", path, nil))
	if asked.Load() {
		t.Error("a server without the key was asked")
	}
}

func TestWithoutTLSAWebPageCannotReachANode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	for _, address := range []string{c.addresses[0], c.peerAddresses[0]} {
		url := "http://" + address + "/replayaudit.api.Audit/Status"
		for _, host := range []string{"", "localhost:1", "[::1]:1"} {
			fixture.Eventually(t, "the node answers to "+host, func() bool {
				return statusOfRequest(t, "GET", "http://"+address+"/readyz", "Host", host) == http.StatusOK
			})
		}
		for _, host := range []string{"rebound.example", "localhost.example:7300", "127.0.0.1.example"} {
			if got := statusOfRequest(t, "POST", url, "Host", host); got != http.StatusMisdirectedRequest {
				t.Errorf("%s answers %d to the name %s", address, got, host)
			}
		}
		if got := statusOfRequest(t, "POST", url, "Origin", "http://other.example"); got != http.StatusForbidden {
			t.Errorf("%s answers %d to a page of another origin", address, got)
		}
	}
}

func TestAnEmptyAddressIsNotEveryInterface(t *testing.T) {
	t.Parallel()
	// The folder cannot be made, so that a node which accepts the address ends too.
	expect(t, "serve --listen= --data /dev/null/data", exitUsage, "--listen is empty")
}

func TestANodeKeepsNoBodyOfACallerWithoutACredential(t *testing.T) {
	t.Parallel()
	address := startSecureCluster(t, 1).addresses[0]
	fixture.Eventually(t, "the node answers", func() bool { return statusOfRequest(t, "GET", "https://"+address+"/healthz") == http.StatusOK })
	for _, path := range []string{"/healthz", "/readyz", "/", "/assets/none"} {
		for _, length := range []string{"Content-Length: 12000000", "Transfer-Encoding: chunked"} {
			conn, err := tls.DialWithDialer(&net.Dialer{}, "tcp", address, &tls.Config{InsecureSkipVerify: true})
			fixture.Must(t, err)
			fixture.Must(t, conn.SetDeadline(time.Now().Add(30*time.Second)))
			_, err = fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: n0\r\nReplayaudit-Checksum: 0\r\n%s\r\n\r\n", path, length)
			fixture.Must(t, err)
			if answer, err := http.ReadResponse(bufio.NewReader(conn), nil); err != nil || answer.StatusCode != http.StatusRequestEntityTooLarge {
				t.Fatalf("%s with %s: the node waits for the body: %v, %v", path, length, answer, err)
			}
			conn.Close()
		}
	}
}

// One HTTP/2 connection can keep hundreds of requests open, each with 64 KiB of headers that took 30 bytes to send.
func TestHTTP2TakesACertificate(t *testing.T) {
	t.Parallel()
	c := startSecureCluster(t, 1)
	fixture.Eventually(t, "the node answers", func() bool { return statusOfRequest(t, "GET", "https://"+c.addresses[0]+"/healthz") == http.StatusOK })
	speaksHTTP2 := func(config *tls.Config, offered ...string) bool {
		config.NextProtos = offered
		conn, err := tls.Dial("tcp", c.addresses[0], config)
		fixture.Must(t, err)
		defer conn.Close()
		if conn.ConnectionState().NegotiatedProtocol != "h2" {
			return false
		}
		_, err = conn.Read(make([]byte, 1)) // The node's settings, or its refusal.
		return err == nil
	}
	for _, offered := range [][]string{{"h2"}, {"h2", "http/1.1"}, {"http/1.1", "h2"}} {
		if speaksHTTP2(&tls.Config{InsecureSkipVerify: true}, offered...) {
			t.Errorf("a stranger that offers %s gets HTTP/2", offered)
		}
	}
	reader, err := credential.Load(filepath.Join(c.secrets, "reader-bo"))
	fixture.Must(t, err)
	if !speaksHTTP2(reader.Client(), "h2") {
		t.Error("a gRPC client with a certificate is refused")
	}
}

func TestAStrangersHeadersAreKeptShortOnThePeerPort(t *testing.T) {
	t.Parallel()
	url := "https://" + startSecureCluster(t, 3).peerAddresses[0] + "/readyz"
	fixture.Eventually(t, "the node answers", func() bool { return statusOfRequest(t, "GET", url) == http.StatusUnauthorized })
	if statusOfRequest(t, "GET", url, "Long", strings.Repeat("x", 100<<10)) == http.StatusUnauthorized {
		t.Error("the node read all of the headers")
	}
}

func TestBeyondLoopbackAWebPageCannotReachAnInsecureNode(t *testing.T) {
	t.Parallel()
	reached := false
	node := credential.RefuseWebPages(&net.TCPAddr{IP: net.IPv4zero}, nil, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { reached = true }))
	node.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest("GET", "http://rebound.example/ledger/backup", nil))
	if reached {
		t.Error("the page reached the node")
	}
}

func TestBeyondLoopbackAnInsecureNodeAnswersItsOwnClientsAndNames(t *testing.T) {
	t.Parallel()
	node := httptest.NewServer(credential.RefuseWebPages(&net.TCPAddr{IP: net.IPv4zero}, []string{":7300", "n0.cluster.example:7301"},
		checksum.Handler(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}), 1<<10)))
	defer node.Close()
	machine, err := os.Hostname()
	fixture.Must(t, err)
	for host, want := range map[string]int{
		machine + ":7300": http.StatusOK, "10.0.0.7:7300": http.StatusOK, "N0.cluster.example:7300": http.StatusOK,
		machine + ".rebound.example": http.StatusMisdirectedRequest, "alias.example": http.StatusMisdirectedRequest,
	} {
		if got := statusOfRequest(t, "GET", node.URL, "Host", host); got != want {
			t.Errorf("the name %s gives %d", host, got)
		}
	}
	if got := statusOfRequest(t, "GET", node.URL, "Host", "alias.example", checksum.Header, "0"); got != http.StatusMisdirectedRequest {
		t.Errorf("a page that sends a checksum gets %d", got)
	}
	request, err := http.NewRequest("GET", node.URL, nil)
	fixture.Must(t, err)
	request.Host = "alias.example"
	response, err := checksum.Transport{Transport: &http.Transport{DisableKeepAlives: true}}.RoundTrip(request)
	fixture.Must(t, err)
	if response.Body.Close(); response.StatusCode != http.StatusOK {
		t.Errorf("an agent that uses an alias gets %d", response.StatusCode)
	}
}
