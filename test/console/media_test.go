//go:build tools

package console_test

import (
	"net/http/httptest"
	"net/http/httputil"
	"os/exec"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
)

const onePagePDF = `%PDF-1.1
1 0 obj<</Type/Catalog/Pages 2 0 R>>endobj
2 0 obj<</Type/Pages/Kids[3 0 R]/Count 1>>endobj
3 0 obj<</Type/Page/Parent 2 0 R/MediaBox[0 0 200 200]>>endobj
trailer<</Root 1 0 R>>`

// viewer returns a function that stores a file and opens it in a tab.
// The proxy adds a token, which a browser does not send when it follows a link.
func viewer(t *testing.T) func(contentType string, content []byte) page {
	file := shared.Get(t).File(t, t.Name())
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.Out.URL.Scheme, r.Out.URL.Host, _ = strings.Cut(file.Gateway.URL, "://")
		r.Out.Header.Set("Authorization", "Bearer "+file.Gateway.Token)
	}})
	t.Cleanup(proxy.Close)
	tab, opened := newTab(t), 0
	return func(contentType string, content []byte) page {
		opened++
		file.Beside(opened).Put(content, "Content-Type: "+contentType)
		tab.do(chromedp.Navigate(proxy.URL + file.Beside(opened).Path()))
		return tab
	}
}

func TestStoredMediaOpensInATab(t *testing.T) {
	t.Parallel()
	open := viewer(t)
	for contentType, recipe := range map[string]string{
		"video/webm; codecs=vp9": "testsrc=d=1 -pix_fmt yuv420p -f webm", "audio/mpeg": "sine=d=1 -f mp3",
		"application/ogg": "sine=d=1 -f ogg", "image/png": "testsrc -frames 1 -c png -f image2pipe",
	} {
		content, err := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields("-f lavfi -i "+recipe+" -")...).Output()
		if err != nil {
			t.Fatal(recipe, err)
		}
		open(contentType, content).await("((e) => e.readyState > 1 || e.naturalWidth > 0)(document.querySelector('video,audio,img'))", "true")
	}
	document := open("application/pdf", []byte(onePagePDF))
	document.await("document.contentType + ' at ' + origin", "application/pdf at http")
}

func TestStoredPageRunsNoScript(t *testing.T) {
	t.Parallel()
	const script = `<title>inert</title><script>document.title = "ran"</script>`
	const drawing = `<svg xmlns="http://www.w3.org/2000/svg">` + script + "</svg>"
	open := viewer(t)
	for contentType, content := range map[string]string{"text/html": script, "video/mp4, text/html": script, "video/mp4; a=b, text/html": script, "image/svg+xml": drawing} {
		open(contentType, []byte(content)).await("document.title + ' at ' + origin", "^inert at null$")
	}
}
