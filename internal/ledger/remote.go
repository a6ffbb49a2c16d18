package ledger

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/replayaudit/replayaudit/internal/credential"
	"github.com/replayaudit/replayaudit/internal/typed"
)

// silenceLimit bounds each wait for a node, because a paused one must not hang a script.
const silenceLimit = 4 * requestTimeout

// Remote is an operator's handle on a running node. Members and Backup work on either of the node's
// ports; the rest need its peer port.
type Remote struct {
	base   string
	client *http.Client
}

// NewRemote returns a handle on the node at addr (HOST:PORT). own is the operator's credential, or nil
// without TLS.
func NewRemote(addr string, own *credential.Credential) (*Remote, error) {
	addr, err := typed.Address(addr)
	if err != nil {
		return nil, fmt.Errorf("the node's address %w", err)
	}
	net := peerNet{own}
	client, err := net.client("operator")
	if err != nil {
		return nil, err
	}
	client.Transport.(fromTransport).ResponseHeaderTimeout = silenceLimit
	return &Remote{base: net.url(addr) + "/ledger/", client: client}, nil
}

// Members lists the configured nodes, each with the status that it reports.
func (r *Remote) Members(ctx context.Context) (members []Member, err error) {
	body, err := r.get(ctx, "members")
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return members, json.NewDecoder(body).Decode(&members)
}

// Backup streams every entry acknowledged before the call, in the form that ReadBackup checks.
func (r *Remote) Backup(ctx context.Context) (io.ReadCloser, error) {
	return r.get(ctx, "backup")
}

// get returns a body whose reads fail with ErrUnavailable if the connection breaks, or once the node has been silent for silenceLimit.
func (r *Remote) get(ctx context.Context, path string) (io.ReadCloser, error) {
	ctx, cancel := context.WithCancel(ctx)
	body, err := call(ctx, r.client, http.MethodGet, r.base+path)
	if err != nil {
		cancel()
		return nil, err
	}
	return watchedBody{body, cancel}, nil
}

type watchedBody struct {
	io.ReadCloser
	cancel context.CancelFunc
}

func (b watchedBody) Read(p []byte) (int, error) {
	stalled := time.AfterFunc(silenceLimit, b.cancel)
	n, err := b.ReadCloser.Read(p)
	if !stalled.Stop() {
		err = fmt.Errorf("%w: the node has sent nothing for %v", ErrUnavailable, silenceLimit)
	} else if err != nil && err != io.EOF {
		err = fmt.Errorf("%w: the node broke off: %v", ErrUnavailable, err)
	}
	return n, err
}

func (b watchedBody) Close() error {
	defer b.cancel()
	return b.ReadCloser.Close()
}

// Add adds node p, which must be up and waiting to be admitted. If its name is a member's, that member moves
// to p's address.
func (r *Remote) Add(ctx context.Context, p Peer) error {
	return r.post(ctx, "add?"+p.query())
}

// Remove removes the named node. It must be sent to another node than that one.
func (r *Remote) Remove(ctx context.Context, name string) error {
	return r.post(ctx, "remove?"+url.Values{"name": {name}}.Encode())
}

func (r *Remote) post(ctx context.Context, path string) error {
	body, err := call(ctx, r.client, http.MethodPost, r.base+path)
	if err != nil {
		return err
	}
	return body.Close()
}

// call returns the body of a successful response, or an error with the text of any other.
func call(ctx context.Context, client *http.Client, method, url string) (io.ReadCloser, error) {
	req, err := http.NewRequestWithContext(ctx, method, url, nil)
	if err != nil {
		return nil, err
	}
	resp, err := client.Do(req)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	if resp.StatusCode != http.StatusOK {
		defer resp.Body.Close()
		text, _ := io.ReadAll(io.LimitReader(resp.Body, 4096))
		// The check of credentials, ahead of the ledger's handlers, refuses in the API's JSON.
		if refused := (struct{ Message string }{}); resp.Header.Get("Content-Type") == "application/json" && json.Unmarshal(text, &refused) == nil {
			text = []byte(refused.Message)
		}
		return nil, refusal{strings.TrimSpace(string(text)), resp.StatusCode}
	}
	return resp.Body, nil
}

// refusal is an error that a node answered with, and its HTTP status.
type refusal struct {
	text string
	code int
}

func (r refusal) Error() string { return r.text }

// ErrDenied says that a node refuses the caller. Another may not, if this one has missed a revocation.
var ErrDenied = errors.New("ledger: denied")

func (r refusal) Is(target error) bool {
	return target == ErrUnavailable && r.code == http.StatusServiceUnavailable || target == ErrDenied && r.code == http.StatusForbidden
}
