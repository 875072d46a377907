package usage_test

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/book"
)

var hub = provider.Caller{Operator: "hub", MaxPriority: 1, Limits: access.DefaultLimits}

func (w world) heavy(lng float64, priority int) *provider.Request {
	return &provider.Request{Plan: w.plan(0, time.Hour, lng), Priority: priority, Details: fmt.Appendf(nil, `{"a":"%064000d"}`, 0)}
}

// mibWritten makes 1,200 filings, and returns how much they wrote to a node's book.
func (w world) mibWritten(n *node, r *provider.Request, id func(i int) string) int64 {
	var bytes atomic.Int64
	defer n.Book.Watch("", func(e book.Event) { bytes.Add(int64(len(e.Value))) })()
	for i := range 1200 {
		_, _, _ = n.File(w.ctx(), hub, id(i), r)
	}
	return bytes.Load() >> 20
}

func TestRefusedFilingsDoNotFillTheBook(t *testing.T) {
	inPool(t, options{}, func(w world) {
		n := w.Node("alpha-1")
		w.file(n, operator, "wall", w.request(0))
		require.LessOrEqual(t, w.mibWritten(n, w.heavy(0, 0), func(i int) string { return fmt.Sprint(i) }), int64(33))

		w.refused(http.StatusTooManyRequests, n, hub, "large", w.heavy(0, 0))
		w.refused(http.StatusConflict, n, hub, "small", w.request(0))
		w.refused(http.StatusConflict, n, provider.Caller{Operator: "other", Limits: hub.Limits}, "large", w.heavy(0, 0))
		w.file(n, hub, "clear", w.heavy(0.01, 0))
		w.file(n, hub, "clear", w.heavy(0.01, 0))
		w.wait(time.Second)
		w.refused(http.StatusConflict, n, hub, "large", w.heavy(0, 0))
	})
}

func TestRepeatsAndStaleChangesDoNotFillTheBook(t *testing.T) {
	for _, stale := range []bool{false, true} {
		inPool(t, options{}, func(w world) {
			n, r := w.Node("alpha-1"), w.heavy(0, 0)
			first := w.file(n, hub, "one", r)
			if stale {
				w.file(n, hub, "one", replacing(first, w.heavy(0.01, 0)))
				r = replacing(first, w.heavy(0.02, 0))
			}
			began := time.Now()
			written := w.mibWritten(n, r, func(int) string { return "one" })
			require.LessOrEqual(t, written, 65+int64(time.Since(began).Seconds()))
			w.file(n, hub, "ambulance", w.heavy(0.03, 1))
		})
	}
}

func TestAHubThatIsOftenRefusedLosesNoFilings(t *testing.T) {
	inPool(t, options{}, func(w world) {
		n := w.Node("alpha-1")
		w.file(n, operator, "wall", w.request(0))
		for i := range 100 {
			w.refused(http.StatusConflict, n, mayFileOneMiB, fmt.Sprint(i), w.heavy(0, 0))
		}
		w.file(n, mayFileOneMiB, "clear", w.heavy(0.01, 0))
	})
}
