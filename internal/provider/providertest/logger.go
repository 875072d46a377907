package providertest

import (
	"bytes"
	"log/slog"
	"sync"
	"testing"
)

// OnPurpose is the value of a panic that a test causes itself.
const OnPurpose = "a bug on purpose"

// Logger returns one that discards all it is given, but fails the test at its end if a panic was recovered and logged.
func Logger(t testing.TB) *slog.Logger {
	w := new(panicWatch)
	t.Cleanup(func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		if w.first != "" {
			t.Errorf("a node has logged a panic: %s", w.first)
		}
	})
	return slog.New(slog.NewTextHandler(w, &slog.HandlerOptions{Level: slog.LevelError}))
}

type panicWatch struct {
	mu    sync.Mutex
	first string
}

func (w *panicWatch) Write(line []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	isBug := bytes.Contains(line, []byte("runtime/debug.Stack()")) && !bytes.Contains(line, []byte(OnPurpose))
	if isBug && w.first == "" {
		w.first = string(line)
	}
	return len(line), nil
}
