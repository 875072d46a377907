package api

import (
	"bytes"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestARestoreCallsARestrictionUndoneOnlyIfItStillIs(t *testing.T) {
	const lifted, undone, putAgain = lateUUID, otherUUID, "11111111-1111-4111-8111-111111111111"
	eachMemory(t, func(t *testing.T, p weakPool, settle func()) {
		n, ctx := p.Node("alpha-1"), attempts.AsDuty(t.Context())
		put := func(id string) { p.says(201, "PUT", "/v1/restrictions/"+id, "", volumesFromNow(0)) }
		p.Weaken()
		put(undone)
		put(putAgain)
		p.Undo()
		settle()
		p.Weaken()
		put(lifted)
		var saved bytes.Buffer
		require.NoError(t, n.Backups.Save(ctx, "test", &saved))
		p.Certify()
		p.says(200, "DELETE", "/v1/restrictions/"+lifted, "", nil)
		put(putAgain)
		settle()

		require.NoError(t, n.Book.Do(ctx, book.Txn{DeleteRanges: []book.Range{{}}}))
		require.NoError(t, n.CheckSettings(ctx))
		require.NoError(t, errOf(n.Backups.RestoreFile(ctx, "test", &saved)))
		for _, id := range []string{lifted, undone, putAgain} {
			flagged, err := n.Lineage().RawAnswers().Undone(ctx, provider.Subject{Entry: index.ID(uuid.MustParse(id))})
			require.NoError(t, err)
			require.Equal(t, id == undone, flagged, id)
		}
	})
}
