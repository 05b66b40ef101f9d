// Package statuspage serves the live status page. The page is static and needs no credentials:
// its script asks for a token and polls /v1/status.
package statuspage

import (
	"embed"
	"net/http"
)

//go:embed index.html status.css *.js
var files embed.FS

// contentSecurityPolicy allows only the page's own files and requests to its own origin.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; " +
	"img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

// Handler serves the page at "/", and its style sheet and scripts. Other paths get 404.
func Handler() http.Handler {
	mux := http.NewServeMux()
	fileServer := http.FileServerFS(files)
	mux.HandleFunc("GET /", func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		response.Header().Set("X-Content-Type-Options", "nosniff")
		response.Header().Set("Cache-Control", "no-cache")
		fileServer.ServeHTTP(response, request)
	})
	return mux
}
