//go:build tools

package console_test

import (
	"bytes"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"fernhill.example/quarry/test/testcluster"
)

func TestNamesAreOnlyEverText(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	cluster.Admin(0).Do(t, "PUT", "/v1/buckets/hostile", nil).Want(t, 200)
	names := []string{
		`<img src=x onerror=alert(1)>`, `"><script>alert(1)</script>`, "javascript:alert(1)", "__proto__",
		".", "..", "../default/a", "../../status", "a//b/", "a?repack#b", "a&bucket=default+b", "%2e%2e%2f", `\`,
		"gpj.\u202eexe", "two\nlines", strings.Repeat("W", 1024),
	}
	slices.Sort(names)
	for i, name := range names {
		cluster.Gateway(0).Do(t, "PUT", "/v1/files/"+url.PathEscape("hostile/"+name), make([]byte, 100+i)).Want(t, 200)
	}
	p := signedIn(t, cluster)
	p.click("#files-tab")
	p.awaitText("#bucket", "hostile")
	p.write("#bucket", "hostile")
	spelt := strings.NewReplacer("\u202e", `\u{202e}`, "\n", `\u{a}`)
	for i, name := range names {
		p.choose("#folders a", "")
		for end, character := range name {
			if character == '/' {
				p.choose("#keys a.folder", name[:end+1])
			}
		}
		p.choose("#keys a:not(.folder)", spelt.Replace(name))
		p.awaitText("#file-name", "^hostile/"+regexp.QuoteMeta(spelt.Replace(name))+"$")
		p.awaitText("#file-facts", fmt.Sprintf(`\b%d B`, 100+i)) // Its own layout, not another name's.
		p.awaitCount("main img, main script", 0)
		p.await("document.documentElement.scrollWidth <= innerWidth", "true")
	}
	p.awaitText("#usage", fmt.Sprintf("in %d files", len(names)))
	p.photograph("names")
}

func TestLongListingsHavePages(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	appendInBatches(t, cluster, 230, func(i int) string { return fmt.Sprintf("many/%03d", i) })
	p := signedIn(t, cluster)
	p.click("#files-tab")
	p.write("#prefix", "many/")
	p.awaitText("#keys", `(?s)^000.*199\s+\d+ B$`)
	p.click("#next-page")
	p.awaitText("#keys", `(?s)^200.*229\s+\d+ B$`)
}

func appendInBatches(t *testing.T, cluster *testcluster.Cluster, count int, key func(int) string) {
	const batchAppends = 1000
	for first := 0; first < count; first += batchAppends {
		var batch bytes.Buffer
		for i := first; i < min(first+batchAppends, count); i++ {
			line := fmt.Sprintf("record %06d of a log\n", i)
			fmt.Fprintf(&batch, "default/%s %d\nIdempotency-Key: %d\n\n%s", key(i), len(line), i, line)
		}
		testcluster.Eventually(t, testcluster.Timeout, func() error {
			answer := cluster.Gateway(0).Do(t, "POST", "/v1/appends", batch.Bytes())
			if answer.Status != 200 || bytes.Contains(answer.Body, []byte(`"code"`)) {
				return fmt.Errorf("%v", answer)
			}
			return nil
		})
	}
}

// awaitStrip waits until the strip's pixels have just these colours of the page's.
func (p page) awaitStrip(colours string) {
	p.t.Helper()
	p.await(`((strip) => {
		const pixels = new Uint8Array(strip.getContext('2d').getImageData(0, 0, strip.width, 1).data).toHex().match(/.{8}/g);
		const style = getComputedStyle(strip);
		return ['amber', 'teal', 'blue', 'violet'].filter((name) => pixels.includes(style.getPropertyValue('--' + name).slice(1) + 'ff'));
	})(document.getElementById('strip'))`, "^"+colours+"$")
}

func TestARepackOfALongLayoutCanBeWatched(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	cluster.PauseRepack(t)
	appendInBatches(t, cluster, 100_000, func(int) string { return "long.log" })
	p := signedIn(t, cluster)
	p.click("#files-tab")
	p.click(`#keys a[title="long.log"]`)
	p.awaitText("#kinds", `^100,000\s*as written`)
	p.awaitStrip("amber")
	p.photograph("scattered")

	p.click("#strip")
	p.awaitText("#piece", `^23 B at 1,1\d\d,\d+, as written.* on store-`)
	p.do(chromedp.Evaluate[chromedp.Void](`strip.dispatchEvent(new WheelEvent('wheel', { deltaY: -2400, clientX: 900 }))`))
	p.awaitText("#ruler", `^1,\d+,\d+ B`)
	p.photograph("zoomed")
	p.do(chromedp.DoubleClick(chromedp.CSS("#strip")))
	p.awaitText("#ruler", `^0 B`)

	p.click("#repack")
	p.awaitText("#file-note", "Repacked")
	file := cluster.File(t, "long.log")
	p.awaitText("#file-facts", fmt.Sprintf(`Pieces\s+%d\s`, len(file.Layout().Extents)))
	p.awaitStrip("blue")
	p.awaitText("#earlier", "100,000 pieces")
	file.Append([]byte("One short piece among megabytes must show."))
	p.awaitStrip("amber,blue")
	p.photograph("repacked")

	file.Delete()
	p.awaitText("#file-note", "no such file")
}

func TestEachWayOfStoringHasItsColour(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Stores: 6})
	cluster.PauseRepack(t)
	file := cluster.File(t, "media")
	file.AppendPieces(16, 256<<10)
	p := signedIn(t, cluster)
	p.click("#files-tab")
	p.click(`#keys a[title="media"]`)
	p.awaitStrip("amber")
	file.Post("?repack")
	p.awaitStrip("teal")

	file.Post("?tier=cold")
	file.Post("?repack")
	p.awaitStrip("violet")
	p.click("#strip")
	p.awaitText("#piece", `erasure-coded, 4\+2`)
	p.photograph("kinds")
}
