package provider_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheNewestBackupCountsInWhateverOrderTheyAreRestored(t *testing.T) {
	for _, closedInBackup := range []bool{false, true} {
		for _, order := range [][]int{{1}, {0, 1}, {1, 0}, {0, 1, 0}} {
			inPool(t, options{}, func(w world) {
				a := w.Node("alpha-1")
				write := func(id string, value []byte) {
					require.NoError(w, errorOf(a.WriteRecord(w.ctx(), "sacme\x00"+id, value)))
				}
				first := w.file(a, operator, "f", w.request(inAlpha))
				write("removed", []byte("area"))
				write("made again", []byte("area"))
				backups := [][]byte{w.backUp(a)}
				request := replacing(first, w.request(inBravo))
				last := w.file(a, operator, "f", request)
				write("removed", nil)
				write("made again", nil)
				if closedInBackup {
					w.cancel(a, operator, "f")
				}
				w.wait(15 * time.Second)
				backups = append(backups, w.backUp(a))
				w.cancel(a, operator, "f")
				w.loseBook(a, "")
				write("made again", []byte("area"))
				for _, i := range order {
					w.restore(a, backups[i])
					w.wait(15 * time.Second)
				}

				f := w.read(a, "f")
				require.Equal(w, []any{last.Entry.Fingerprint, request.Details, !closedInBackup}, []any{f.Entry.Fingerprint, f.Details, f.Unrecorded}, order)
				require.Equal(w, []int{0, 1}, []int{w.records(a, "sacme\x00removed"), w.records(a, "sacme\x00made again")}, order)
			})
		}
	}
}
