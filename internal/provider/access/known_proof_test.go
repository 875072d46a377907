package access_test

// These tests show bugs that are still open. Each has an entry under "Known issues" in the README.

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
)

func TestKnownIssueAnOverheardProofOfTheProvidersKeyCanBeUsedAgain(t *testing.T) {
	var err error
	inPool(t, options{}, func(w world) {
		a, proof := w.Node("alpha-1"), proofBy("alpha")
		w.wait(time.Second)
		a.BookLog.Cut(true)
		_, _, err = a.AuthenticateWithoutBook(w.ctx(), "retired", proof)
		require.NoError(w, err)
		a.BookLog.Cut(false)
		w.wait(time.Minute)
		_, err = a.AuthenticateForRestore(w.ctx(), proof)
	})
	known.Issue(t, err != nil, "a proof that was sent with another call allowed a restore a minute later")
}
