package credential

import (
	"crypto/sha256"
	"crypto/x509"
)

// Secret returns bytes that only this credential's holder can work out, or nil without a credential.
func (c *Credential) Secret() []byte {
	if c == nil {
		return nil
	}
	key, err := x509.MarshalPKCS8PrivateKey(c.pair.PrivateKey)
	if err != nil {
		panic(err) // Load has parsed it as a kind that this takes.
	}
	sum := sha256.Sum256(append([]byte("replayaudit secret\n"), key...))
	return sum[:]
}
