package api

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/feed"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/replica"
)

type returningLog struct{ Log }

func (l returningLog) Status() replica.Status {
	s := l.Log.Status()
	s.Returning = true
	return s
}

func TestASeatThatIsReturningServesAndIsNotReady(t *testing.T) {
	n := serve(t, providertest.New(t, providertest.Options{}), "alpha-1", func(c *Config) { c.IndexLog = returningLog{c.IndexLog} })
	file(t, n.operator, "f", plan(pad(0)))
	failure(t, 503, n.operator.Do(t.Context(), client.Request{Method: "GET", Path: "/readyz"}, nil))
}

func TestARestartedNodeIsReadyOnlyOnceItKnowsTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := providertest.New(t, providertest.Options{}).Node("alpha-1")
		n.Kill()
		n.Restart(t)
		server := New(Config{Provider: n.Provider, Index: n.Index, Feed: feed.New(feed.Config{}), IndexLog: n.IndexLog, BookLog: n.BookLog})
		require.False(t, server.Status().Ready)
		time.Sleep(time.Second)
		require.True(t, server.Status().Ready)
	})
}
