package vitals

import (
	"bytes"
	"fmt"
	"io"
	"sync/atomic"
	"time"
)

const (
	queuedLines = 4096
	// flushPatience is how long a stopping node waits for its last lines to be read.
	flushPatience = time.Second
)

// LogWriter passes log lines on without ever waiting for their reader, since a
// node logs while it holds locks. Lines that do not fit in its queue are dropped,
// and a line of its own says how many once the reader is back.
type LogWriter struct {
	lines   chan []byte // nil asks for a signal on flushed
	flushed chan struct{}
	dropped atomic.Int64
}

// NewLogWriter starts a writer that lasts as long as the process.
func NewLogWriter(out io.Writer) *LogWriter {
	w := &LogWriter{lines: make(chan []byte, queuedLines), flushed: make(chan struct{}, 1)}
	go func() {
		for line := range w.lines {
			if dropped := w.dropped.Swap(0); dropped > 0 {
				fmt.Fprintf(out, `{"time":%q,"level":"WARN","msg":"log lines were dropped, since their reader was blocked","lines":%d}`+"\n",
					time.Now().Format(time.RFC3339Nano), dropped)
			}
			if line == nil {
				w.flushed <- struct{}{}
				continue
			}
			_, _ = out.Write(line) // There is nowhere to report a failure.
		}
	}()
	return w
}

// Write queues one line.
func (w *LogWriter) Write(line []byte) (int, error) {
	select {
	case w.lines <- bytes.Clone(line):
	default:
		w.dropped.Add(1)
	}
	return len(line), nil
}

// Flush waits for the queued lines to be written, but not for long.
func (w *LogWriter) Flush() {
	go func() { w.lines <- nil }()
	select {
	case <-w.flushed:
	case <-time.After(flushPatience):
	}
}
