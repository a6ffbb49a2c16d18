package credential

import (
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"
)

// A token lets a browser read without a client certificate. It is CERTIFICATE.EXPIRY.SIGNATURE: a
// reader's certificate, and that reader's signature on a time. So nodes keep no list of tokens, and
// revoking the reader ends all of its tokens.

var (
	tokenEncoding = base64.RawURLEncoding
	errBadToken   = errors.New("that is not a reader's token of this cluster; make one with 'replayaudit token'")
)

// Token returns a bearer token that is valid until the given time. Only a reader's credential can make one.
func (c *Credential) Token(until time.Time) (string, error) {
	if c == nil || c.Role != Reader {
		return "", errors.New("a token is made from a reader's credential; give one with --credential")
	}
	key, ok := c.pair.PrivateKey.(*ecdsa.PrivateKey)
	if !ok {
		return "", errors.New("a token takes an ECDSA key, as 'replayaudit credentials' makes")
	}
	claim := fmt.Sprintf("%s.%d", tokenEncoding.EncodeToString(c.pair.Leaf.Raw), until.Unix())
	signature, err := ecdsa.SignASN1(rand.Reader, key, tokenDigest(claim))
	return claim + "." + tokenEncoding.EncodeToString(signature), err
}

// tokenDigest is what a token signs. It has a prefix, so that nothing else that the key signs can pass for a
// token.
func tokenDigest(claim string) []byte {
	sum := sha256.Sum256([]byte("replayaudit token\x00" + claim))
	return sum[:]
}

// holderOfToken returns the certificate of the reader who made a token.
func (c *Credential) holderOfToken(token string) (*x509.Certificate, error) {
	parts := strings.Split(token, ".")
	if len(parts) != 3 {
		return nil, errBadToken
	}
	raw, _ := tokenEncoding.DecodeString(parts[0])
	certificate, err := x509.ParseCertificate(raw)
	if err != nil || identityOf(certificate).Role != Reader || c.verify(certificate) != nil {
		return nil, errBadToken
	}
	signature, _ := tokenEncoding.DecodeString(parts[2])
	key, ok := certificate.PublicKey.(*ecdsa.PublicKey)
	if !ok || !ecdsa.VerifyASN1(key, tokenDigest(parts[0]+"."+parts[1]), signature) {
		return nil, errBadToken
	}
	if until, _ := strconv.ParseInt(parts[1], 10, 64); time.Now().Unix() >= until {
		return nil, errors.New("the token has expired; make another with 'replayaudit token'")
	}
	return certificate, nil
}
