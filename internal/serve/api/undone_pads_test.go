package api

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnUndonePadIsListedUntilItIsWrittenAgain(t *testing.T) {
	eachMemory(t, func(t *testing.T, p weakPool, settle func()) {
		require.NoError(t, p.Node("alpha-1").Book.PassGate(t.Context(), 7))
		flagged := func() bool { settle(); return p.says(200, "GET", "/v1/pads", "", nil) }
		for _, write := range []func(){
			func() { p.says(201, "PUT", padPath, "", registration(0)) },
			func() { p.says(200, "PUT", padPath, "", registration(1)) },
			func() { p.says(200, "DELETE", padPath, "", nil) },
		} {
			p.Weaken()
			write()
			require.False(t, flagged())
			p.Undo()
			require.True(t, flagged())
			write()
			require.False(t, flagged())
		}

		p.Weaken()
		p.says(201, "PUT", padPath, "", registration(0))
		p.Certify()
		p.says(200, "DELETE", padPath, "", nil)
		require.False(t, flagged(), "nothing was undone")
	})
}
