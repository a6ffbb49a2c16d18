package server

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/credential"
	"github.com/replayaudit/replayaudit/internal/ledger"
)

const (
	revokedPath    = "/revoked"
	heedPeersEvery = time.Second
)

// ShareRevocations gives the other nodes this one's list of revocations, and fetches theirs while it is not ready and its
// own may be the reason. It returns when ctx ends.
func ShareRevocations(ctx context.Context, l *ledger.Ledger, c *credential.Credential) {
	if c == nil {
		return
	}
	l.Handle("GET "+revokedPath, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if list := c.Revoked(); list.Known {
			_ = json.NewEncoder(w).Encode(list.Kept) // The caller asks again.
		} else {
			http.Error(w, "this node has no list yet", http.StatusServiceUnavailable)
		}
	}))
	for every := time.Tick(heedPeersEvery); ; {
		select {
		case <-every:
		case <-ctx.Done():
			return
		}
		if own, status := c.Revoked(), l.Status(); !status.Ready && keepsANodeKey(own) {
			lists := make([]map[string]string, len(status.Members))
			var asking sync.WaitGroup
			for i, node := range status.Members {
				if node.Name != status.Name {
					asking.Go(func() { lists[i] = listAt(ctx, c, l.PeerURL(node), own) })
				}
			}
			asking.Wait()
			c.HeedOthers(own, slices.DeleteFunc(lists, func(list map[string]string) bool { return list == nil }), len(status.Members)/2+1)
		}
	}
}

// listAt returns one node's list, or nil. If own came from the ledger, that node may be the one that lags, so it must be up to date.
func listAt(ctx context.Context, c *credential.Credential, node string, own credential.List) map[string]string {
	ctx, cancel := context.WithTimeout(ctx, 2*ledgerTimeout)
	defer cancel()
	get := func(path string) []byte {
		response, err := getFromAnyNode(ctx, c, node+path)
		if err != nil {
			return nil
		}
		defer response.Body.Close()
		body, err := io.ReadAll(io.LimitReader(response.Body, api.MaxMessageBytes))
		if err != nil || response.StatusCode != http.StatusOK {
			return nil
		}
		holder, _ := credential.OtherEnd(*response.TLS)
		if kept, revoked := own.Kept[holder.String()]; revoked && kept == "" {
			return nil
		}
		return body
	}
	var list map[string]string
	if !own.OnlyFromFile && get("/readyz") == nil || json.Unmarshal(get(revokedPath), &list) != nil {
		return nil
	} else if list == nil {
		return map[string]string{}
	}
	return list
}

// getFromAnyNode, unlike the ledger's client, also asks a node whose key is refused. url must be https.
func getFromAnyNode(ctx context.Context, c *credential.Credential, url string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	return (&http.Transport{TLSClientConfig: c.Client(), DisableKeepAlives: true, TLSHandshakeTimeout: ledgerTimeout}).RoundTrip(request)
}

func keepsANodeKey(list credential.List) bool {
	for holder, kept := range list.Kept {
		if kept != "" && strings.HasPrefix(holder, string(credential.Node)+"-") {
			return true
		}
	}
	return false
}
