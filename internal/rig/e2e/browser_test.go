package e2e

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
)

// browser is a tab of a real Chromium.
type browser struct {
	t   *testing.T
	ctx context.Context
}

// newBrowser fails the test at its end if the page threw an exception or broke its content security policy.
func newBrowser(t *testing.T) *browser {
	path, err := exec.LookPath(cmp.Or(os.Getenv("AIRPACT_BROWSER"), "chromium"))
	if err != nil {
		t.Skip("needs a browser: install chromium, or name one in AIRPACT_BROWSER")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.DisableGPU, chromedp.WSURLReadTimeout(patience),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true), chromedp.Flag("no-sandbox", os.Geteuid() == 0),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))
	allocator, stop := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, closeTab := chromedp.NewContext(allocator)
	var reading sync.WaitGroup
	t.Cleanup(func() {
		closeTab()
		stop()
		reading.Wait()
	})
	require.NoError(t, chromedp.Do(ctx, chromedp.EmulateViewport(1440, 860)))
	messages := chromedp.Console(ctx)
	reading.Go(func() {
		for message, err := range messages {
			if err == nil && (message.IsException() || message.Source == "security") {
				t.Errorf("the page reports: %s", message)
			}
		}
	})
	return &browser{t, ctx}
}

func inBrowser[T any](b *browser, action chromedp.Action[T]) T {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, patience)
	defer cancel()
	value, err := chromedp.Run(ctx, action)
	require.NoError(b.t, err)
	return value
}

func (b *browser) in(t *testing.T) *browser { return &browser{t, b.ctx} }

// open follows the link that the demo prints.
func (b *browser) open(nodeURL, token string) {
	inBrowser(b, chromedp.Navigate(nodeURL+"/#token="+url.QueryEscape(token)))
	b.sees("#in-view", "in and near the view")
}

// run evaluates a script, in which $ finds an element.
func (b *browser) run(format string, args ...any) any {
	b.t.Helper()
	script := "(async ($) => {" + fmt.Sprintf(format, args...) + "})((s) => document.querySelector(s))"
	return inBrowser(b, chromedp.Evaluate[any](script, chromedp.EvalAwaitPromise))
}

// sees waits until an element shows some text, and returns all that it shows.
func (b *browser) sees(selector, want string) (text string) {
	b.t.Helper()
	script := fmt.Sprintf(`((e) => e?.checkVisibility() ? e.innerText : "")(document.querySelector(%q))`, selector)
	eventually(b.t, selector+" should show "+want, func() (err error) {
		ctx, cancel := context.WithTimeout(b.ctx, patience)
		defer cancel()
		if text, err = chromedp.Run(ctx, chromedp.Evaluate[string](script)); err == nil && !strings.Contains(text, want) {
			err = fmt.Errorf("it shows %q", text)
		}
		return err
	})
	return text
}

// until waits for an expression to be true.
func (b *browser) until(format string, args ...any) {
	b.t.Helper()
	condition := fmt.Sprintf(format, args...)
	script := "(($) => Boolean(" + condition + "))((s) => document.querySelector(s))"
	eventually(b.t, condition, func() error {
		ctx, cancel := context.WithTimeout(b.ctx, patience)
		defer cancel()
		holds, err := chromedp.Run(ctx, chromedp.Evaluate[bool](script))
		if err == nil && !holds {
			err = errors.New("it is false")
		}
		return err
	})
}

// hold keeps back the page's requests for which an expression of path and method is true, and lists them in held.
func (b *browser) hold(which string) {
	b.run(`const fetch = window.fetch; window.held = []; window.holding = true;
		window.fetch = async (path, options) => {
			const { method } = options;
			if (!window.holding || !(%s)) return fetch(path, options);
			await new Promise((go) => held.push(go));
			return fetch(path, options);
		}`, which)
}

func (b *browser) release() { b.run(`window.holding = false; for (const go of held.splice(0)) go()`) }

// click uses the mouse, so it misses an element that something covers.
func (b *browser) click(selector string) { b.clickAt(selector, 0, 0) }

// clickAt clicks some pixels from an element's centre.
func (b *browser) clickAt(selector string, dx, dy float64) {
	b.t.Helper()
	at := b.run(`$(%[1]q).scrollIntoView({block: "nearest"}); const r = $(%[1]q).getBoundingClientRect(); return [r.x + r.width/2, r.y + r.height/2]`, selector).([]any)
	inBrowser(b, chromedp.MouseClickXY(at[0].(float64)+dx, at[1].(float64)+dy))
}

func (b *browser) set(name, value string) {
	b.t.Helper()
	b.run(`const e = $("[name=%s]"); e.value = %q; e.dispatchEvent(new Event("input", {bubbles: true}))`, name, value)
}

// screenshot saves a picture in the folder that AIRPACT_SCREENSHOTS names, if any.
func (b *browser) screenshot(name string) {
	if dir := os.Getenv("AIRPACT_SCREENSHOTS"); dir != "" {
		time.Sleep(time.Second) // for the map to stop moving
		require.NoError(b.t, os.WriteFile(filepath.Join(dir, name+".png"), inBrowser(b, chromedp.CaptureScreenshot()), 0o600))
	}
}

func (b *browser) reload() { inBrowser(b, chromedp.Reload()) }
