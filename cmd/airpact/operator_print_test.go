package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

type eachWrite []string

func (w *eachWrite) Write(text []byte) (int, error) {
	*w = append(*w, string(text))
	return len(text), nil
}

func TestATableIsNotWrittenCellByCell(t *testing.T) {
	var writes eachWrite
	p := printer{out: &writes}
	p.table([][]string{{"ID", "STATE"}, {"order-7", "accepted"}})
	require.Equal(t, eachWrite{"ID       STATE\norder-7  accepted\n"}, writes)
}
