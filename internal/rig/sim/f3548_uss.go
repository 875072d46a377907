package sim

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"net"
	"net/http"
	"net/url"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/airpact/airpact/internal/rig/sim/traffic"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/serve/f3548/token"
)

// uss is a provider's own software, speaking ASTM F3548 to that provider's nodes in turn.
type uss struct {
	// baseURL is never called: only native changes are notified by a node.
	baseURL string
	nodes   []string
	bearers []bearer // beside nodes
	signer  *token.Signer
	next    atomic.Uint32
	// Writes and queries have their own connections, so neither queues behind the other.
	writes, queries http.RoundTripper
}

type bearer struct {
	mu      sync.Mutex
	header  []string
	renewAt time.Time
}

var answerBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// newUSSes signs tokens with the issuer keys that a local pool keeps in its nodes' folders.
func (l *Load) newUSSes() (usses []*uss, err error) {
	for _, o := range l.operators {
		connections := mostConnections / len(l.operators) / len(o.Nodes)
		u := &uss{
			baseURL: "https://" + o.ID + ".invalid", nodes: o.URLs(), bearers: make([]bearer, len(o.Nodes)),
			writes: newTransport(o.PoolProvider, "", nil, connections/3), queries: newTransport(o.PoolProvider, "", nil, connections/2),
		}
		if u.signer, err = token.ReadSigner(o.ID, filepath.Join(o.Nodes[0].Dir, token.KeyFile)); err != nil {
			return nil, fmt.Errorf("the standard's API needs the issuer key of %s: %w", o.ID, err)
		}
		usses = append(usses, u)
	}
	return usses, nil
}

func (u *uss) authorize(node int, to *url.URL) ([]string, error) {
	b := &u.bearers[node]
	b.mu.Lock()
	defer b.mu.Unlock()
	if now := time.Now(); now.After(b.renewAt) {
		text, err := u.signer.Mint("uss-"+u.signer.Issuer, to.Hostname(), token.StrategicCoordination, now.Add(token.MaxLife/2))
		if err != nil {
			return nil, err
		}
		b.header, b.renewAt = []string{"Bearer " + text}, now.Add(token.MaxLife/4)
	}
	return b.header, nil
}

// errTurnedAway marks an answer that changed nothing and asks for another try.
var errTurnedAway = errors.New("turned away")

// call lends the answer to use. It repeats a request that is turned away, as the native senders do,
// and the repeats count toward the request's wait.
func (u *uss) call(ctx context.Context, method, path string, body []byte, use func(status int, answer []byte) error) error {
	ctx, cancel := context.WithTimeout(ctx, giveUpAfter)
	defer cancel()
	for wait := 25 * time.Millisecond; ; wait = min(2*wait, time.Second) {
		err := u.attempt(ctx, method, path, body, func(status int, answer []byte) error {
			if status == http.StatusServiceUnavailable || status == http.StatusTooManyRequests {
				return fmt.Errorf("%w: %w", errTurnedAway, unexpected(status, answer))
			}
			return use(status, answer)
		})
		if !errors.Is(err, errTurnedAway) {
			return err
		}
		if pause(ctx, wait); ctx.Err() != nil {
			return err
		}
	}
}

func (u *uss) attempt(ctx context.Context, method, path string, body []byte, use func(status int, answer []byte) error) error {
	node, via := int(u.next.Add(1)%uint32(len(u.nodes))), u.writes
	if method == http.MethodPost {
		via = u.queries
	}
	request, err := http.NewRequestWithContext(ctx, method, u.nodes[node]+path, bytes.NewReader(body))
	if err != nil {
		return err
	} else if request.Header["Authorization"], err = u.authorize(node, request.URL); err != nil {
		return err
	}
	response, err := via.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	answer := answerBuffers.Get().(*bytes.Buffer)
	defer answerBuffers.Put(answer)
	answer.Reset()
	if _, err := answer.ReadFrom(response.Body); err != nil {
		return err
	}
	return use(response.StatusCode, answer.Bytes())
}

func unexpected(status int, answer []byte) error {
	return fmt.Errorf("answered %d: %.200s", status, answer)
}

// standardID is a UUID from which skimID can read a number and a life.
func (l *Load) standardID(number int, life uint16) string {
	return fmt.Sprintf("%08x-%04x-4000-8000-%012x", number, life, crc32.ChecksumIEEE([]byte(l.terms.RunID)))
}

func skimID(text []byte) (number uint32, life uint16) {
	var raw [6]byte
	if len(text) >= len("00000000-0000") {
		_, _ = hex.Decode(raw[:4], text[:8]) // An id of another form is judged as a phantom.
		_, _ = hex.Decode(raw[4:], text[9:13])
	}
	return uint32(raw[0])<<24 | uint32(raw[1])<<16 | uint32(raw[2])<<8 | uint32(raw[3]), uint16(raw[4])<<8 | uint16(raw[5])
}

// textAfter returns what follows the first marker, or nil if there is none.
func textAfter(text []byte, marker string) []byte {
	_, after, _ := bytes.Cut(text, []byte(marker))
	return after
}

func quotedAfter(text []byte, marker string) []byte {
	value, _, _ := bytes.Cut(textAfter(text, marker), []byte(`"`))
	return value
}

func leadingNumber(text []byte) (n int) {
	for i := 0; i < len(text) && text[i] >= '0' && text[i] <= '9'; i++ {
		n = 10*n + int(text[i]-'0')
	}
	return n
}

// skimReferences reads ids and versions without decoding the rest, which would take more cores than the pool.
func skimReferences(answer []byte) (found []versionName) {
	for rest := textAfter(answer, `{"id":"`); rest != nil; rest = textAfter(rest, `{"id":"`) {
		var name versionName
		name.flight, name.life = skimID(rest)
		rest = textAfter(rest, `version":`)
		name.version = uint16(leadingNumber(rest))
		found = append(found, name)
	}
	return found
}

func appendExtents(dst []byte, plan *geo.Plan) []byte {
	dst = append(dst, `{"extents":[`...)
	for i := range plan.Len() {
		dst = append(appendStandardVolume(dst, plan.Volume(i)), ',')
	}
	dst[len(dst)-1] = ']'
	return dst
}

func appendStandardVolume(dst []byte, v geo.Volume) []byte {
	number := func(before string, x float64) { dst = strconv.AppendFloat(append(dst, before...), x, 'f', -1, 64) }
	if v.Polygon == nil {
		number(`{"volume":{"outline_circle":{"center":{"lng":`, v.Center.Lng)
		number(`,"lat":`, v.Center.Lat)
		number(`},"radius":{"units":"M","value":`, v.RadiusM)
		dst = append(dst, `}}`...)
	} else {
		before := `{"volume":{"outline_polygon":{"vertices":[{"lng":`
		for _, at := range v.Polygon {
			number(before, at.Lng)
			number(`,"lat":`, at.Lat)
			before = `},{"lng":`
		}
		dst = append(dst, `}]}`...)
	}
	if v.FloorM < v.CeilingM && !math.IsInf(v.FloorM, 0) {
		number(`,"altitude_lower":{"reference":"W84","units":"M","value":`, v.FloorM)
		number(`},"altitude_upper":{"reference":"W84","units":"M","value":`, v.CeilingM)
		dst = append(dst, '}')
	}
	if dst = append(dst, '}'); v.End != 0 {
		dst = geo.AppendTimeJSON(append(dst, `,"time_start":{"format":"RFC3339","value":`...), v.Start)
		dst = append(geo.AppendTimeJSON(append(dst, `},"time_end":{"format":"RFC3339","value":`...), v.End), '}')
	}
	return append(dst, '}')
}

// subscribeAll makes standard subscriptions, shared out among the USSs. Few go
// at once, since each answer lists a day of flights.
func (l *Load) subscribeAll(ctx context.Context, usses []*uss, count int, draw func(i int) (area geo.Volume, baseURL string)) error {
	began, undo := time.Now(), make([]func(context.Context) error, count)
	err := inParallel(ctx, 16, func(ctx context.Context, first int) (err error) {
		for i := first; i < count && err == nil; i += 16 {
			area, baseURL := draw(i)
			area.Start, area.End = 0, 0 // for the next 24 hours
			u, path := usses[i%len(usses)], "/dss/v1/subscriptions/"+l.standardID(i, 0)
			body := fmt.Appendf(appendStandardVolume([]byte(`{"extents":`), area), `,"uss_base_url":%q,"notify_for_operational_intents":true}`, baseURL)
			err = u.call(ctx, http.MethodPut, path, body, func(status int, answer []byte) error {
				path += "/" + string(quotedAfter(answer, `"version":"`))
				return expectOK(status, answer)
			})
			undo[i] = func(ctx context.Context) error { return u.call(ctx, http.MethodDelete, path, nil, expectOK) }
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("subscribe: %w", err)
	}
	l.undo = append(l.undo, undo...)
	l.config.sayf("made %d standard subscriptions in %.1f s", count, time.Since(began).Seconds())
	return nil
}

func expectOK(status int, answer []byte) error {
	if status != http.StatusOK {
		return unexpected(status, answer)
	}
	return nil
}

// setUpStandardFanout puts standard subscriptions on the busiest hub, and takes
// their notifications of the native peak, at one URL for each provider.
func setUpStandardFanout(ctx context.Context, l *Load) error {
	usses, err := l.newUSSes()
	if err != nil {
		return err
	}
	inbox, err := l.openInbox()
	if err != nil {
		return err
	}
	area := l.busiestHub()
	return l.subscribeAll(ctx, usses, int(math.Ceil(10_000*l.config.Scale)), func(i int) (geo.Volume, string) {
		return area, fmt.Sprintf("%s/%d", inbox, i%len(usses))
	})
}

// openInbox takes and counts the standard's notifications until the load is closed, and returns its URL.
func (l *Load) openInbox() (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	inbox := &standardInbox{last: map[string]int{}}
	server := &http.Server{Handler: inbox, ReadTimeout: giveUpAfter}
	go func() { _ = server.Serve(listener) }() // It ends only by being closed.
	context.AfterFunc(l.listeners.listening, func() { _ = server.Close() })
	l.findings = append(l.findings, func(m *measurement) {
		inbox.mu.Lock()
		defer inbox.mu.Unlock()
		m.addCount("standard notifications received", inbox.received)
		m.addCount("standard notifications missed", inbox.missed)
	})
	return "http://" + listener.Addr().String(), nil
}

// busiestHub returns the area of the hub query, among many, that meets most others.
func (l *Load) busiestHub() (busiest geo.Volume) {
	var areas []*geo.Plan
	for i := 0; len(areas) < 200 && i < 10_000; i++ {
		if v, atHub := l.metro.Query(traffic.Rand(l.config.Seed, "busiest hub", i)); atHub {
			if area, err := newAnyHeight(v); err == nil {
				areas = append(areas, area)
			}
		}
	}
	most := 0
	for _, a := range areas {
		met := 0
		for _, b := range areas {
			if a.Box(0).Meets(b.Box(0)) {
				met++
			}
		}
		if met > most {
			most, busiest = met, a.Volume(0)
		}
	}
	return busiest
}

func newAnyHeight(v geo.Volume) (*geo.Plan, error) {
	v.FloorM, v.CeilingM = math.Inf(-1), math.Inf(1)
	return geo.NewArea(v)
}

// standardInbox follows the index of the first subscription in each notification.
type standardInbox struct {
	mu               sync.Mutex
	last             map[string]int // by path
	received, missed int
}

func (in *standardInbox) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body := answerBuffers.Get().(*bytes.Buffer)
	defer answerBuffers.Put(body)
	body.Reset()
	if _, err := body.ReadFrom(r.Body); err != nil {
		return
	}
	index := leadingNumber(textAfter(body.Bytes(), `"notification_index":`))
	in.mu.Lock()
	defer in.mu.Unlock()
	in.received, in.missed, in.last[r.URL.Path] = in.received+1, in.missed+max(0, index-in.last[r.URL.Path]-1), index
	w.WriteHeader(http.StatusNoContent)
}
