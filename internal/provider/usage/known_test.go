package usage_test

import (
	"testing"
	"time"

	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/provider/providertest"
)

func TestKnownIssueASaveThatASnapshotSkipsCountsFilingsTwice(t *testing.T) {
	cleared := fileBesideAFailedSave(t, providertest.Hold, func(a, b *node) {
		a.BookLog.Cut(true)
		a.BookLog.Release()
		time.Sleep(5 * time.Second)
		a.TakeBookOf(t, b)
		a.BookLog.Cut(false)
	})
	known.Issue(t, cleared == 8, "%d more filings were cleared, where 8 fit", cleared)
}
