// Package dashboard is the web page that every node serves. It is plain files with no build step, and gets
// all its data from the public API.
//
// In assets, main.js polls the API and picks the view. sections.js and timeline.js draw one run, fleet.js
// draws the machines of all runs, and dom.js has the helpers that they share.
package dashboard

import (
	"embed"
	"net/http"
)

//go:embed index.html assets
var files embed.FS

// Register adds the page to mux at /, and its files under /assets/.
func Register(mux *http.ServeMux) {
	server := http.FileServerFS(files)
	handler := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// The page shows names that hosts chose, in a browser that may hold an operator's credential. So
		// forbid inline scripts, other origins and framing.
		w.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'")
		w.Header().Set("Cache-Control", "no-cache")
		server.ServeHTTP(w, r)
	})
	mux.Handle("GET /{$}", handler)
	mux.Handle("GET /assets/", handler)
}
