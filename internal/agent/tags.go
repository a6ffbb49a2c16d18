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

// Every host of a run can write to every other host's second spool. An agent that shipped whatever it found
// there would let one host pose as several. So the name of a record there includes HMAC tags of its contents,
// as in NAME.TAG.ev, and an agent with a credential ships it only if one of the tags was made with a key of
// its own host.

// keyFile, in a host's own spool, holds a key for workers that cannot read the host's credential.
const keyFile = "agent.key"

// tagOf returns the tag of a spool file's contents.
func tagOf(key, contents []byte) string {
	mac := hmac.New(sha256.New, key)
	mac.Write(contents)
	return hex.EncodeToString(mac.Sum(nil)[:16])
}

// hostKeys returns the keys that this host's workers may tag records with, and creates keyFile if need be.
// Without a credential it returns none, since anyone can then send records for any host anyway.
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

// checkTag fails if a record is in a second spool and has no valid tag.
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

// takeBack returns this host's records to a second spool's outbox. An agent with another credential sets them aside.
func (s *spool) takeBack() {
	if !s.shared || len(s.keys) == 0 {
		return
	}
	names, _ := listRecords(s.aside)
	for _, name := range names {
		path := filepath.Join(s.aside, name)
		if contents, err := readRecordFile(path); err == nil && s.checkTag(name, contents) == nil {
			if err := os.Rename(path, s.path(name)); err != nil {
				s.log.Warn("cannot take a record back", "error", err)
			}
		}
	}
	s.countSetAside()
}
