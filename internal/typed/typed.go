// Package typed reads what people type in flags and variables. Each function gives what clean input would
// give, or an error that names the cause.
package typed

import (
	"fmt"
	"net"
	"regexp"
	"strconv"
	"strings"
	"unicode"
)

// url also matches one that has lost a slash to path cleaning. python/replayaudit/paths.py has the same rule.
var url = regexp.MustCompile(`://|^[A-Za-z][A-Za-z0-9+.:_-]*:/`)

// NotURL returns an error if value is a URL. As a path, s3://bucket/run would be a local folder named "s3:".
func NotURL(value string) error {
	if url.MatchString(value) {
		return fmt.Errorf("%q is a URL, but replayaudit needs a path on a file system; mount that store, or copy the files", value)
	}
	return nil
}

// Address returns a node's address as HOST:PORT. It may have spaces around it, and "http://" in front.
func Address(text string) (string, error) {
	address := strings.TrimSuffix(strings.TrimPrefix(strings.TrimSpace(text), "http://"), "/")
	host, port, _ := net.SplitHostPort(address)
	if _, err := strconv.ParseUint(port, 10, 16); err != nil || strings.ContainsFunc(host, isUnseen) || strings.Contains(host, "/") {
		return "", fmt.Errorf("%q is not HOST:PORT", text)
	}
	return address, nil
}

// isUnseen reports whether r leaves no mark on a screen, as a space, a line end or a byte order mark.
func isUnseen(r rune) bool { return r == ' ' || !unicode.IsPrint(r) }
