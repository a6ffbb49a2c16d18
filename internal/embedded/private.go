package embedded

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"os"
	"strings"
	"time"

	"github.com/replayaudit/replayaudit/internal/client"
)

// dialWithin bounds a connection and its handshake.
const dialWithin = 3 * time.Second

// An entrance is where a job's service listens, and the key to it. Every user of the machine can reach a
// port on loopback, or take it once it is free. So both ends of each connection prove that they have the key,
// which is new at each start and is kept in the address file, for its owner alone.
type entrance struct{ address, key string }

// listen opens a port that admits only those who have the entrance that it returns.
func listen() (net.Listener, entrance, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, entrance{}, err
	}
	e := entrance{listener.Addr().String(), rand.Text()}
	config, err := e.tls()
	if err != nil {
		return nil, entrance{}, errors.Join(err, listener.Close())
	}
	return tls.NewListener(listener, config), e, nil
}

// publish writes the address file.
func (e entrance) publish(folder string) error {
	return os.WriteFile(addressFile(folder), []byte(e.address+"\n"+e.key), 0o600)
}

func (e entrance) dial(ctx context.Context, _, _ string) (net.Conn, error) {
	config, err := e.tls()
	if err != nil {
		return nil, err
	}
	return (&tls.Dialer{NetDialer: &net.Dialer{Timeout: dialWithin}, Config: config}).DialContext(ctx, "tcp", e.address)
}

// tls is the configuration of both ends. Each derives the same key pair, and accepts only that from the other.
func (e entrance) tls() (*tls.Config, error) {
	seed := sha256.Sum256([]byte(e.key))
	private := ed25519.NewKeyFromSeed(seed[:])
	public, blank := private.Public().(ed25519.PublicKey), &x509.Certificate{}
	certificate, err := x509.CreateCertificate(rand.Reader, blank, blank, public, private)
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: private}},
		// There is no authority or name to check. VerifyConnection checks the key itself.
		ClientAuth: tls.RequireAnyClientCert, InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if len(state.PeerCertificates) == 0 || !public.Equal(state.PeerCertificates[0].PublicKey) {
				return errors.New("the other end does not have the key of this run's service")
			}
			return nil
		},
	}, err
}

// dialer connects to whichever process runs the service of the run in folder at the time of the call.
func dialer(folder string) client.Dial {
	return func(ctx context.Context, _, _ string) (net.Conn, error) {
		text, err := os.ReadFile(addressFile(folder))
		if err != nil {
			return nil, err
		}
		address, key, _ := strings.Cut(string(text), "\n")
		if key == "" {
			return nil, errors.New(addressFile(folder) + " holds no key; is the job of an older release?")
		}
		return entrance{address, key}.dial(ctx, "", "")
	}
}

// Client returns a client of the service of the run in folder. It follows the service when another process
// takes it over.
func Client(folder string) *client.Client { return client.Through(dirOf(folder), dialer(folder)) }
