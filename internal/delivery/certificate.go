// Package delivery writes a model's folder with its certificate, and checks one against the other.
// The library's torch/delivery makes the model's own files.
package delivery

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/replayaudit/replayaudit/internal/exports"
	"github.com/replayaudit/replayaudit/internal/storage"
)

const (
	// CertificateName and SumsName are the files that a delivery has besides the model's. The latter is for sha256sum.
	CertificateName, SumsName = "replayaudit-certificate.json", "SHA256SUMS"

	version             = 1
	maxCertificateBytes = 16 << 20
)

// Certificate ties a model's files to the grade of the checkpoint that they were made of. It holds nothing secret.
type Certificate struct {
	Version int    `json:"version"`
	Grade   string `json:"grade"`
	// Meaning says what that grade could have missed.
	Meaning string `json:"meaning"`
	Run     string `json:"run"`
	Attempt uint32 `json:"attempt"`
	Step    uint32 `json:"step"`
	// State is the fingerprint that the ledger has for that checkpoint.
	State     string          `json:"state"`
	Screening json.RawMessage `json:"screening,omitempty"`
	Graded    time.Time       `json:"graded"`
	Delivered time.Time       `json:"delivered"`
	Release   string          `json:"replayaudit"`
	Format    string          `json:"format"`
	// Files has each file's SHA-256. The grade says nothing of those in Ungraded, such as settings.
	Files    map[string]string `json:"files"`
	Ungraded []string          `json:"ungraded"`
}

// sums is the text of SumsName, given the certificate's own digest.
func (c *Certificate) sums(digest string) []byte {
	text := fmt.Appendf(nil, "%s  %s\n", digest, CertificateName)
	for _, name := range slices.Sorted(maps.Keys(c.Files)) {
		text = fmt.Appendf(text, "%s  %s\n", c.Files[name], name)
	}
	return text
}

// Check returns a folder's certificate and its SHA-256, if the folder has just the files that it lists. Hidden ones do not
// count, as git and model hubs add theirs.
func Check(folder string) (c *Certificate, digest string, err error) {
	data, err := readSmall(filepath.Join(folder, CertificateName))
	if err != nil {
		return nil, "", fmt.Errorf("there is no certificate: %w", err)
	}
	sum := sha256.Sum256(data)
	c, digest = &Certificate{}, hex.EncodeToString(sum[:])
	switch err := json.Unmarshal(data, c); {
	case c.Version > version:
		return nil, "", errors.New("a later release wrote the certificate; upgrade replayaudit")
	case err != nil || c.Version < 1 || len(c.Files) == 0:
		return nil, "", errors.New("the certificate is damaged")
	}
	if sums, _ := readSmall(filepath.Join(folder, SumsName)); !bytes.Equal(sums, c.sums(digest)) {
		return nil, "", fmt.Errorf("%s is missing, or it or the certificate has changed", SumsName)
	}
	var problems []error
	for _, name := range slices.Sorted(maps.Keys(c.Files)) {
		if !isPlainName(name) {
			return nil, "", fmt.Errorf("the certificate lists %q, which is no name of a file in its folder", name)
		} else if found, err := digestOf(filepath.Join(folder, name)); err != nil {
			problems = append(problems, err)
		} else if found != c.Files[name] {
			problems = append(problems, fmt.Errorf("%s is not the file that was delivered", name))
		}
	}
	if err = errors.Join(append(problems, c.strangers(folder, "")...)...); err != nil {
		return nil, "", err
	}
	return c, digest, nil
}

// strangers returns a problem for each file that the certificate does not list, in a folder within a delivery.
func (c *Certificate) strangers(delivery, within string) []error {
	entries, err := storage.List(filepath.Join(delivery, within))
	problems := []error{err}
	for _, entry := range entries {
		switch name := path.Join(within, entry.Name()); {
		case strings.HasPrefix(name, "."):
		case name == exports.MarkName:
			problems = append(problems, fmt.Errorf("its run has put it in doubt since; see %s", name))
		case entry.IsDir():
			problems = append(problems, c.strangers(delivery, name)...)
		case c.Files[name] == "" && name != CertificateName && name != SumsName:
			problems = append(problems, fmt.Errorf("%q is not in the certificate", name))
		}
	}
	return problems
}

// isPlainName leaves out the names that sha256sum would have to escape.
func isPlainName(name string) bool {
	return filepath.IsLocal(name) && !strings.ContainsAny(name, "\\\r\n")
}

func readSmall(path string) ([]byte, error) { return storage.ReadRange(path, 0, maxCertificateBytes) }

func digestOf(path string) (string, error) {
	file, _, err := storage.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, file)
	return hex.EncodeToString(hash.Sum(nil)), err
}
