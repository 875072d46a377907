package e2e

import (
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const deskWidth, deskHeight = 1440, 860

// driver works a tab of a real browser.
type driver interface {
	navigate(url string) error
	reload() error
	// evaluate waits for an expression that is a promise.
	evaluate(expression string) (any, error)
	click(x, y float64) error
	keys(text string) error
	resize(width, height int64) error
	picture() ([]byte, error)
}

// browser is a tab, as a test uses it.
type browser struct {
	t      *testing.T
	driver driver
}

func (b *browser) in(t *testing.T) *browser { return &browser{t, b.driver} }

func (b *browser) visit(address string)       { require.NoError(b.t, b.driver.navigate(address)) }
func (b *browser) reload()                    { require.NoError(b.t, b.driver.reload()) }
func (b *browser) keys(text string)           { require.NoError(b.t, b.driver.keys(text)) }
func (b *browser) resize(width, height int64) { require.NoError(b.t, b.driver.resize(width, height)) }

// open follows the link that the demo prints.
func (b *browser) open(nodeURL, token string) {
	b.visit(nodeURL + "/#token=" + url.QueryEscape(token))
	b.sees("#in-view", "in and near the view")
}

// run evaluates a script, in which $ finds an element.
func (b *browser) run(format string, args ...any) any {
	b.t.Helper()
	value, err := b.driver.evaluate("(async ($) => {" + fmt.Sprintf(format, args...) + "})((s) => document.querySelector(s))")
	require.NoError(b.t, err)
	return value
}

// sees waits until an element shows some text, and returns all that it shows.
func (b *browser) sees(selector, want string) (text string) {
	b.t.Helper()
	script := fmt.Sprintf(`((e) => e?.checkVisibility() ? e.innerText : "")(document.querySelector(%q))`, selector)
	eventually(b.t, selector+" should show "+want, func() error {
		shown, err := b.driver.evaluate(script)
		if text, _ = shown.(string); err == nil && !strings.Contains(text, want) {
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
		holds, err := b.driver.evaluate(script)
		if err == nil && holds != true {
			err = errors.New("it is false")
		}
		return err
	})
}

// hold keeps back the page's requests for which an expression of path and method is true, and lists them in held.
// The page's wait for an answer starts again at their release.
func (b *browser) hold(which string) {
	b.run(`const fetch = window.fetch; window.held = []; window.holding = true;
		window.fetch = async (path, options) => {
			const { method } = options;
			if (!window.holding || !(%s)) return fetch(path, options);
			await new Promise((go) => held.push(go));
			return fetch(path, {...options, signal: AbortSignal.timeout(6000)});
		}`, which)
}

func (b *browser) release() { b.run(`window.holding = false; for (const go of held.splice(0)) go()`) }

// centre brings an element into view, and says where it is.
func (b *browser) centre(selector string) (x, y float64) {
	b.t.Helper()
	at := b.run(`$(%[1]q).scrollIntoView({block: "nearest"}); const r = $(%[1]q).getBoundingClientRect(); return [r.x + r.width/2, r.y + r.height/2]`, selector).([]any)
	return at[0].(float64), at[1].(float64)
}

// click uses the mouse, so it misses an element that something covers.
func (b *browser) click(selector string) { b.clickAt(selector, 0, 0) }

// clickAt clicks some pixels from an element's centre.
func (b *browser) clickAt(selector string, dx, dy float64) {
	b.t.Helper()
	x, y := b.centre(selector)
	require.NoError(b.t, b.driver.click(x+dx, y+dy))
}

func (b *browser) set(name, value string) {
	b.t.Helper()
	b.run(`const e = $("[name=%s]"); e.value = %q; e.dispatchEvent(new Event("input", {bubbles: true}))`, name, value)
}

// screenshot saves a picture in the folder that AIRPACT_SCREENSHOTS names, if any.
func (b *browser) screenshot(name string) {
	if dir := os.Getenv("AIRPACT_SCREENSHOTS"); dir != "" {
		time.Sleep(time.Second) // for the map to stop moving
		png, err := b.driver.picture()
		require.NoError(b.t, err)
		if _, is := b.driver.(*firefox); is {
			name += "-firefox"
		}
		require.NoError(b.t, os.WriteFile(filepath.Join(dir, name+".png"), png, 0o600))
	}
}
