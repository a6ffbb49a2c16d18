package credential

import (
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"

	"github.com/replayaudit/replayaudit/internal/checksum"
)

// RefuseWebPages keeps the pages in a user's browser away from a port without TLS.
//
// A page of another origin may send a request without seeing the answer, so those that write are refused. A
// page may also point its own name at the node, and is then of the same origin. So the Host header must be an
// IP address, localhost, or the host of one of the addresses in own.
//
// Beyond loopback, which takes --insecure, a node cannot know all the names that lead to it. There it also
// answers to its machine's name, and to our own clients by any name.
func RefuseWebPages(listening net.Addr, own []string, next http.Handler) http.Handler {
	tcp, _ := listening.(*net.TCPAddr)
	local := tcp != nil && tcp.IP.IsLoopback()
	names := []string{"localhost"}
	if machine, err := os.Hostname(); err == nil && !local {
		short, _, _ := strings.Cut(machine, ".")
		names = append(names, hostOf(machine), hostOf(short))
	}
	for _, address := range own {
		names = append(names, hostOf(address))
	}
	sameOrigin := http.NewCrossOriginProtection().Handler(next)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch host := hostOf(r.Host); {
		case r.TLS != nil:
			next.ServeHTTP(w, r)
		case net.ParseIP(host) == nil && !slices.Contains(names, host) && (local || !checksum.FromOwnClient(r)):
			// Not 403: a client whose header was damaged on the way must try again.
			http.Error(w, "without TLS, call this node by its IP address, as localhost, or by a name in its --listen or --cluster", http.StatusMisdirectedRequest)
		default:
			sameOrigin.ServeHTTP(w, r)
		}
	})
}

func hostOf(address string) string { return strings.ToLower((&url.URL{Host: address}).Hostname()) }
