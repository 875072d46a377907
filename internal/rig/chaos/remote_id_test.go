package chaos

import (
	"crypto/rand"
	"crypto/rsa"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/serve/f3548/token"
)

// scriptedDSS has one service area, which lies under the subscription that was made last.
type scriptedDSS struct {
	// Every index skips a number just before the call skipAt. The write oddWrite is counted 1+oddBy times.
	skipAt, oddWrite, oddBy int
	// countsAll has each write count for every subscription.
	countsAll bool

	calls, writes int
	area          remoteRecord
	watch         string
	indices       map[string]int
}

func (d *scriptedDSS) skip() {
	for id := range d.indices {
		d.indices[id]++
	}
}

func (d *scriptedDSS) RoundTrip(r *http.Request) (*http.Response, error) {
	if d.calls++; d.calls == d.skipAt {
		d.skip()
	}
	answer := map[string]any{"service_area": d.area}
	if path, is := strings.CutPrefix(r.URL.Path, subscriptions19); is {
		answer["subscription"] = d.subscription(r.Method, strings.Split(path, "/")[0])
	} else if path, is := strings.CutPrefix(r.URL.Path, areas22a); is {
		answer["service_area"] = d.write(r.Method, strings.Split(path, "/")[0])
		answer["subscribers"] = []any{map[string]any{"subscriptions": []remoteNotice{{d.watch, d.indices[d.watch]}}}}
	} else if d.area.ID != "" {
		answer["service_areas"] = []remoteRecord{d.area}
	}
	out := httptest.NewRecorder()
	err := json.NewEncoder(out).Encode(answer)
	return out.Result(), err
}

func (d *scriptedDSS) subscription(method, id string) remoteRecord {
	switch method {
	case http.MethodPut:
		d.watch, d.indices[id] = id, 0
	case http.MethodDelete:
		delete(d.indices, id)
	}
	if index, stands := d.indices[id]; stands {
		return remoteRecord{ID: id, Version: "1", Index: index}
	}
	return remoteRecord{}
}

func (d *scriptedDSS) write(method, id string) remoteRecord {
	switch d.writes++; {
	case d.countsAll:
		d.skip()
	case d.writes == d.oddWrite:
		d.indices[d.watch] += 1 + d.oddBy
	default:
		d.indices[d.watch]++
	}
	written := remoteRecord{ID: id, Version: strconv.Itoa(d.writes)}
	if d.area = written; method == http.MethodDelete {
		d.area = remoteRecord{}
	}
	return written
}

func TestASkippedIndexIsToldFromAMiscountedWrite(t *testing.T) {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	round := func(d *scriptedDSS) (wrong error) {
		synctest.Test(t, func(t *testing.T) {
			p := &provider{signer: &token.Signer{Key: key}}
			p.Nodes, d.indices = []client.PoolNode{{URL: "http://127.0.0.1:1"}}, map[string]int{}
			p.unrecorded, err = client.New(client.Config{URLs: p.URLs(), Token: "t", Transport: d})
			require.NoError(t, err)
			_, wrong = (&street{providers: []*provider{p}}).serviceArea(t.Context(), 0)
		})
		return wrong
	}
	calm := new(scriptedDSS)
	require.NoError(t, round(calm))
	require.Equal(t, 3, calm.writes)
	require.Empty(t, calm.indices)
	for call := range calm.calls {
		require.NoError(t, round(&scriptedDSS{skipAt: call + 1}), "a skip before call %d", call+1)
	}
	require.Error(t, round(&scriptedDSS{countsAll: true}))
	for write := 1; write <= calm.writes; write++ {
		require.Error(t, round(&scriptedDSS{oddWrite: write, oddBy: 1}), "write %d was counted twice", write)
		require.Error(t, round(&scriptedDSS{oddWrite: write, oddBy: -1}), "write %d was not counted", write)
	}
	for call := range calm.calls {
		for _, by := range []int{1, -1} {
			require.Error(t, round(&scriptedDSS{skipAt: call + 1, oddWrite: 3, oddBy: by}), "a skip before call %d hid a count that was out by %d", call+1, by)
		}
	}
}
