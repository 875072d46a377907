package check

import (
	"io"
	"net/http"
	"time"
)

// Recorder builds a compact History. It is safe for concurrent use.
type Recorder struct{}

// History is what one load machine's clients sent and got.
type History struct{}

// NewRecorder returns an empty recorder.
func NewRecorder() *Recorder { return &Recorder{} }

// Record notes an exchange. It keeps no reference to the bodies.
func (r *Recorder) Record(Exchange) {}

// Transport returns a round tripper that records all that passes through
// next, event streams included. who names the caller of a request.
func (r *Recorder) Transport(next http.RoundTripper, _ func(*http.Request) Caller) http.RoundTripper {
	return next
}

// Stream records one connection to /v1/events.
type Stream struct{}

// OpenStream notes that a stream's response headers have just arrived.
// subscription is the request's filter and lastEventID its header; either may be empty.
func (r *Recorder) OpenStream(_ Caller, subscription, lastEventID string, sent time.Time) *Stream {
	return &Stream{}
}

// Event notes the stream's next event.
func (s *Stream) Event(name, id string, data []byte) {}

// History ends the recording. Call it once every request has returned.
func (r *Recorder) History() *History { return &History{} }

// SaveWrites writes the part of the history that other load machines need.
func (h *History) SaveWrites(io.Writer) error { return nil }

// Save writes the whole history.
func (h *History) Save(io.Writer) error { return nil }

// Load reads what Save or SaveWrites wrote.
func Load(io.Reader) (*History, error) { return &History{}, nil }

// Judge checks a history against every rule, on all cores.
func Judge(*History, Options) *Report {
	return &Report{Broken: map[Rule]int{"not judged": 1}}
}
