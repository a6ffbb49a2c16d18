// Package version says which release this is, and which formats it reads and writes.
//
// A format's number goes up only when an older program would misread it. Adding a field that is safe to
// ignore does not count. Data that carries no number has format 1. See docs/operations.md.
package version

import (
	"errors"
	"fmt"
)

// Release is set when the package is built.
var Release = "unknown"

// The worker library has the same numbers in python/replayaudit/record/formats.py.
const (
	// Ledger covers a node's disk and backups.
	Ledger = 1
	// Spool covers the framing of a record's file. It is the digit in the file's first four bytes.
	Spool = 1
	// Evidence covers the meaning of a record.
	Evidence = 1
)

// Rules cover the meaning of the ledger's entries. Each kind of entry keeps the number that it came with.
const (
	// RulesOfTrust: a lifted halt leaves in doubt all that was trained until the lift.
	RulesOfTrust = 2
	// RulesOfLookBacks: there are records of look backs, and a launch may be given as a difference.
	RulesOfLookBacks = 3
	// Rules are the newest that this release knows.
	Rules = RulesOfLookBacks
)

// ErrNewer means that something was written by a later release. It is not damaged, and must be left alone.
var ErrNewer = errors.New("upgrade replayaudit")

// Check returns an ErrNewer if the format found is newer than the newest known one. what names the data, for
// the message.
func Check(what string, found, known uint32) error {
	if found <= known {
		return nil
	}
	return fmt.Errorf("%s has format %d, and release %s reads only up to format %d: %w", what, found, Release, known, ErrNewer)
}
