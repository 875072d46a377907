package book_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/book/booktest"
	"github.com/airpact/airpact/internal/replica"
)

type logWithStatus struct {
	*booktest.Log
	status replica.Status
}

func (l *logWithStatus) Status() replica.Status { return l.status }

// A run of backups that opened at position 0 would be joined to any older moment, and lack the writes between.
func TestALogThatStopsAfterItsBarrierGivesNoPosition(t *testing.T) {
	_, inner := booktest.New(t)
	log := &logWithStatus{inner, replica.Status{Applied: 7}}
	b := book.New(inner.Machine, log)
	applied, err := b.Applied(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 7, applied)

	log.status = replica.Status{Waiting: "nothing: it has stopped"}
	_, err = b.Applied(t.Context())
	require.Error(t, err)
}
