package mavlink

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"net"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bluenviron/gomavlib/v3"
	"github.com/bluenviron/gomavlib/v3/pkg/dialect"
	"github.com/bluenviron/gomavlib/v3/pkg/dialects/common"
	"github.com/bluenviron/gomavlib/v3/pkg/frame"
	"github.com/bluenviron/gomavlib/v3/pkg/message"
	"github.com/pion/transport/v2/udp"
)

// streams are the messages that an autopilot must send, besides its heartbeat.
var streams = []message.Message{
	&common.MessageSystemTime{}, &common.MessageGpsRawInt{}, &common.MessageGlobalPositionInt{}, &common.MessageExtendedSysState{},
}

// The library is given only what is spoken. It then leaves what is heard undecoded, as the check of a signature needs it.
var (
	spoken = &dialect.Dialect{Version: 3, Messages: []message.Message{&common.MessageStatustext{}, &common.MessageCommandLong{}}}
	heard  = &dialect.Dialect{Version: 3, Messages: append([]message.Message{&common.MessageHeartbeat{}, &common.MessageGps2Raw{}}, streams...)}
)

var errAddress = errors.New("must be udpin:HOST:PORT, udpout:HOST:PORT, tcpin:HOST:PORT, tcp:HOST:PORT or serial:DEVICE:BAUD")

// Port is a Link over UDP, TCP or a serial line. It connects again by itself.
type Port struct {
	node   *gomavlib.Node
	frames chan frame.Frame
	closed chan struct{}
	key    *Key
	// refusedAt has, for each system, when its autopilot's last frame was refused, in Unix nanoseconds, or 0 if that was taken.
	refusedAt [256]atomic.Int64
	// heardStamps has each system's latest timestamp. An autopilot drops a new stream that is a minute behind its own.
	heardStamps [256]atomic.Uint64

	sending   sync.Mutex // Frames must leave in the order of their timestamps.
	sequences [256]byte
	signedAt  [256]uint64
}

// Open opens an address such as udpin:127.0.0.1:14445. An empty host is loopback.
// With a key, the port signs what it sends, and hears only what is signed.
func Open(address string, key *Key) (*Port, error) {
	where, err := endpoint(address)
	if err != nil {
		return nil, err
	}
	return open(where, key)
}

func open(where gomavlib.EndpointConf, key *Key) (*Port, error) {
	kinds := &dialect.ReadWriter{Dialect: heard}
	if err := kinds.Initialize(); err != nil {
		return nil, err
	}
	p := &Port{key: key, frames: make(chan frame.Frame), closed: make(chan struct{}), node: &gomavlib.Node{
		Endpoints: []gomavlib.EndpointConf{where}, Dialect: spoken, OutVersion: gomavlib.V2, OutKey: key,
		OutSystemID:      1,    // It is required, but Send gives each frame its own.
		HeartbeatDisable: true, // An autopilot could take it for its ground station's, and miss the loss of that.
	}}
	// A connection that a mobile network has forgotten is silent, and never closes. It must be
	// replaced well within the 60 s of silence after which a flight is nonconforming.
	if _, calls := where.(gomavlib.EndpointTCPClient); calls {
		p.node.IdleTimeout = patience
	}
	if err := p.node.Initialize(); err != nil {
		return nil, err
	}
	go p.receive(kinds)
	return p, nil
}

func (p *Port) receive(kinds *dialect.ReadWriter) {
	signatures := verifier{key: p.key, newest: map[stream]uint64{}, latest: &p.heardStamps}
	for event := range p.node.Events() {
		got, ok := event.(*gomavlib.EventFrame)
		if !ok {
			continue
		}
		f, refusedAt := decode(kinds, got.Frame), int64(0)
		if f == nil {
			continue
		}
		if !signatures.accepts(got.Frame, f.Message) {
			refusedAt = time.Now().UnixNano()
		}
		if f.ComponentID == byte(common.MAV_COMP_ID_AUTOPILOT1) {
			p.refusedAt[f.SystemID].Store(refusedAt)
		}
		if refusedAt == 0 {
			select {
			case p.frames <- f:
			case <-p.closed:
			}
		}
	}
}

// decode returns nil for a frame that is damaged, or of another kind.
func decode(kinds *dialect.ReadWriter, f frame.Frame) *frame.V2Frame {
	raw, undecoded := f.GetMessage().(*message.MessageRaw)
	kind := kinds.GetMessage(f.GetMessage().GetID())
	if !undecoded || kind == nil || f.GenerateChecksum(kind.CRCExtra()) != f.GetChecksum() {
		return nil
	}
	_, isV2 := f.(*frame.V2Frame)
	m, err := kind.Read(raw, isV2)
	if err != nil {
		return nil
	}
	return &frame.V2Frame{SequenceNumber: f.GetSequenceNumber(), SystemID: f.GetSystemID(), ComponentID: f.GetComponentID(), Message: m}
}

// Refuses implements Link.
func (p *Port) Refuses(system byte) bool {
	return time.Since(time.Unix(0, p.refusedAt[system].Load())) <= patience
}

// Frames yields each frame that comes.
func (p *Port) Frames() <-chan frame.Frame { return p.frames }

// Send implements Link. It uses the drone's own system id, since QGroundControl shows a drone's pilot no other's text.
func (p *Port) Send(system byte, m message.Message) {
	p.sending.Lock()
	defer p.sending.Unlock()
	p.sequences[system]++
	f := &frame.V2Frame{SequenceNumber: p.sequences[system], SystemID: system, ComponentID: byte(common.MAV_COMP_ID_USER1), Message: m}
	if p.key != nil {
		p.signedAt[system] = max(p.signedAt[system]+1, p.heardStamps[system].Load()+1, signingTime(time.Now()))
		f.IncompatibilityFlag, f.SignatureTimestamp = frame.V2FlagSigned, p.signedAt[system]
	}
	if p.node.FixFrame(f) == nil { // Both fail only for a message that is not in the dialect.
		_ = p.node.WriteFrameAll(f)
	}
}

// Close closes the port.
func (p *Port) Close() {
	close(p.closed)
	p.node.Close()
}

// ListensBeyondLoopback reports whether other machines can send to an address unasked.
func ListensBeyondLoopback(address string) bool {
	kind, rest, _ := strings.Cut(address, ":")
	host, _, _ := net.SplitHostPort(rest) // Open refuses a malformed address.
	isLoopback := host == "" || host == "localhost" || net.ParseIP(host).IsLoopback()
	return (kind == "udpin" || kind == "tcpin") && !isLoopback
}

func endpoint(address string) (gomavlib.EndpointConf, error) {
	kind, rest, _ := strings.Cut(address, ":")
	colon := strings.LastIndexByte(rest, ':')
	number, err := strconv.Atoi(rest[colon+1:])
	switch {
	case colon < 0 || err != nil || number <= 0:
		return nil, errAddress
	case kind == "serial" && colon > 0:
		return gomavlib.EndpointSerial{Device: rest[:colon], Baud: number}, nil
	case number > 65535:
		return nil, errAddress
	}
	hostPort := cmp.Or(rest[:colon], "127.0.0.1") + rest[colon:]
	switch kind {
	case "tcp":
		return gomavlib.EndpointTCPClient{Address: hostPort}, nil
	case "tcpin":
		return gomavlib.EndpointTCPServer{Address: hostPort}, nil
	case "udpout":
		return gomavlib.EndpointCustomClient{Connect: func(ctx context.Context) (net.Conn, error) {
			return asStream((&net.Dialer{}).DialContext(ctx, "udp4", hostPort))
		}}, nil
	case "udpin":
		local, err := net.ResolveUDPAddr("udp4", hostPort)
		return gomavlib.EndpointCustomServer{Listen: func() (net.Listener, error) {
			listener, err := udp.Listen("udp4", local)
			return datagramListener{listener}, err
		}}, err
	}
	return nil, errAddress
}

// datagrams reads UDP as a stream. The library's own UDP endpoints
// drop all but the first frame of a datagram, and a relay may pack several into one.
type datagrams struct {
	net.Conn
	whole *bufio.Reader
}

func asStream(conn net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	return datagrams{conn, bufio.NewReaderSize(conn, 1<<16)}, nil
}

func (d datagrams) Read(p []byte) (int, error) { return d.whole.Read(p) }

type datagramListener struct{ net.Listener }

func (l datagramListener) Accept() (net.Conn, error) { return asStream(l.Listener.Accept()) }
