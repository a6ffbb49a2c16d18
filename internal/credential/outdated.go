package credential

import (
	"crypto/x509"
	"errors"
	"maps"
	"slices"
	"time"
)

// A node's list of revocations comes from the ledger, and the ledger from the other nodes. So a list that is out of date
// must not refuse their keys, or the node could never replace it. A holder with no good key is refused regardless.

// Key describes one credential. It is no secret.
type Key struct {
	Holder      string    `json:"holder"`
	Fingerprint string    `json:"fingerprint"`
	Issued      time.Time `json:"issued"`
}

func keyOf(certificate *x509.Certificate) Key {
	return Key{identityOf(certificate).String(), fingerprint(certificate), certificate.NotBefore.Add(backdating)}
}

// Key describes c. It is zero without a credential.
func (c *Credential) Key() Key {
	if c == nil {
		return Key{}
	}
	return keyOf(c.pair.Leaf)
}

// Certificate is the public part of c, for KeyIn.
func (c *Credential) Certificate() []byte { return c.pair.Leaf.Raw }

// KeyIn describes a certificate, which must be of the authority that c trusts.
func (c *Credential) KeyIn(certificate []byte) (Key, error) {
	if c == nil {
		return Key{}, errors.New("there is no TLS")
	}
	parsed, err := x509.ParseCertificate(certificate)
	if err != nil {
		return Key{}, err
	}
	return keyOf(parsed), c.verify(parsed)
}

// leeway holds the reasons to think that a list is out of date. SetRevoked ends them.
type leeway struct {
	others   []map[string]string // the other nodes' lists
	majority int
	// An operator's override holds until then, and names these keys.
	overrideUntil time.Time
	named         []Key
}

// mayNotKnow reports whether a key that the list refuses may have become its holder's good one since.
func (r *revocations) mayNotKnow(certificate *x509.Certificate) bool {
	key, isNode := keyOf(certificate), identityOf(certificate).Role == Node
	isLater := key.Issued.After(r.changedAt)
	if isLater && r.onlyFromFile && r.unconfirmed.Load() {
		return true
	}
	if isNode && time.Now().Before(r.overrideUntil) && (isLater || slices.ContainsFunc(r.named, func(k Key) bool { return k.Fingerprint == key.Fingerprint })) {
		return true
	}
	takers := 0
	for _, list := range r.others {
		if kept, revoked := list[key.Holder]; !revoked || kept == key.Fingerprint {
			takers++
		}
	}
	return isNode && takers > 0 && takers >= r.majority
}

// List is what one node knows of the revocations.
type List struct {
	// Kept is as in SetRevoked. Do not modify it.
	Kept map[string]string
	// Known is false for a node that has neither a copy, nor read the ledger.
	Known bool
	// OnlyFromFile says that the node has not had this list from the ledger since it started.
	OnlyFromFile bool
}

// Revoked returns this node's list.
func (c *Credential) Revoked() List {
	if c == nil {
		return List{}
	}
	r := &c.revoked
	r.mu.RLock()
	defer r.mu.RUnlock()
	return List{r.kept, r.onlyFromFile || !r.unconfirmed.Load(), r.onlyFromFile}
}

// HeedOthers lets in the node keys that a majority of the cluster takes, by the other nodes' lists. That lasts for as long as
// own, which was read before those, is this node's list.
func (c *Credential) HeedOthers(own List, others []map[string]string, majority int) {
	r := &c.revoked
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(others) >= majority && own.OnlyFromFile == r.onlyFromFile && maps.Equal(own.Kept, r.kept) {
		r.others, r.majority = others, majority
	}
}

// HeedOverride lets in the node keys that an operator has named, and those that are newer than the list, until a given time.
func (c *Credential) HeedOverride(named []Key, until time.Time) {
	if c != nil {
		c.revoked.mu.Lock()
		defer c.revoked.mu.Unlock()
		c.revoked.named, c.revoked.overrideUntil = named, until
	}
}
