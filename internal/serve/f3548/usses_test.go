package f3548

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/serve/f3548/token"
)

// numberedTokens issues "1", "2" and so on, each for an hour.
type numberedTokens struct {
	issued atomic.Int64
	down   atomic.Bool
}

func (*numberedTokens) Subject() (string, bool) { return "", true }

func (n *numberedTokens) Issue(context.Context, token.Wanted, time.Time) (string, time.Duration, error) {
	if n.down.Load() {
		return "", 0, errors.New("the authorisation server is down")
	}
	return fmt.Sprint(n.issued.Add(1)), time.Hour, nil
}

func TestARefusedTokenIsReplaced(t *testing.T) {
	uss := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") == "Bearer 1" {
			w.WriteHeader(http.StatusUnauthorized)
		}
	}))
	defer uss.Close()
	r := newRigWith(t, map[string]token.Source{"alpha": new(numberedTokens)}, func(c *charter.Charter) {
		c.Standard.NotificationHosts = map[string][]string{"alpha": {"127.0.0.1"}}
	})
	r.client("alpha", "one", allScopes).subscribe(r.watch(spot{}, uss.URL))
	r.reserve(spot{}, 0)
	require.Eventually(t, func() bool { return r.notifications("delivered")+r.notifications("refused") > 0 }, time.Minute, time.Millisecond)
	require.Equal(t, 1, r.notifications("delivered"))
}

func TestATokenServesOutItsLifeWhileItCannotBeRenewed(t *testing.T) {
	source, began := new(numberedTokens), time.Now()
	r := newRigWith(t, map[string]token.Source{"alpha": source})
	tokenAt := func(age time.Duration) string {
		r.setClock(began.Add(age))
		text, _ := r.nodes["alpha"].server.usses.token(t.Context(), token.Wanted{})
		return text
	}
	require.Equal(t, "1", tokenAt(10*time.Minute))
	source.down.Store(true)
	r.nodes["alpha"].server.usses.doubtTokens("")
	require.Equal(t, "1", tokenAt(20*time.Minute), "one USS has refused it, and its neighbour may not")
	require.Equal(t, "1", tokenAt(55*time.Minute))
	require.Empty(t, tokenAt(80*time.Minute))
}
