package api

import (
	"net/http"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/providertest"
)

// slowDisk counts writes, and lets all else go first. A sleep would stop simulated time, since a lock is held.
func slowDisk(writes *atomic.Int32) vfs.FS {
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite {
			for range 20_000 {
				runtime.Gosched()
			}
			writes.Add(1)
		}
		return nil
	}))
}

func TestAReportOutlastsACrashJustAfterItsAnswer(t *testing.T) {
	for name, c := range map[string]struct {
		isBulk, isCancelled, isPoolDown, losesDisk bool
		status                                     int
	}{
		"accepted":                   {status: 200},
		"accepted in bulk":           {status: 200, isBulk: true},
		"cancelled":                  {status: 410, isCancelled: true},
		"cancelled in bulk":          {status: 200, isCancelled: true, isBulk: true},
		"cancelled, with no disk":    {status: 410, isCancelled: true, losesDisk: true},
		"outage":                     {status: 503, isPoolDown: true},
		"outage in bulk":             {status: 503, isPoolDown: true, isBulk: true},
		"cancelled before an outage": {status: 503, isPoolDown: true, isCancelled: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				pool := providertest.New(t, providertest.Options{Nodes: 2})
				var writes atomic.Int32
				newDisk := func(c *provider.Config) { c.TrackDisk, c.TrackFolder = slowDisk(&writes), "reports" }
				pool.Node("alpha-1").Reconfigure(t, newDisk)
				n, do := directAt(t, pool)
				report := func(altitudeM float64) int {
					at := client.Position{Point: pad(0).Circle.Center, AltitudeM: altitudeM, Time: time.Now()}
					if c.isBulk {
						return do("POST", "/v1/positions", http.Header{}, map[string]any{"reports": []client.Report{{Flight: "f", Position: at}}}).Code
					}
					return do("POST", "/v1/flights/f/positions", http.Header{}, at).Code
				}
				require.Equal(t, 201, do("PUT", "/v1/flights/f", http.Header{}, fromNow(0)).Code)
				require.Equal(t, 200, do("POST", "/v1/flights/f/activate", http.Header{}, nil).Code)
				require.Equal(t, 200, report(215))
				if c.isCancelled {
					require.Equal(t, 200, do("DELETE", "/v1/flights/f", http.Header{}, nil).Code)
					time.Sleep(10 * time.Second)
				}
				time.Sleep(1050 * time.Millisecond) // No duty is due.
				n.DropMessages(func(string) bool { return !c.losesDisk })
				n.IndexLog.Cut(c.isPoolDown)
				before := writes.Load()
				require.Equal(t, c.status, report(235))
				require.Equal(t, before+1, writes.Load(), "the answer must wait for the write")
				n.Kill()
				n.IndexLog.Cut(false)
				n.DropMessages(nil)
				if c.losesDisk {
					n.Reconfigure(t, newDisk)
				} else {
					n.Restart(t)
				}
				time.Sleep(5 * time.Second)
				_, do = directAt(t, pool)
				track := do("GET", "/v1/flights/f/track", http.Header{}, nil).Body.String()
				require.JSONEq(t, "[215,235]", gjson.Get(track, "legs.#.points.#.altitude_m|@flatten").Raw, track)
			})
		})
	}
}
