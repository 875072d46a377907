package mavlink

import (
	"bufio"
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/bluenviron/gomavlib/v3"
	"github.com/bluenviron/gomavlib/v3/pkg/dialect"
	"github.com/bluenviron/gomavlib/v3/pkg/dialects/common"
	"github.com/bluenviron/gomavlib/v3/pkg/frame"
	"github.com/bluenviron/gomavlib/v3/pkg/message"
	"github.com/bluenviron/gomavlib/v3/pkg/streamwriter"
	"github.com/stretchr/testify/require"
)

func heartbeatFrom(t require.TestingT, system byte, key *Key) []byte {
	return frameFrom(t, system, key, &common.MessageHeartbeat{SystemStatus: common.MAV_STATE_STANDBY})
}

func frameFrom(t require.TestingT, system byte, key *Key, m message.Message) []byte {
	var wire bytes.Buffer
	frames := &frame.Writer{ByteWriter: &wire, DialectRW: &dialect.ReadWriter{Dialect: heard}}
	sender := streamwriter.Writer{FrameWriter: frames, Version: streamwriter.V2, SystemID: system, ComponentID: 1, Key: key}
	require.NoError(t, errors.Join(frames.DialectRW.Initialize(), frames.Initialize(), sender.Initialize()))
	require.NoError(t, sender.Write(m))
	return wire.Bytes()
}

func TestOnlyTheKeysHolderSpeaksForADroneThatSigns(t *testing.T) {
	simulate(t, func(r *rig) {
		key, err := ParseKey("the fleet's passphrase\n")
		require.NoError(r, err)
		same, err := ParseKey(hex.EncodeToString(key[:]))
		require.NoError(r, err)
		near, far := net.Pipe()
		port, err := open(gomavlib.EndpointCustomClient{Connect: func(context.Context) (net.Conn, error) { return near, nil }}, same)
		require.NoError(r, err)
		defer port.Close()
		isHeard := func(wire []byte) bool {
			_, err := far.Write(wire)
			require.NoError(r, err)
			select {
			case f := <-port.Frames():
				require.IsType(r, &common.MessageHeartbeat{}, f.GetMessage())
				return true
			case <-time.After(time.Second):
				return false
			}
		}
		behind := heartbeatFrom(r, system+1, key)
		r.sleep(30 * time.Second)
		signed := heartbeatFrom(r, system, key)
		require.True(r, isHeard(signed))
		require.False(r, port.Refuses(system))
		require.False(r, isHeard(signed), "a recording")
		require.False(r, isHeard(heartbeatFrom(r, system, nil)))
		require.False(r, isHeard(heartbeatFrom(r, system, &Key{1})))
		require.True(r, port.Refuses(system))
		require.True(r, isHeard(behind), "another drone's timestamps are its own")

		autopilot := frame.Reader{BufByteReader: bufio.NewReader(far), InKey: key}
		require.NoError(r, autopilot.Initialize())
		port.Send(system, &common.MessageStatustext{Text: "signed"})
		_, err = autopilot.Read()
		require.NoError(r, err)
	})
}

func TestThePilotIsToldOfAWrongKey(t *testing.T) {
	simulate(t, func(r *rig) {
		r.refusing.Store(true)
		r.run(Bridge{})
		r.sleep(7 * time.Second)
		require.Equal(r, []string{"Airpact: wrong or no signature, not reporting"}, r.texts)
	})
}

func TestWhichLinksAreOpenToStrangers(t *testing.T) {
	for address, want := range map[string]bool{
		"udpin:0.0.0.0:14445": true, "tcpin:192.0.2.1:5760": true,
		"udpin::14445": false, "tcpin:localhost:5760": false, "udpin:127.0.0.1:14445": false, "tcp:192.0.2.1:5760": false, "serial:COM3:57600": false,
	} {
		require.Equal(t, want, ListensBeyondLoopback(address), address)
	}
}

func TestTimestampsFollowTheSigningGuide(t *testing.T) {
	simulate(t, func(r *rig) {
		key := &Key{1}
		near, far := net.Pipe()
		port, err := open(gomavlib.EndpointCustomClient{Connect: func(context.Context) (net.Conn, error) { return near, nil }}, key)
		require.NoError(r, err)
		defer port.Close()
		isHeard := func(system, link byte, ahead time.Duration) bool {
			recording := frame.Reader{BufByteReader: bufio.NewReader(bytes.NewReader(heartbeatFrom(r, system, key)))}
			wire := frame.Writer{ByteWriter: far}
			require.NoError(r, errors.Join(recording.Initialize(), wire.Initialize()))
			read, err := recording.Read()
			require.NoError(r, err)
			f := read.(*frame.V2Frame)
			f.SignatureLinkID, f.SignatureTimestamp = link, signingTime(time.Now().Add(ahead))
			f.Signature = f.GenerateSignature(key)
			require.NoError(r, wire.Write(f))
			select {
			case <-port.Frames():
				return true
			case <-time.After(time.Second):
				return false
			}
		}
		require.False(r, isHeard(system, 0, -61*time.Second), "a new stream that is over a minute old")
		require.True(r, isHeard(system, 0, 2*time.Minute))
		require.False(r, isHeard(system, 1, 0), "a new stream that is over a minute behind its drone")
		require.True(r, isHeard(system+1, 0, -59*time.Second))

		autopilot := frame.Reader{BufByteReader: bufio.NewReader(far), InKey: key}
		require.NoError(r, autopilot.Initialize())
		port.Send(system, &common.MessageStatustext{Text: "signed"})
		sent, err := autopilot.Read()
		require.NoError(r, err)
		require.Greater(r, sent.(*frame.V2Frame).SignatureTimestamp, signingTime(time.Now().Add(time.Minute)))
	})
}

// Once it is armed, an ArduPilot's timestamp grows by one for each frame, however long the flight.
func TestADroneWhoseTimestampsAreNoClockIsHeardOnceItSignsTheDate(t *testing.T) {
	simulate(t, func(r *rig) {
		key, stamp := &Key{1}, signingTime(time.Now().Add(-10*time.Minute))
		near, far := net.Pipe()
		port, err := open(gomavlib.EndpointCustomClient{Connect: func(context.Context) (net.Conn, error) { return near, nil }}, key)
		require.NoError(r, err)
		defer port.Close()
		isHeard := func(link byte, m message.Message) bool {
			signed, wire := signedBy(r, key, m), frame.Writer{ByteWriter: far}
			stamp++
			signed.SignatureLinkID, signed.SignatureTimestamp = link, stamp
			signed.Signature = signed.GenerateSignature(key)
			require.NoError(r, errors.Join(wire.Initialize(), wire.Write(signed)))
			select {
			case <-port.Frames():
				return true
			case <-time.After(time.Second):
				return false
			}
		}
		dated := func(age time.Duration) message.Message {
			return &common.MessageSystemTime{TimeUnixUsec: uint64(time.Now().Add(-age).UnixMicro())}
		}
		require.False(r, isHeard(0, &common.MessageHeartbeat{}))
		require.False(r, isHeard(0, dated(61*time.Second)), "a recording")
		require.True(r, isHeard(0, dated(0)))
		require.True(r, isHeard(0, &common.MessageHeartbeat{}))
		require.False(r, isHeard(1, &common.MessageHeartbeat{}), "another link shows its own date")
	})
}

func signedBy(t require.TestingT, key *Key, m message.Message) *frame.V2Frame {
	recording := frame.Reader{BufByteReader: bufio.NewReader(bytes.NewReader(frameFrom(t, system, key, m)))}
	require.NoError(t, recording.Initialize())
	read, err := recording.Read()
	require.NoError(t, err)
	return read.(*frame.V2Frame)
}
