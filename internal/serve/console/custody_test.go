package console

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/index"
)

func TestAWardWhoseDeclarationIsUndoneIsFlaggedAndNotCrowdedOut(t *testing.T) {
	var held []*index.Entry
	for i := range maxWards + 1 {
		held = append(held, &index.Entry{ID: index.ID{byte(i)}, Owner: "rival", State: index.Activated})
	}
	last := held[maxWards].ID
	found := wardsOf("own", held, func(id index.ID) bool { return id == last })
	require.Equal(t, maxWards+1, found.Count)
	shown, err := json.Marshal(found.First[:2])
	require.NoError(t, err)
	require.JSONEq(t, `[{"reservation":"`+last.String()+`","provider":"rival","state":"activated","undone":true},
		{"reservation":"`+held[0].ID.String()+`","provider":"rival","state":"activated"}]`, string(shown))
}
