package ledger

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"

	"github.com/replayaudit/replayaudit/internal/credential"
)

// Remote is an operator's handle on a running node. Members and Backup work on either of the node's
// ports; the rest need its peer port.
type Remote struct {
	base   string
	client *http.Client
}

// NewRemote returns a handle on the node at addr (HOST:PORT). own is the operator's credential, or nil
// without TLS.
func NewRemote(addr string, own *credential.Credential) (*Remote, error) {
	net := peerNet{own}
	client, err := net.client("operator")
	if err != nil {
		return nil, err
	}
	client.Transport.(fromTransport).ResponseHeaderTimeout = 4 * requestTimeout // a paused node must not hang a script
	return &Remote{base: net.url(strings.TrimPrefix(addr, "http://")) + "/ledger/", client: client}, nil
}

// Members lists the configured nodes, each with the status that it reports.
func (r *Remote) Members(ctx context.Context) (members []Member, err error) {
	body, err := call(ctx, r.client, http.MethodGet, r.base+"members")
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return members, json.NewDecoder(body).Decode(&members)
}

// Backup streams every entry acknowledged before the call, in the form that ReadBackup checks.
func (r *Remote) Backup(ctx context.Context) (io.ReadCloser, error) {
	return call(ctx, r.client, http.MethodGet, r.base+"backup")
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

// Override lets a cluster without a quorum start from the best disk that answers within the next
// minute. Entries that were acknowledged only by the other disks are lost.
func (r *Remote) Override(ctx context.Context) error { return r.post(ctx, "override") }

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

func (r refusal) Is(target error) bool {
	return target == ErrUnavailable && r.code == http.StatusServiceUnavailable
}
