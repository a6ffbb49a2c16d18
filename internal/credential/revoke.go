package credential

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"fmt"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// String gives the name of the holder's folder, such as host-h2.
func (i Identity) String() string { return fmt.Sprintf("%s-%s", i.Role, i.Name) }

// ParseIdentity reads what String wrote.
func ParseIdentity(holder string) (Identity, error) {
	role, name, _ := strings.Cut(holder, "-")
	if !slices.Contains(Roles, Role(role)) || !validName.MatchString(name) {
		return Identity{}, fmt.Errorf("%.80q is not a credential's holder; give ROLE-NAME, such as host-h2", holder)
	}
	return Identity{Role(role), name}, nil
}

// Fingerprint returns the SHA-256 of the certificate, which tells it from others of the same holder.
func (c *Credential) Fingerprint() string { return fingerprint(c.pair.Leaf) }

func fingerprint(certificate *x509.Certificate) string {
	sum := sha256.Sum256(certificate.Raw)
	return hex.EncodeToString(sum[:])
}

// revocations holds the revoked holders, and the open connections that a revocation may have to close.
type revocations struct {
	mu sync.RWMutex
	// kept has each revoked holder, with the fingerprint of the one credential that is still good, or "".
	kept map[string]string
	// unconfirmed says that kept has only come from file, which may have been lost or rolled back with its disk.
	unconfirmed atomic.Bool
	file        string
	// changedAt is when this node came by kept. onlyFromFile says that it has not had it from the ledger since it started.
	changedAt    time.Time
	onlyFromFile bool
	leeway
	// callers has the certificate, if any, of each connection that has made a request.
	callers map[net.Conn]*x509.Certificate
}

func (r *revocations) refuses(certificate *x509.Certificate) bool {
	if certificate == nil || len(r.kept) == 0 {
		return false
	}
	kept, revoked := r.kept[identityOf(certificate).String()]
	return revoked && kept != fingerprint(certificate) && (kept == "" || !r.mayNotKnow(certificate))
}

// AwaitRevocations goes behind Require. From KeepRevocationsIn until ConfirmRevocations this node cannot know who is
// revoked, so it serves no holder of a credential, except in the given roles. It tells them why it waits, as /readyz
// tells anybody.
func (c *Credential) AwaitRevocations(why func() string, next http.Handler, except ...Role) http.Handler {
	if c == nil {
		return next
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if caller, known := Caller(r.Context()); known && c.revoked.unconfirmed.Load() && !slices.Contains(except, caller.Role) {
			refuse(w, http.StatusServiceUnavailable, "unavailable", "this node is not ready: "+why())
			return
		}
		next.ServeHTTP(w, r)
	})
}

// ConfirmRevocations says that this node has read the ledger, and has given SetRevoked any list in it.
func (c *Credential) ConfirmRevocations() {
	if c != nil {
		c.revoked.unconfirmed.Store(false)
	}
}

func (c *Credential) isRevoked(certificate *x509.Certificate) bool {
	c.revoked.mu.RLock()
	defer c.revoked.mu.RUnlock()
	return c.revoked.refuses(certificate)
}

// OtherEnd returns the holder and the fingerprint of the credential that a dialled node showed.
func OtherEnd(state tls.ConnectionState) (Identity, string) {
	return identityOf(state.PeerCertificates[0]), fingerprint(state.PeerCertificates[0])
}

// SetRevoked replaces the set of revoked holders, and closes their connections. kept maps each holder, as
// ROLE-NAME, to the Fingerprint of its one credential that is still valid, or to "". An error means only that
// the copy on disk is out of date.
func (c *Credential) SetRevoked(kept map[string]string) error {
	if c == nil {
		return nil
	}
	r := &c.revoked
	r.mu.Lock()
	unchanged := maps.Equal(r.kept, kept)
	if r.kept, r.onlyFromFile, r.leeway = kept, false, (leeway{}); !unchanged {
		r.changedAt = time.Now()
	}
	for conn, certificate := range r.callers {
		if r.refuses(certificate) {
			conn.(*tls.Conn).NetConn().Close() // Closing the TLS connection would wait for the caller.
		}
	}
	r.mu.Unlock()
	if unchanged || r.file == "" {
		return nil
	}
	return writeCopy(r.file, kept)
}

// Track must be called from the ConnState of each http.Server that uses Require. It lets a revocation end
// calls in progress, such as a watch or raft's streams.
func (c *Credential) Track(conn net.Conn, state http.ConnState) {
	secure, ok := conn.(*tls.Conn)
	if c == nil || !ok || state != http.StateActive && state != http.StateClosed {
		return
	}
	r := &c.revoked
	r.mu.Lock()
	defer r.mu.Unlock()
	if _, known := r.callers[conn]; state == http.StateClosed {
		delete(r.callers, conn)
	} else if !known {
		r.callers[conn] = nil
		if chains := secure.ConnectionState().VerifiedChains; len(chains) > 0 {
			r.callers[conn] = chains[0][0]
		}
	}
}
