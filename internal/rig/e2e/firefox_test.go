package e2e

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// firefox drives a tab by Marionette, which is built into Firefox. Each message is its length, a colon and JSON.
type firefox struct {
	conn net.Conn
	in   *bufio.Reader
	sent int
}

// firefoxProfile keeps Firefox on loopback. Marionette turns off updates, telemetry, safe browsing and the like
// only once it has started, so the profile also looks up no name, and sends all else to a proxy that refuses it.
func firefoxProfile(t *testing.T) string {
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusForbidden) }))
	t.Cleanup(proxy.Close)
	port := proxy.Listener.Addr().(*net.TCPAddr).Port
	var prefs strings.Builder
	for name, value := range map[string]any{
		"marionette.port": 0,

		"network.proxy.type": 1, "network.proxy.failover_direct": false, "network.proxy.allow_bypass": false,
		"network.proxy.http": "127.0.0.1", "network.proxy.http_port": port, "network.proxy.ssl": "127.0.0.1", "network.proxy.ssl_port": port,
		"network.dns.disabled": true, "network.trr.mode": 5, "network.http.http3.enable": false,

		"network.captive-portal-service.enabled": false, "network.connectivity-service.enabled": false, "dom.push.connection.enabled": false,
		"app.normandy.enabled": false, "extensions.update.enabled": false, "media.gmp-manager.updateEnabled": false,
		"datareporting.policy.dataSubmissionEnabled": false, "browser.newtabpage.enabled": false, "browser.startup.page": 0,
	} {
		fmt.Fprintf(&prefs, "user_pref(%q, %#v);\n", name, value)
	}
	return filepath.Dir(savedAs(t, "user.js", prefs.String()))
}

func newFirefox(t *testing.T) *browser {
	path, err := exec.LookPath("firefox-esr")
	if err != nil {
		t.Skip("needs firefox-esr")
	}
	profile := firefoxProfile(t)
	process := exec.Command(path, "--headless", "--marionette", "--no-remote", "--profile", profile)
	// With the first of these, Firefox stops sooner than connect to another machine.
	process.Env = append(os.Environ(), "MOZ_DISABLE_NONLOCAL_CONNECTIONS=1", "MOZ_CRASHREPORTER_DISABLE=1", "HOME="+profile)
	require.NoError(t, process.Start())
	f := new(firefox)
	t.Cleanup(func() {
		// Its other processes write to the profile until it has quit.
		if f.conn == nil || f.call("Marionette:Quit", object{}, nil) != nil {
			_ = process.Process.Kill()
		}
		_ = process.Wait()
	})
	eventually(t, "Firefox listens", func() error {
		port, err := os.ReadFile(filepath.Join(profile, "MarionetteActivePort"))
		if err == nil {
			f.conn, err = net.Dial("tcp", "127.0.0.1:"+strings.TrimSpace(string(port)))
		}
		return err
	})
	f.in = bufio.NewReader(f.conn)
	require.NoError(t, f.read(new(any)), "its greeting")
	require.NoError(t, f.call("WebDriver:NewSession", object{"timeouts": object{"script": patience.Milliseconds()}}, nil))
	require.NoError(t, f.resize(deskWidth, deskHeight))
	return &browser{t, f}
}

func (f *firefox) read(message any) error {
	if err := f.conn.SetDeadline(time.Now().Add(2 * patience)); err != nil {
		return err
	}
	var length int
	if _, err := fmt.Fscanf(f.in, "%d:", &length); err != nil {
		return err
	}
	text := make([]byte, length)
	if _, err := io.ReadFull(f.in, text); err != nil {
		return err
	}
	return json.Unmarshal(text, message)
}

// call sends a command, and puts the value of its answer in value, unless that is nil.
func (f *firefox) call(command string, parameters object, value any) error {
	f.sent++
	text, err := json.Marshal([]any{0, f.sent, command, parameters})
	if err != nil {
		return err
	}
	if _, err := fmt.Fprintf(f.conn, "%d:%s", len(text), text); err != nil {
		return err
	}
	var answer [4]json.RawMessage // its kind, the command's number, an error and a result
	switch err := f.read(&answer); {
	case err != nil:
		return err
	case string(answer[2]) != "null":
		return fmt.Errorf("%s: %s", command, answer[2])
	case value == nil:
		return nil
	}
	return json.Unmarshal(answer[3], &struct{ Value any }{value})
}

func (f *firefox) navigate(url string) error {
	return f.call("WebDriver:Navigate", object{"url": url}, nil)
}
func (f *firefox) reload() error { return f.call("WebDriver:Refresh", object{}, nil) }

func (f *firefox) evaluate(expression string) (value any, err error) {
	err = f.call("WebDriver:ExecuteScript", object{"script": "return " + expression, "args": []any{}}, &value)
	return value, err
}

func (f *firefox) perform(device string, actions ...object) error {
	if err := f.call("WebDriver:PerformActions", object{"actions": []object{{"type": device, "id": device, "actions": actions}}}, nil); err != nil {
		return err
	}
	return f.call("WebDriver:ReleaseActions", object{}, nil) // So two clicks are not a double click.
}

func (f *firefox) click(x, y float64) error {
	return f.perform("pointer", object{"type": "pointerMove", "x": int(x), "y": int(y)}, object{"type": "pointerDown", "button": 0}, object{"type": "pointerUp", "button": 0})
}

func (f *firefox) keys(text string) error {
	var actions []object
	for _, key := range strings.NewReplacer("\t", "\uE004", "\r", "\uE006").Replace(text) {
		actions = append(actions, object{"type": "keyDown", "value": string(key)}, object{"type": "keyUp", "value": string(key)})
	}
	return f.perform("key", actions...)
}

// resize sets the size of the page, which is less than the window's by its toolbars.
func (f *firefox) resize(width, height int64) error {
	var bars [2]int64
	if err := f.call("WebDriver:ExecuteScript", object{"script": "return [outerWidth - innerWidth, outerHeight - innerHeight]", "args": []any{}}, &bars); err != nil {
		return err
	}
	return f.call("WebDriver:SetWindowRect", object{"width": width + bars[0], "height": height + bars[1]}, nil)
}

func (f *firefox) picture() (png []byte, err error) {
	err = f.call("WebDriver:TakeScreenshot", object{"full": false, "hash": false}, &png)
	return png, err
}
