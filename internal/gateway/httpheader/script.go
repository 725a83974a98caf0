package httpheader

import (
	"mime"
	"net/http"
	"slices"
	"strings"
)

// ForbidScript keeps a browser from running a stored page or image on the gateway's
// origin, where the console holds the admin token. The Content-Type must have been set.
func ForbidScript(header http.Header) {
	policy := "sandbox"
	if needsViewer(header.Get("Content-Type")) {
		// A sandbox gives the tab an origin of its own, from which the browser's player may not fetch the file.
		policy = "script-src 'none'; form-action 'none'"
	}
	header.Set("Content-Security-Policy", policy)
	header.Set("X-Content-Type-Options", "nosniff")
}

// viewedTypes are shown in a player or viewer too, like video and audio.
var viewedTypes = []string{"application/pdf", "application/ogg", "application/mp4", "application/vnd.apple.mpegurl", "application/x-mpegurl"}

func needsViewer(contentType string) bool {
	name, _, _ := mime.ParseMediaType(contentType) // A malformed parameter still leaves the name.
	if strings.HasSuffix(name, "+xml") || strings.Count(contentType, "/") > 1 {
		return false // A browser shows any XML as a page, and goes by the last of several types.
	}
	return strings.HasPrefix(name, "video/") || strings.HasPrefix(name, "audio/") || slices.Contains(viewedTypes, name)
}
