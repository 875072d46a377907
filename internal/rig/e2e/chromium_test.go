package e2e

import (
	"cmp"
	"context"
	"os"
	"os/exec"
	"sync"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
)

// chromium drives a tab by the DevTools protocol.
type chromium struct{ ctx context.Context }

// newBrowser starts Chromium. It fails the test if the page throws an exception or breaks its content security policy.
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
	require.NoError(t, chromedp.Do(ctx, chromedp.EmulateViewport(deskWidth, deskHeight)))
	messages := chromedp.Console(ctx)
	reading.Go(func() {
		for message, err := range messages {
			if err == nil && (message.IsException() || message.Source == "security") {
				t.Errorf("the page reports: %s", message)
			}
		}
	})
	return &browser{t, chromium{ctx}}
}

func inChromium[T any](c chromium, action chromedp.Action[T]) (T, error) {
	ctx, cancel := context.WithTimeout(c.ctx, patience)
	defer cancel()
	return chromedp.Run(ctx, action)
}

func (c chromium) navigate(url string) error { return errOf(inChromium(c, chromedp.Navigate(url))) }
func (c chromium) reload() error             { return errOf(inChromium(c, chromedp.Reload())) }
func (c chromium) keys(text string) error    { return errOf(inChromium(c, chromedp.KeyEvent(text))) }
func (c chromium) picture() ([]byte, error)  { return inChromium(c, chromedp.CaptureScreenshot()) }

func (c chromium) evaluate(expression string) (any, error) {
	return inChromium(c, chromedp.Evaluate[any](expression, chromedp.EvalAwaitPromise))
}

func (c chromium) click(x, y float64) error { return errOf(inChromium(c, chromedp.MouseClickXY(x, y))) }

// clickAgain is the second click of a double click, however long ago the first was.
func (c chromium) clickAgain(x, y float64) error {
	return errOf(inChromium(c, chromedp.MouseClickXY(x, y, chromedp.ClickCount(2))))
}

func (c chromium) resize(width, height int64) error {
	return errOf(inChromium(c, chromedp.EmulateViewport(width, height)))
}
