package web_test

import (
	"context"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"tallowreach.example/echomem/test/lengthy"
)

var screenshots = flag.String("screenshots", "", "a folder in which to save pictures of the page")

// tab is a headless browser that shows one node's page.
type tab struct {
	t   testing.TB
	ctx context.Context
}

func findBrowser(t testing.TB) string {
	lengthy.Test(t)
	for _, name := range []string{"chromium", "chromium-browser", "google-chrome"} {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	if os.Getenv("ECHOMEM_REQUIRE_BROWSER") != "" {
		t.Fatal("ECHOMEM_REQUIRE_BROWSER is set, and neither Chromium nor Chrome is on PATH")
	}
	t.Skip("neither Chromium nor Chrome is on PATH")
	return ""
}

func openPage(t testing.TB, n *node) *tab { return openURL(t, n.URL) }

// openURL loads the page. The test fails if its script throws or breaks the
// content security policy.
func openURL(t testing.TB, url string) *tab {
	options := append(slices.Clone(chromedp.DefaultExecAllocatorOptions[:]), chromedp.ExecPath(findBrowser(t)),
		chromedp.DisableGPU, chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true))
	ctx, stopBrowser := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, closeTab := chromedp.NewContext(ctx)
	check(t, chromedp.Do(ctx, chromedp.EmulateViewport(1240, 990)))
	messages, done := chromedp.Console(ctx), make(chan struct{})
	go func() {
		defer close(done)
		for m, err := range messages {
			if err == nil && !strings.HasPrefix(m.Text, "Failed to load resource") && (m.Type == "error" || m.Type == chromedp.ConsoleException) {
				t.Errorf("the browser's console says: %s", m.Text)
			}
		}
	}()
	t.Cleanup(func() { closeTab(); stopBrowser(); <-done })
	b := &tab{t, ctx}
	b.do(chromedp.Navigate(url))
	return b
}

func signedIn(t testing.TB, n *node) *tab {
	b := openPage(t, n)
	b.signIn(n.agents[0].Token)
	b.await("#node", "n0042")
	return b
}

// signIn waits for the status, which moves what a test would click, and for the first view, which takes the focus.
func (b *tab) signIn(token string) {
	b.t.Helper()
	b.enter("#sign-in input", token)
	b.await("footer", "Signed in as")
	b.await("main[aria-busy=false]", "")
}

func run[T any](b *tab, action chromedp.Action[T]) (T, error) {
	ctx, cancel := context.WithTimeout(b.ctx, 30*time.Second)
	defer cancel()
	return chromedp.Run(ctx, action)
}

func (b *tab) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	_, err := run(b, chromedp.Steps(steps...))
	check(b.t, err)
}

func (b *tab) click(selector chromedp.CSS) { b.t.Helper(); b.do(chromedp.Click(selector)) }

func (b *tab) enter(selector chromedp.CSS, text string) {
	b.t.Helper()
	b.do(chromedp.SendKeys(selector, text+"\r", chromedp.NodeVisible))
}

func evaluate[T any](b *tab, expression string) T {
	b.t.Helper()
	value, err := run(b, chromedp.Evaluate[T](expression, chromedp.EvalAwaitPromise))
	check(b.t, err)
	return value
}

// visit goes to an address within the page, and waits until its view is shown.
func (b *tab) visit(address string) {
	b.t.Helper()
	// The view may be shown already, as "#/" is for no hash. The event would then clear what a test types next.
	evaluate[bool](b, "new Promise((done) => { const was = location.hash; addEventListener('hashchange', () => done(true), {once: true});"+
		"location.hash = `"+address+"`; if (location.hash === was) done(false) })")
	b.await("main[aria-busy=false][data-address='"+address+"']", "")
}

// texts returns the text of each element that matches, with its white space collapsed.
func (b *tab) texts(selector string) []string {
	b.t.Helper()
	return evaluate[[]string](b, "[...document.querySelectorAll(`"+selector+"`)]"+
		`.map((e) => (e.innerText ?? e.textContent).replace(/\s+/g, " ").trim())`)
}

func (b *tab) awaitTexts(selector string, want any, ok func([]string) bool) {
	b.t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !ok(b.texts(selector)); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			b.t.Fatalf("%s shows %q, want %q; the page says %q", selector, b.texts(selector), want, b.texts("body"))
		}
	}
}

// await waits for an element that matches and contains the text.
func (b *tab) await(selector, text string) {
	b.t.Helper()
	b.awaitTexts(selector, text, func(got []string) bool {
		return slices.ContainsFunc(got, func(s string) bool { return strings.Contains(s, text) })
	})
}

// expect waits until the elements that match have exactly these texts.
func (b *tab) expect(selector string, want ...string) {
	b.t.Helper()
	b.awaitTexts(selector, want, func(got []string) bool { return slices.Equal(got, want) })
}

// rootColours returns the colour of each counted observation in the drawing.
func (b *tab) rootColours() []string {
	b.t.Helper()
	return evaluate[[]string](b, `[...document.querySelectorAll(".root")].map((e) => getComputedStyle(e).stroke).sort()`)
}

func (b *tab) screenshot(name string) {
	b.t.Helper()
	if *screenshots != "" {
		evaluate[any](b, "document.activeElement.blur() ?? 0")
		picture, err := run(b, chromedp.CaptureScreenshot())
		check(b.t, err)
		check(b.t, os.WriteFile(filepath.Join(*screenshots, name+".png"), picture, 0o644))
	}
}
