// Package dashboard is the page that every node serves. It is plain files with no build step, and
// knows only what the public API tells it.
package dashboard

import (
	"embed"
	"net/http"
)

//go:embed index.html assets
var files embed.FS

// Register serves the page at / and its parts under /assets/.
func Register(mux *http.ServeMux) {
	server := http.FileServerFS(files)
	handler := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// The page shows names that hosts chose, to a browser that may hold an operator's credential.
		w.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'")
		w.Header().Set("Cache-Control", "no-cache")
		server.ServeHTTP(w, r)
	})
	mux.Handle("GET /{$}", handler)
	mux.Handle("GET /assets/", handler)
}
