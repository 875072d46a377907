package provider_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestALeapOfPoolTimeExpiresRecordsOnlyAsTimePasses(t *testing.T) {
	inPool(t, options{Retention: 70 * time.Minute}, func(w world) {
		a := w.Node("alpha-1")
		w.file(a, operator, "f", w.request(inAlpha))
		w.cancel(a, operator, "f")
		w.wait(30 * time.Second)
		for _, id := range threeProviders {
			w.Node(id + "-1").SetClock(365 * 24 * time.Hour)
		}
		w.outage(time.Second, threeProviders...)
		w.wait(2 * time.Minute)
		require.Greater(w, a.Index.Now(), time.Now().Add(time.Hour).UnixMicro())
		require.NotEmpty(w, w.read(a, "f").Details)
		w.wait(6 * time.Minute)
		require.Zero(w, w.records(a, "f1a"), "a leap that lasts is followed")
	})
}
