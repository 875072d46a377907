package api

import (
	"bytes"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
)

// weighing adds up the bodies of the requests that it sends.
type weighing struct{ bytes int64 }

func (w *weighing) RoundTrip(r *http.Request) (*http.Response, error) {
	w.bytes += r.ContentLength
	return http.DefaultTransport.RoundTrip(r)
}

func TestALongFileIsNotSentToAskForABasis(t *testing.T) {
	t.Parallel()
	n, link := serveOne(t), new(weighing)
	n.imported(t, 0)
	caller, err := client.New(client.Config{URLs: []string{n.web.URL}, Token: n.Credentials.Provider, Transport: link})
	require.NoError(t, err)
	long := append(zonesOver(0, 1), bytes.Repeat([]byte{' '}, 1<<17)...)
	done, err := caller.ImportGeozones(t.Context(), "land", long, client.ImportOptions{})
	require.NoError(t, err)
	require.EqualValues(t, len(long), link.bytes)
	require.Equal(t, []string{client.ZoneUnchanged, client.ZoneAdded}, []string{done.Zones[0].Change, done.Zones[1].Change})
}
