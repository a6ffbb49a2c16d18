package agent

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// Every member of a run can write to every host's second spool. An agent that shipped whatever it found
// there would let one host speak as several. So the name of a record there holds tags, NAME.TAG.ev, and
// an agent with a credential ships it only if one of them was made with a key of its own host.

// keyFile, in a host's own spool, is for workers that have no credential.
const keyFile = "agent.key"

// tagOf returns the tag of a spool file's contents.
func tagOf(key, contents []byte) string {
	mac := hmac.New(sha256.New, key)
	mac.Write(contents)
	return hex.EncodeToString(mac.Sum(nil)[:16])
}

// hostKeys returns nothing without a credential, since anyone can then speak for any host.
func hostKeys(config Config) [][]byte {
	if config.Key == nil {
		return nil
	}
	keys, path := [][]byte{config.Key}, filepath.Join(config.Spool, keyFile)
	if config.Shared {
		return keys
	}
	key, _ := os.ReadFile(path)
	if fresh := []byte(rand.Text()); len(key) != len(fresh) {
		if key = fresh; os.WriteFile(path, key, 0o640) != nil {
			return keys
		}
	}
	return append(keys, key)
}

func (s *spool) checkTag(name string, contents []byte) error {
	if len(s.keys) == 0 || !s.shared && s.path(name) != name {
		return nil
	}
	for tag := range strings.SplitSeq(filepath.Base(name), ".") {
		if slices.ContainsFunc(s.keys, func(key []byte) bool { return hmac.Equal([]byte(tag), []byte(tagOf(key, contents))) }) {
			return nil
		}
	}
	return fmt.Errorf("%w: it is on shared storage, and nothing shows that this host wrote it", errCorrupt)
}
