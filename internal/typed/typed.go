// Package typed reads what people type in flags and variables. Each function gives what clean input would
// give, or an error that names the cause.
package typed

import (
	"fmt"
	"net"
	"os"
	"regexp"
	"slices"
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

// variable matches a path up to the end of the first part that has a shell's variable. paths.py has the same rule.
var variable = regexp.MustCompile(`^.*?\$[A-Za-z_{(][^/]*`)

// NoStrays returns an error if value has what a file or a list left there, and no shell took out: a variable, or at
// its ends quotes, a ~, a byte order mark, spaces or a line's end. As a name or a path it would mean another.
func NoStrays(value string) error {
	if part := variable.FindString(value); part != "" {
		if _, err := os.Lstat(part); err != nil {
			return fmt.Errorf("%q has a variable that no shell has expanded; write its value", value)
		}
	}
	stray := strings.TrimFunc(value, isUnseen) != value || strings.IndexAny(value, `~'"`) == 0
	if _, err := os.Lstat(value); stray && err != nil {
		return fmt.Errorf("%q: give it without quotes, ~ or spaces around it", value)
	}
	return nil
}

// Names is a flag that takes a list of names, with commas or line ends between them. It may be repeated.
type Names []string

const longestHostName = 253

var validName = regexp.MustCompile(`^[\pL\pN._-]+$`)

// Set implements pflag.Value.
func (n *Names) Set(list string) error {
	for _, item := range strings.FieldsFunc(list, func(r rune) bool { return strings.ContainsRune(",\r\n", r) }) {
		switch name := strings.Trim(strings.TrimFunc(item, isUnseen), `"`); {
		case name == "":
		case !validName.MatchString(name):
			return fmt.Errorf("%q is not a name; list each in full, as A,B,C, with only letters, digits, '.', '_' and '-'", name)
		case slices.Contains(*n, name):
			return fmt.Errorf("%s is listed twice; list each once", name)
		default:
			*n = append(*n, name)
		}
	}
	return nil
}

// String implements pflag.Value.
func (n *Names) String() string { return strings.Join(*n, ",") }

// Type implements pflag.Value.
func (*Names) Type() string { return "names" }

// heading is what sinfo, kubectl, bhosts and the like print above their hosts.
var heading = regexp.MustCompile(`^(?:(?:HOST|NODE)_?(?:NAME|LIST|ADDR)?S?|NAMES?|(?i:(?:host|node)_?(?:names?|list)))$`)

// HostList reads the hosts that a command has printed, or a file has: with line ends, spaces or commas between them,
// and comments after '#'. A host that is listed again, as for each of its partitions, counts once.
func HostList(text string) (hosts []string, err error) {
	seen := map[string]bool{}
	for line := range strings.Lines(text) {
		line, _, _ = strings.Cut(line, "#")
		for _, name := range Items(line) {
			if strings.Contains(name, "[") {
				return nil, fmt.Errorf("%.100q has a range; list each host in full, as 'scontrol show hostnames' does", strings.TrimSpace(line))
			} else if !validName.MatchString(name) || strings.HasPrefix(name, "-") || len(name) > longestHostName || heading.MatchString(name) {
				return nil, fmt.Errorf("%.100q is not a host's name; print only names, with no heading or other columns", name)
			} else if !seen[name] {
				hosts, seen[name] = append(hosts, name), true
			}
		}
	}
	return hosts, nil
}

// Address returns a node's address as HOST:PORT. It may have spaces around it, and "http://" in front.
func Address(text string) (string, error) {
	address := strings.TrimSuffix(strings.TrimPrefix(strings.TrimSpace(text), "http://"), "/")
	host, port, _ := net.SplitHostPort(address)
	if _, err := strconv.ParseUint(port, 10, 16); err != nil || strings.ContainsFunc(host, isUnseen) || strings.ContainsAny(host, "/{}$*?=") {
		return "", fmt.Errorf("%q is not HOST:PORT", text)
	}
	return address, nil
}

// Items splits a list whose items have no spaces, at commas, semicolons, spaces and line ends. It drops their quotes.
func Items(list string) []string {
	return strings.FieldsFunc(list, func(r rune) bool { return isUnseen(r) || strings.ContainsRune(`,;"'`, r) })
}

// Addresses returns a list of at least one node's address, each as Address does.
func Addresses(list string) (addresses []string, err error) {
	for _, item := range Items(list) {
		address, err := Address(item)
		if err != nil {
			return nil, err
		}
		addresses = append(addresses, address)
	}
	if len(addresses) == 0 {
		return nil, fmt.Errorf("%q is not HOST:PORT", list)
	}
	return addresses, nil
}

// AlikeHosts reports whether two names may be one host's: they differ only in capitals, or one adds a domain.
func AlikeHosts(a, b string) bool {
	a, b = strings.ToLower(strings.TrimSuffix(a, "."))+".", strings.ToLower(strings.TrimSuffix(b, "."))+"."
	return strings.HasPrefix(a, b) || strings.HasPrefix(b, a)
}

// isUnseen reports whether r leaves no mark on a screen, as a space, a line end or a byte order mark.
func isUnseen(r rune) bool { return r == ' ' || !unicode.IsPrint(r) }
