package vitals

import (
	"bufio"
	"encoding/json"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryLogLineIsWrittenOrCountedWhileTheReaderIsBlocked(t *testing.T) {
	reader, pipe := io.Pipe()
	w := NewLogWriter(pipe)
	const lines = 3 * queuedLines
	for range lines {
		_, _ = io.WriteString(w, `{"lines":1}`+"\n")
	}
	accounted, written := 0, 0
	for scanner := bufio.NewScanner(reader); accounted < lines && scanner.Scan(); written++ {
		var line struct{ Lines int }
		require.NoError(t, json.Unmarshal(scanner.Bytes(), &line))
		accounted += line.Lines
	}
	require.Equal(t, lines, accounted)
	require.Less(t, written, 2*queuedLines)
}
