package hook

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
)

// PodAccount is where Kubernetes gives a pod the token and the authority of its service account.
const PodAccount = "/var/run/secrets/kubernetes.io/serviceaccount"

// Cordon returns a hook that marks each event's host unschedulable, through the Kubernetes API server at
// address (HOST:PORT). account is a folder like PodAccount.
func Cordon(address, account string, hostsPerHour int) (Hook, error) {
	authority, err := os.ReadFile(filepath.Join(account, "ca.crt"))
	if err != nil {
		return Hook{}, fmt.Errorf("cordoning needs a pod with a service account: %w", err)
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(authority) {
		return Hook{}, fmt.Errorf("%s/ca.crt holds no certificate", account)
	}
	client := newClient(&http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}})
	return Hook{Name: "cordon", HostsPerHour: hostsPerHour, Tell: func(ctx context.Context, e Event) error {
		token, err := os.ReadFile(filepath.Join(account, "token")) // Kubernetes replaces it every hour.
		if err != nil {
			return err
		}
		node := "https://" + address + "/api/v1/nodes/" + url.PathEscape(e.GetHost())
		request, err := http.NewRequestWithContext(ctx, http.MethodPatch, node, strings.NewReader(`{"spec":{"unschedulable":true}}`))
		if err != nil {
			return err
		}
		request.Header.Set("Content-Type", "application/merge-patch+json")
		request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(token)))
		return deliver(client, request, "Kubernetes")
	}}, nil
}
