package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
)

func TestSeatsAreSpreadOnlyIfEnoughWouldStillRun(t *testing.T) {
	for _, test := range []struct {
		zones         string // one letter a seat, in upper case if the seat is down
		certifiedOnly bool
		unspread      string
	}{
		{"xyz", false, ""},
		{"xyZ", false, "the pool needs 2 of its 3 seats, and the loss of x would leave 1 known to be running"},
		{"xxyyz", false, ""},
		{"xxyyZ", false, "the pool needs 3 of its 5 seats, and the loss of x would leave 2 known to be running"},
		{"vwxyZ", false, ""},
		{"xxyyz", true, "the pool needs 4 of its 5 seats, and the loss of x would leave 3 known to be running"},
		{"vwxyz", true, ""},
	} {
		s := account("a")
		s.Index.Peers, s.CertifiedOnly = nil, test.certifiedOnly
		for i, zone := range test.zones {
			party, runs := string(rune('a'+i)), zone >= 'a'
			s.Index.Peers = append(s.Index.Peers, client.Peer{Party: party, Node: party + "-1", Zone: string(zone), Heard: runs, Agrees: runs})
		}
		pool := Judge(s)
		require.Equal(t, test.unspread, pool.Unspread, test)
		require.Equal(t, test.unspread == "", pool.Spread, test)
	}
}
