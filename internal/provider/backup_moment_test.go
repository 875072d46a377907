package provider_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/book"
)

// backUpAround makes a backup at n, and runs meanwhile after its first look at the index and before its look at the book.
func (w world) backUpAround(n *node, meanwhile func()) []byte {
	n.BookLog.SlowBarriers(time.Second)
	defer n.BookLog.SlowBarriers(0)
	backup := make(chan []byte)
	go func() { backup <- w.backUp(n) }()
	w.wait(500 * time.Millisecond)
	meanwhile()
	return <-backup
}

// loseSharedBook is loseBook for two nodes, which must agree on their settings again.
func (w world) loseSharedBook(a, b *node) {
	w.wait(5 * time.Second)
	require.NoError(w, a.Book.Do(w.ctx(), book.Txn{DeleteRanges: []book.Range{{}}}))
	_ = b.CheckSettings(w.ctx()) // It has no seconder yet.
	require.NoError(w, a.CheckSettings(w.ctx()))
	require.NoError(w, b.CheckSettings(w.ctx()))
}

func TestABackupHasAFlightThatWasFiledJustBeforeItsMoment(t *testing.T) {
	inPool(t, twoNodes, func(w world) {
		a, b := w.Node("alpha-1"), w.Node("alpha-2")
		b.IndexLog.Lag(true)
		backup := w.backUpAround(b, func() { w.file(a, operator, "f", w.request(inAlpha)) })
		b.IndexLog.Lag(false)
		w.cancel(a, operator, "f")
		w.loseSharedBook(a, b)
		w.restore(a, backup)
		w.wait(time.Minute)
		require.Equal(w, w.request(inAlpha).Details, w.read(a, "f").Details)
	})
}

// worksAfterTwoRevocationsAndARestore reports whether a secret that was read between two revocations outlives the
// loss of the book. backUp must run the revocations, of which the second stays pending, and return a backup from after them.
func (w world) worksAfterTwoRevocationsAndARestore(backUp func(n *node, revocations func()) []byte) bool {
	a, b, acme := w.Node("alpha-1"), w.Node("alpha-2"), provider.Caller{Operator: "acme"}
	var ids []string
	for range 2 {
		issued, err := a.Issue(w.ctx(), admin, access.Credential{Operator: "acme"})
		require.NoError(w, err)
		ids = append(ids, issued.ID)
	}
	stolen := w.file(a, acme, "f", w.request(inBravo))
	backup := backUp(b, func() {
		require.NoError(w, a.Revoke(w.ctx(), admin, ids[0]))
		var err error
		stolen, err = a.Flight(w.ctx(), acme, "f")
		require.NoError(w, err)
		a.IndexLog.Cut(true)
		w.passesPending(a.Revoke(w.ctx(), admin, ids[1]))
	})
	b.IndexLog.Cut(true)
	w.loseSharedBook(a, b)
	a.IndexLog.Cut(false)
	b.IndexLog.Cut(false)
	w.restore(a, backup)
	w.wait(5 * time.Second)
	_, err := w.Node("bravo-1").EndWithSecret(w.ctx(), stolen.Entry.ID, stolen.Pass, stolen.EndSecret)
	if err != nil {
		w.fails(401, err)
	}
	return err == nil
}

func TestARestoreFinishesARevocationThatFollowedAnotherWhileItsBackupWasMade(t *testing.T) {
	inPool(t, twoNodes, func(w world) { require.False(w, w.worksAfterTwoRevocationsAndARestore(w.backUpAround)) })
}
