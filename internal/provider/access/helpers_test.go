package access_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/providertest"
)

type (
	options = providertest.Options
	node    = providertest.Node
)

var (
	operator  = provider.Caller{Operator: "@operator"}
	emergency = provider.Caller{Operator: "@emergency", MaxPriority: 100}
	admin     = provider.Caller{Operator: "@provider", MaxPriority: 100, Provider: true}
)

// world is a pool on a fake clock.
type world struct {
	*testing.T
	*providertest.Pool
	start time.Time
}

func inPool(t *testing.T, o options, test func(w world)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) { test(world{t, providertest.New(t, o), time.Now()}) })
}

// ctx has a request's deadline, and is never late.
func (w world) ctx() context.Context {
	ctx, cancel := context.WithTimeout(attempts.AsDuty(w.Context()), 4500*time.Millisecond)
	w.Cleanup(cancel)
	return ctx
}

func (w world) wait(d time.Duration) {
	time.Sleep(d)
	synctest.Wait()
}

func (w world) fails(status int, err error) provider.Error {
	w.Helper()
	e, ok := errors.AsType[*provider.Error](err)
	require.True(w, ok, "wanted %d, got %v", status, err)
	require.Equal(w, status, e.Status, e.Message)
	return *e
}

func errorOf[T any](_ T, err error) error { return err }

func (w world) passesPending(err error) {
	w.Helper()
	require.Equal(w, client.CodePassesPending, w.fails(504, err).Code)
}
