package credential

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"time"
)

const (
	authorityLife = 20 * 365 * 24 * time.Hour
	// backdating is how long before its issue a credential is valid, since clocks can be wrong.
	backdating = 7 * 24 * time.Hour
)

var validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// Authority signs the credentials of one cluster.
type Authority struct {
	dir  string
	pair tls.Certificate
}

// OpenAuthority uses the authority in dir/authority, and makes it if dir has no credentials yet.
func OpenAuthority(dir string) (*Authority, error) {
	own := filepath.Join(dir, "authority")
	if _, err := os.Stat(own); errors.Is(err, fs.ErrNotExist) {
		if issued, _ := fs.Glob(os.DirFS(dir), "*/"+AuthorityFile); len(issued) > 0 {
			return nil, fmt.Errorf("%s is missing, and no node would accept the credentials of a new one; bring it back, or give another folder for a new cluster", own)
		}
		template := &x509.Certificate{
			Subject: pkix.Name{CommonName: "replayaudit"}, NotAfter: time.Now().Add(authorityLife),
			IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
		}
		if err := create(own, template, nil); err != nil {
			return nil, err
		}
	}
	pair, err := tls.LoadX509KeyPair(filepath.Join(own, CertificateFile), filepath.Join(own, KeyFile))
	return &Authority{dir: dir, pair: pair}, err
}

// Issue writes a new credential for holder, valid for life, to the folder ROLE-NAME beside the authority's.
// It returns that folder, and never overwrites one.
func (a *Authority) Issue(holder Identity, life time.Duration) (string, error) {
	if !validName.MatchString(holder.Name) {
		return "", fmt.Errorf("%q cannot be a name: use up to 64 letters, digits, '.', '_' and '-'", holder.Name)
	}
	template := &x509.Certificate{
		Subject:  pkix.Name{CommonName: holder.Name, OrganizationalUnit: []string{string(holder.Role)}},
		NotAfter: time.Now().Add(life), KeyUsage: x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if holder.Role == Node {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
		template.DNSNames = []string{NodeName, holder.Name} // the second is for browsers
	}
	dir := filepath.Join(a.dir, holder.String())
	if _, err := os.Stat(dir); err == nil {
		return "", fmt.Errorf("%s exists; remove it to issue it again", dir)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	return dir, create(dir, template, &a.pair)
}

// create makes a key and its certificate, which signs itself if signer is nil.
func create(dir string, template *x509.Certificate, signer *tls.Certificate) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if signer == nil {
		signer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore = time.Now().Add(-backdating)
	certificate, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, key.Public(), signer.PrivateKey)
	if err != nil {
		return err
	}
	private, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	blocks := map[string]*pem.Block{
		CertificateFile: {Type: "CERTIFICATE", Bytes: certificate},
		KeyFile:         {Type: "PRIVATE KEY", Bytes: private},
	}
	if !template.IsCA {
		blocks[AuthorityFile] = &pem.Block{Type: "CERTIFICATE", Bytes: signer.Leaf.Raw}
	}
	err = os.MkdirAll(dir, 0o700)
	for name, block := range blocks {
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, name), pem.EncodeToMemory(block), 0o600))
	}
	return err
}
