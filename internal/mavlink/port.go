package mavlink

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"net"
	"strconv"
	"strings"
	"sync/atomic"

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

var spoken = &dialect.Dialect{Version: 3, Messages: append([]message.Message{
	&common.MessageHeartbeat{}, &common.MessageStatustext{}, &common.MessageCommandLong{},
}, streams...)}

var errAddress = errors.New("must be udpin:HOST:PORT, udpout:HOST:PORT, tcpin:HOST:PORT, tcp:HOST:PORT or serial:DEVICE:BAUD")

// Port is a Link over UDP, TCP or a serial line. It connects again by itself.
type Port struct {
	node      *gomavlib.Node
	frames    chan frame.Frame
	closed    chan struct{}
	sequences [256]atomic.Uint32
}

// Open opens an address such as udpin:127.0.0.1:14445. An empty host is loopback.
func Open(address string) (*Port, error) {
	where, err := endpoint(address)
	if err != nil {
		return nil, err
	}
	return open(where)
}

func open(where gomavlib.EndpointConf) (*Port, error) {
	p := &Port{frames: make(chan frame.Frame), closed: make(chan struct{}), node: &gomavlib.Node{
		Endpoints: []gomavlib.EndpointConf{where}, Dialect: spoken, OutVersion: gomavlib.V2,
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
	go func() {
		for event := range p.node.Events() {
			if got, ok := event.(*gomavlib.EventFrame); ok {
				select {
				case p.frames <- got.Frame:
				case <-p.closed:
				}
			}
		}
	}()
	return p, nil
}

// Frames yields each frame that comes.
func (p *Port) Frames() <-chan frame.Frame { return p.frames }

// Send implements Link. It uses the drone's own system id, since QGroundControl shows a drone's pilot no other's text.
func (p *Port) Send(system byte, m message.Message) {
	f := &frame.V2Frame{SequenceNumber: byte(p.sequences[system].Add(1)), SystemID: system, ComponentID: byte(common.MAV_COMP_ID_USER1), Message: m}
	if p.node.FixFrame(f) == nil { // Both fail only for a message that is not in the dialect.
		_ = p.node.WriteFrameAll(f)
	}
}

// Close closes the port.
func (p *Port) Close() {
	close(p.closed)
	p.node.Close()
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
