//go:build tools

package console_test

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/chromedp/chromedp"

	"fernhill.example/quarry/test/testcluster"
)

var screenshots = flag.String("screenshots", "", "a `folder` for pictures of what the tests see")

// page is the console in a headless Chromium. A script's error, or anything that the
// page's policy had to stop, fails the test.
type page struct {
	t   *testing.T
	ctx context.Context
}

func startBrowser() (context.Context, context.CancelFunc) {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath("chromium"), chromedp.WSURLReadTimeout(testcluster.Timeout))
	return chromedp.NewExecAllocator(context.Background(), options...)
}

// newTab is a page whose errors fail nothing.
func newTab(t *testing.T) page {
	browser, closeBrowser := startBrowser()
	tab, closeTab := chromedp.NewContext(browser)
	t.Cleanup(func() { closeTab(); closeBrowser() })
	page{t, tab}.await("'started'", "started")
	return page{t, tab}
}

func visit(t *testing.T, cluster *testcluster.Cluster) page {
	browser, closeBrowser := startBrowser()
	ctx, closeTab := chromedp.NewContext(browser)
	messages, ended := chromedp.Console(ctx), make(chan struct{})
	go func() {
		defer close(ended)
		for message, err := range messages {
			if err == nil && message.Source != "network" && (message.IsException() || message.Type == "error") {
				t.Errorf("the page reports: %v", message)
			}
		}
	}()
	t.Cleanup(func() { closeTab(); closeBrowser(); <-ended })
	p := page{t, ctx}
	p.do(chromedp.EmulateViewport(1360, 900), chromedp.Navigate(cluster.Gateways[0]))
	return p
}

func signedIn(t *testing.T, cluster *testcluster.Cluster) page {
	p := visit(t, cluster)
	p.signIn(cluster.AdminToken)
	p.awaitText("#totals", "Nodes up")
	return p
}

func (p page) do(steps ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(p.ctx, testcluster.Timeout)
	defer cancel()
	if err := chromedp.Do(ctx, steps...); err != nil {
		p.t.Fatal(err)
	}
}

func (p page) signIn(token string) { p.write("#token", token+"\r") }

func (p page) write(selector, text string) {
	p.t.Helper()
	p.do(chromedp.WaitVisible(chromedp.CSS(selector)), chromedp.SendKeys(chromedp.CSS(selector), text))
}

func (p page) click(selector string) {
	p.t.Helper()
	p.do(chromedp.WaitVisible(chromedp.CSS(selector)), chromedp.Click(chromedp.CSS(selector)))
}

// choose clicks the link with a title in one step, as a listing may be drawn again at any moment.
func (p page) choose(selector, title string) {
	p.t.Helper()
	p.await(fmt.Sprintf("((a) => (a?.click(), !!a))([...document.querySelectorAll(%q)].find((a) => a.title === %q))", selector, title), "true")
}

// await waits until the value of a script, as text, matches a pattern.
func (p page) await(script, pattern string) {
	p.t.Helper()
	wanted := regexp.MustCompile(pattern)
	testcluster.Eventually(p.t, testcluster.Timeout, func() error {
		got, err := chromedp.Run(p.ctx, chromedp.Evaluate[string]("Promise.resolve("+script+").then(String)", chromedp.EvalAwaitPromise))
		if err == nil && !wanted.MatchString(got) {
			err = fmt.Errorf("%s is %.500q, want %s", script, got, pattern)
		}
		return err
	})
}

// awaitText matches what can be seen of an element.
func (p page) awaitText(selector, pattern string) {
	p.t.Helper()
	p.await(fmt.Sprintf("((e) => e.checkVisibility() ? e.innerText : '')(document.querySelector(%q))", selector), pattern)
}

func (p page) awaitCount(selector string, count int) {
	p.t.Helper()
	p.await(fmt.Sprintf("document.querySelectorAll(%q).length", selector), fmt.Sprintf("^%d$", count))
}

func (p page) photograph(name string) {
	if *screenshots == "" {
		return
	}
	picture, err := chromedp.Run(p.ctx, chromedp.FullScreenshot(100))
	if err == nil {
		err = os.WriteFile(filepath.Join(*screenshots, name+".png"), picture, 0o644)
	}
	if err != nil {
		p.t.Error(err)
	}
}
