// Package credential authenticates callers. Whoever can write evidence can get machines evicted, so every
// connection uses mutual TLS, and each certificate carries its holder's role and name.
//
// credential.go loads a credential and checks callers' roles, issue.go is the certificate authority,
// revoke.go and dial.go refuse revoked holders, copy.go keeps their list on disk, outdated.go allows for an old list,
// and token.go lets a browser read without a client certificate.
package credential

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// Role is what a credential may do. All roles may read.
type Role string

const (
	Node     Role = "node"     // serves, and talks to other nodes
	Host     Role = "host"     // submits the evidence of the one host that it names
	Reader   Role = "reader"   // only reads
	Operator Role = "operator" // also changes the cluster, takes backups, records repairs and revokes credentials
	// Nobody stands for the roles of a path that is refused to all.
	Nobody Role = "nobody"
)

// Roles lists every role.
var Roles = []Role{Node, Host, Reader, Operator}

// The files of a credential's folder.
const (
	AuthorityFile   = "ca.pem"
	CertificateFile = "cert.pem"
	KeyFile         = "key.pem"
)

// NodeName is in every node's certificate and in no other. Clients expect it whatever address they
// dial, so nodes can move without new credentials.
const NodeName = "node.replayaudit"

// Identity is the holder of a credential.
type Identity struct {
	Role Role
	Name string
}

// Credential is this process's own certificate and key, and the authority that it trusts. A nil Credential
// means plain HTTP, on which everyone may do anything.
type Credential struct {
	Identity
	Dir       string
	pair      tls.Certificate
	authority *x509.CertPool
	revoked   revocations
}

// Load reads the credential in the folder dir, and checks it against its authority. It returns nil if dir is
// empty.
func Load(dir string) (*Credential, error) {
	if dir == "" {
		return nil, nil
	}
	c := &Credential{Dir: dir, authority: x509.NewCertPool()}
	c.revoked.callers = map[net.Conn]*x509.Certificate{}
	authority, err := os.ReadFile(filepath.Join(dir, AuthorityFile))
	if err == nil {
		c.pair, err = tls.LoadX509KeyPair(filepath.Join(dir, CertificateFile), filepath.Join(dir, KeyFile))
	}
	if err == nil {
		c.authority.AppendCertsFromPEM(authority)
		err = c.verify(c.pair.Leaf)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is not a credential (%w); make one with 'replayaudit credentials'", dir, err)
	}
	c.Identity = identityOf(c.pair.Leaf)
	return c, nil
}

func (c *Credential) verify(certificate *x509.Certificate) error {
	_, err := certificate.Verify(x509.VerifyOptions{Roots: c.authority, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}})
	return err
}

// Accepts reports whether other is of the authority that c trusts.
func (c *Credential) Accepts(other *Credential) bool {
	return c == nil || c.verify(other.pair.Leaf) == nil
}

// Expiry is when the credential stops working.
func (c *Credential) Expiry() time.Time { return c.pair.Leaf.NotAfter }

func identityOf(certificate *x509.Certificate) Identity {
	identity := Identity{Name: certificate.Subject.CommonName}
	if units := certificate.Subject.OrganizationalUnit; len(units) == 1 {
		identity.Role = Role(units[0])
	}
	return identity
}

// URL returns the base URL of the node at address (HOST:PORT): https with a credential, and http without.
func (c *Credential) URL(address string) string {
	if c == nil {
		return "http://" + address
	}
	return "https://" + address
}

// Client returns the TLS configuration for dialling a node, or nil without a credential.
func (c *Credential) Client() *tls.Config {
	if c == nil {
		return nil
	}
	return &tls.Config{MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{c.pair}, RootCAs: c.authority, ServerName: NodeName}
}

// Secure wraps a listener in TLS. It accepts callers without a certificate, so that health checks work; put
// everything else behind Require.
func (c *Credential) Secure(listener net.Listener) net.Listener {
	if c == nil {
		return listener
	}
	return tls.NewListener(listener, c.server(tls.VerifyClientCertIfGiven))
}

// SecureForGRPC is Secure, but also speaks HTTP/2 to callers that offer nothing else. They must have a
// certificate, since one such connection can make a node keep the headers of hundreds of requests.
func (c *Credential) SecureForGRPC(listener net.Listener) net.Listener {
	if c == nil {
		return listener
	}
	http1, http2 := c.server(tls.VerifyClientCertIfGiven, "http/1.1"), c.server(tls.RequireAndVerifyClientCert, "h2")
	http1.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if slices.Contains(hello.SupportedProtos, "h2") && !slices.Contains(hello.SupportedProtos, "http/1.1") {
			return http2, nil
		}
		return nil, nil
	}
	return tls.NewListener(listener, http1)
}

func (c *Credential) server(callers tls.ClientAuthType, protocols ...string) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{c.pair}, NextProtos: protocols,
		ClientCAs: c.authority, ClientAuth: callers,
	}
}

// tokenCallLimit ends a long call made with a token, such as a watch. Its connection has no certificate, so a
// revocation could not find and close it.
const tokenCallLimit = time.Minute

type callerKey struct{}

// Require passes a request on to next only if its caller has one of the roles that allowed returns for its
// path. A path for which allowed returns none is open to everyone, and takes no body: the node would
// have to keep it.
func (c *Credential) Require(allowed func(path string) []Role, next http.Handler) http.Handler {
	if c == nil {
		return next
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		roles := allowed(r.URL.Path)
		if len(roles) == 0 && r.ContentLength != 0 {
			w.Header().Set("Connection", "close")
			refuse(w, http.StatusRequestEntityTooLarge, "invalid_argument", "this path takes no body")
			return
		} else if len(roles) == 0 {
			next.ServeHTTP(w, r)
			return
		}
		ctx := r.Context()
		var certificate *x509.Certificate
		err := errors.New("give a credential with --credential, or a reader's token")
		if r.TLS != nil && len(r.TLS.VerifiedChains) > 0 {
			certificate, err = r.TLS.VerifiedChains[0][0], nil
		} else if token, ok := strings.CutPrefix(r.Header.Get("Authorization"), "Bearer "); ok {
			certificate, err = c.holderOfToken(token)
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, tokenCallLimit)
			defer cancel()
		}
		if err != nil {
			refuse(w, http.StatusUnauthorized, "unauthenticated", err.Error())
			return
		}
		caller := identityOf(certificate)
		ctx = context.WithValue(ctx, callerKey{}, certificate)
		if err := c.CheckCaller(ctx); err != nil {
			refuse(w, http.StatusForbidden, "permission_denied", err.Error())
			return
		}
		if slices.Contains(roles, Nobody) { // A newer client takes this for a call that the node lacks.
			http.NotFound(w, r)
			return
		}
		if !slices.Contains(roles, caller.Role) {
			refuse(w, http.StatusForbidden, "permission_denied", fmt.Sprintf("this takes a credential of role %s, not %s", roles[0], caller.Role))
			return
		}
		next.ServeHTTP(w, r.WithContext(ctx))
	})
}

// refuse answers in the form of the API's errors.
func refuse(w http.ResponseWriter, status int, code, message string) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	fmt.Fprintf(w, `{"code": %q, "message": %q}`+"\n", code, message)
}

// Caller returns who sent a request that passed Require. The result is false without TLS.
func Caller(ctx context.Context) (Identity, bool) {
	if certificate, known := ctx.Value(callerKey{}).(*x509.Certificate); known {
		return identityOf(certificate), true
	}
	return Identity{}, false
}

// CheckCaller returns an error if this node now knows the sender of a request as revoked.
func (c *Credential) CheckCaller(ctx context.Context) error {
	if certificate, known := ctx.Value(callerKey{}).(*x509.Certificate); known && c.isRevoked(certificate) {
		return fmt.Errorf("this credential of %s has been revoked; 'replayaudit revoke' says why", identityOf(certificate))
	}
	return nil
}
