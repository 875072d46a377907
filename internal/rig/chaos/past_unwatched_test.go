package chaos

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
)

func TestUnrecordedMayLastOnlyIfEveryNodeWasInterrupted(t *testing.T) {
	const whole, gap = `{"steps":[{"event":"filed"}]}`, `{"steps":[{"event":"filed"},{"event":"unrecorded"}]}`
	for _, c := range []struct {
		interrupted, onceHealed string
		excused                 bool
	}{{"", whole, false}, {"a", whole, true}, {"a", gap, false}, {"ab", gap, true}} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "application/json")
			_, _ = io.WriteString(w, c.onceHealed)
		}))
		t.Cleanup(server.Close)
		reader, err := client.New(client.Config{URLs: []string{server.URL}, Token: "token"})
		require.NoError(t, err)
		t.Cleanup(reader.Close)
		home := &provider{unrecorded: reader}
		home.Nodes = []client.PoolNode{{Name: "a"}, {Name: "b"}}
		p := &past{journal: newJournal(nil), unwatched: []unwatched{{provider: home, id: "f", steps: 1}}}
		p.checkUnwatched(t.Context(), func(node string, _ time.Time) bool { return strings.Contains(c.interrupted, node) }, 0)
		require.Equal(t, c.excused, len(p.journal.failures) == 0, "%+v: %v", c, p.journal.failures)
	}
}
