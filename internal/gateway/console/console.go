// Package console serves the web console: a few static files that hold no data. The
// page asks for a token, and is from then on a client of the HTTP API like
// any other, so it can show nothing that the token would not be given there.
package console

import (
	"embed"
	"io/fs"
	"net/http"
)

// Path is where a gateway serves the console.
const Path = "/console/"

// policy lets the page run only its own files, talk only to its own gateway, and
// turn no string into markup. File names come from anyone who may write.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; media-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

//go:embed site
var embedded embed.FS

// Register adds the console to a gateway's pages, and sends visitors of / there.
func Register(mux *http.ServeMux) {
	site, err := fs.Sub(embedded, "site")
	if err != nil {
		panic(err) // The name is a valid one.
	}
	files := http.StripPrefix(Path, http.FileServerFS(site))
	mux.Handle("GET /{$}", http.RedirectHandler(Path, http.StatusFound))
	mux.HandleFunc("GET "+Path, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", policy)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-cache")
		files.ServeHTTP(w, r)
	})
}
