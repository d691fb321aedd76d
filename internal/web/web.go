// Package web holds the read-only page that each node serves.
//
// The page's files contain no claim content and need no token. Its script asks
// the reader for one, and gets everything that it shows from the HTTP API.
//
// The folder page is plain JavaScript with JSDoc types, embedded as it is. It lays out drawings
// with dagre (MIT), copied into page/dagre with its licence. To check a change:
//
//	(cd internal/web && npm ci && npm run check)
//	go test ./internal/web -screenshots /tmp
//
// The tests skip without Chromium or Chrome, unless ECHOMEM_REQUIRE_BROWSER=1. The screenshot
// claim.png is the manual's docs/page.png.
package web

import (
	"embed"
	"net/http"
)

//go:embed index.html page
var files embed.FS

// policy lets the page load its own files and call its own node, and nothing
// else. Trusted Types make the browser refuse any string used as markup.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; " +
	"require-trusted-types-for 'script'; trusted-types 'none'"

// Handler serves the page at / and its files under /page/.
func Handler() http.Handler {
	server := http.FileServerFS(files)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		h := w.Header()
		h.Set("Content-Security-Policy", policy)
		h.Set("X-Content-Type-Options", "nosniff")
		h.Set("Referrer-Policy", "no-referrer")
		h.Set("Cache-Control", "no-cache")
		server.ServeHTTP(w, r)
	})
}
