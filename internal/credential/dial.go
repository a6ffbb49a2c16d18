package credential

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/http"
	"time"
)

const handshakeTimeout = 10 * time.Second

// ShunRevoked makes t exchange nothing with a revoked node, even on a connection that is older than the revocation.
func (c *Credential) ShunRevoked(t *http.Transport) {
	if c == nil {
		return
	}
	t.Proxy = nil // Through one, t would make the handshake itself.
	t.DialTLSContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
		defer cancel()
		plain, err := t.DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		conn, config := &dialled{Conn: plain, own: c}, c.Client()
		config.VerifyConnection = func(state tls.ConnectionState) error {
			conn.other = state.PeerCertificates[0]
			return conn.check()
		}
		secure := tls.Client(conn, config)
		if err := secure.HandshakeContext(ctx); err != nil {
			plain.Close()
			return nil, err
		}
		return secure, nil
	}
}

// dialled is a connection to a node, beneath its TLS.
type dialled struct {
	net.Conn
	own   *Credential
	other *x509.Certificate // nil until the handshake shows it
}

func (d *dialled) check() error {
	if d.own.isRevoked(d.other) {
		return fmt.Errorf("the credential of %s has been revoked", identityOf(d.other))
	}
	return nil
}

func (d *dialled) Read(data []byte) (int, error) {
	n, err := d.Conn.Read(data)
	if revoked := d.check(); revoked != nil {
		return 0, revoked
	}
	return n, err
}

func (d *dialled) Write(data []byte) (int, error) {
	if err := d.check(); err != nil {
		return 0, err
	}
	return d.Conn.Write(data)
}
