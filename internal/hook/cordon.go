package hook

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
)

// ServiceAccount is where Kubernetes gives a pod its token, and the authority of its API.
const ServiceAccount = "/var/run/secrets/kubernetes.io/serviceaccount"

var nodeName = regexp.MustCompile(`^[a-z0-9][a-z0-9.-]*$`)

// Cordon does what deploy/hooks/kubernetes-cordon.sh does, for a pod that has no shell. account is the folder of its service account.
func Cordon(account string, hostsPerHour int) (Hook, error) {
	host, port := os.Getenv("KUBERNETES_SERVICE_HOST"), os.Getenv("KUBERNETES_SERVICE_PORT")
	authority, err := os.ReadFile(filepath.Join(account, "ca.crt"))
	trusted := x509.NewCertPool()
	if host == "" || !trusted.AppendCertsFromPEM(authority) {
		return Hook{}, errors.Join(errors.New("--cordon works only in a Kubernetes pod that has a service account"), err)
	}
	client := newClient(&http.Transport{TLSClientConfig: &tls.Config{RootCAs: trusted}, DisableKeepAlives: true})
	return Hook{Name: "cordon", Target: 1, HostsPerHour: hostsPerHour, Tell: func(ctx context.Context, e Event) error {
		if IsRehearsal(e) {
			return nil
		}
		if !nodeName.MatchString(e.GetHost()) {
			return fmt.Errorf("not a node's name: %q", e.GetHost())
		}
		token, err := os.ReadFile(filepath.Join(account, "token")) // Kubernetes keeps replacing it.
		if err != nil {
			return err
		}
		kind, _ := kindOf(e)
		patch, _ := json.Marshal(map[string]any{ // Plain values cannot fail.
			"metadata": map[string]any{"annotations": map[string]string{"replayaudit/" + kind: e.GetId()}},
			"spec":     map[string]bool{"unschedulable": true},
		})
		request, err := http.NewRequestWithContext(ctx, http.MethodPatch, "https://"+net.JoinHostPort(host, port)+"/api/v1/nodes/"+e.GetHost(), bytes.NewReader(patch))
		if err != nil {
			return err
		}
		request.Header.Set("Content-Type", "application/merge-patch+json")
		request.Header.Set("Authorization", "Bearer "+string(bytes.TrimSpace(token)))
		return deliver(client, request, "Kubernetes")
	}}, nil
}
