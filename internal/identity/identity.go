// Package identity tells apart runs that share a name, and a run's members from other hosts.
//
// A run's full name is NAME@ID. The ID is a hash of the name, the run's folder, and a token derived from a
// secret in that folder. A host proves that it is a member by giving the folder and the token. So nothing has
// to be registered, and it does not matter who calls the service first. Runs from before there were IDs have
// a bare name, and no members.
//
// identity.go handles names and memberships. folder.go reads runs' folders, to resolve a bare name.
package identity

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/replayaudit/replayaudit/internal/pb"
)

const (
	idBytes        = 12
	maxFolderBytes = 4096
)

var runPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,127}(@[0-9a-f]{24})?$`)

// CheckRun returns an error unless run is NAME or NAME@ID. Those are safe as the name of a file or a stream.
func CheckRun(run string) error {
	if !runPattern.MatchString(run) {
		return fmt.Errorf("%.160q is not a run's name: use up to 128 letters, digits, '.', '_' and '-', starting with a letter or digit", run)
	}
	return nil
}

// Name returns a run's name without its ID.
func Name(run string) string {
	name, _, _ := strings.Cut(run, "@")
	return name
}

// HasID reports whether a run's name includes an ID.
func HasID(run string) bool { return strings.Contains(run, "@") }

// Exact returns the name that refers to this run and no other in a query. For a run without an ID that is
// NAME@.
func Exact(run string) string {
	if HasID(run) {
		return run
	}
	return run + "@"
}

// Run returns the full name, NAME@ID, that a bare name and a membership give. It must match the library's
// folder.py.
func Run(name string, m *pb.Membership) string {
	sum := sha256.Sum256([]byte(name + "\x00" + m.GetFolder() + "\x00" + string(m.GetToken())))
	return name + "@" + hex.EncodeToString(sum[:idBytes])
}

// CheckMember returns nil if m proves membership of the run with the given full name.
func CheckMember(run string, m *pb.Membership) error {
	if folder := m.GetFolder(); !filepath.IsAbs(folder) || len(folder) > maxFolderBytes || strings.Contains(folder, "\x00") {
		return errors.New("it gave no proof of membership")
	}
	if Run(Name(run), m) != run {
		return errors.New("its proof of membership is for another run")
	}
	return nil
}
