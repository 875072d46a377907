package e2e

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/replica/mesh"
)

// What the home provider's operator tells it, and no one else may learn.
const (
	markedID           = "flight-QXJ7ZK2M9W"
	markedDetail       = "customer-VB4HN8TR5C"
	markedOperator     = "operator-LP6YD3GF1S"
	markedSubscription = "watch-WE2KC9UA7N"
	// A login names its operator and its role, which the provider's book has. Its token and other claims are kept nowhere.
	markedLogin = "login-HT5RB8XQ2D"
	markedRole  = "role-ZM3NW7JC4V"
	markedEmail = "email-GK9SF6PY1A"
)

// markersIn lists the markers that data holds: plain, encoded or plainly hashed.
func markersIn(data []byte) (found []string) {
	for _, marker := range []string{markedID, markedDetail, markedOperator, markedSubscription, markedLogin, markedRole, markedEmail} {
		sum := sha256.Sum256([]byte(marker))
		forms := []string{marker[len(marker)-10:], hex.EncodeToString([]byte(marker)), string(sum[:8]), hex.EncodeToString(sum[:8])}
		for skip := range 3 {
			forms = append(forms, base64.StdEncoding.EncodeToString([]byte(marker[skip:][:12])))
		}
		for _, form := range forms {
			if bytes.Contains(data, []byte(form)) {
				found = append(found, marker)
				break
			}
		}
	}
	return found
}

// recording is the plaintext that went one way on some connections.
type recording struct {
	mu   sync.Mutex
	data []byte
}

func (r *recording) Write(p []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.data = append(r.data, p...)
	return len(p), nil
}

func (r *recording) bytes() []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	return bytes.Clone(r.data)
}

// tlsAs speaks the mesh's TLS with the key of one of the test's own nodes.
func tlsAs(t *testing.T, n *pool.Node) *tls.Config {
	key, err := node.ReadKey(filepath.Join(n.Dir, node.KeyFile))
	require.NoError(t, err)
	certificate, err := mesh.Certificate(key)
	require.NoError(t, err)
	return &tls.Config{Certificates: []tls.Certificate{certificate}, NextProtos: []string{mesh.Protocol}, InsecureSkipVerify: true}
}

// recordLink starts a relay for the connections that from dials to another
// node. It records what the dialler sends in out, and what comes back in back.
func recordLink(t *testing.T, from, to *pool.Node, out, back *recording) string {
	listener, err := tls.Listen("tcp", "127.0.0.1:0", tlsAs(t, to))
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	asDialler := tlsAs(t, from)
	relay := func(near net.Conn) {
		defer near.Close()
		far, err := tls.Dial("tcp", to.PeerAddr, asDialler)
		if err != nil {
			return
		}
		defer far.Close()
		go func() {
			_, _ = io.Copy(near, io.TeeReader(far, back))
			_ = near.Close()
		}()
		_, _ = io.Copy(far, io.TeeReader(near, out))
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go relay(near)
		}
	}()
	return listener.Addr().String()
}

// recordLinks records every link, and returns the recordings of those within
// providers and of those between them.
func recordLinks(t *testing.T, p *pool.Pool) (within, between []*recording) {
	for _, from := range p.Nodes {
		routes := map[string]string{}
		for _, to := range p.Nodes {
			out, back := new(recording), new(recording)
			routes[to.Name] = recordLink(t, from, to, out, back)
			if from.Provider == to.Provider {
				within = append(within, out, back)
			} else {
				between = append(between, out, back)
			}
		}
		require.NoError(t, from.SetPeerRoutes(routes))
		from.Args = []string{"--log-level", "debug"}
	}
	return within, between
}

func joined(recordings []*recording) (data []byte) {
	for _, r := range recordings {
		data = append(data, r.bytes()...)
	}
	return data
}

func contentsOf(t *testing.T, dir string) (data []byte) {
	require.NoError(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		text, err := os.ReadFile(path)
		if packed, isNot := gzip.NewReader(bytes.NewReader(text)); isNot == nil { // History's pages are.
			text, err = io.ReadAll(packed)
		}
		data = append(append(data, path...), text...)
		return err
	}))
	return data
}

func TestRivalsNeverSeeFlightDetails(t *testing.T) {
	t.Parallel()
	p := newPool(t, pool.Options{Nodes: 2, Regions: pool.Larkmoor()[:3]})
	within, between := recordLinks(t, p)
	clocks := newTimeMachine(t, p)
	require.NoError(t, p.Start(patient(t)))
	ctx, providers := patient(t), p.Describe().Providers
	home, corvid := providers[0], operator(t, providers[1])

	issued, err := operator(t, home).WithToken(home.Credentials.Provider).IssueCredential(ctx, client.CredentialRequest{Operator: markedOperator})
	require.NoError(t, err)
	issuer := startLoginIssuer(t)
	logins := client.Logins{Issuer: issuer.Issuer(), Audience: issuer.ClientID, Roles: []client.Role{{Name: markedRole}}}
	require.NoError(t, errOf(operator(t, home).WithToken(home.Credentials.Provider).SetLogins(ctx, logins)))
	login := issuer.token(t, markedLogin, jwt.MapClaims{"roles": markedRole, "email": markedEmail})
	own := operator(t, home).WithToken(login)
	file(t, own.WithToken(issued.Token), 1)

	// The flight leaves home's region for Corvid's in two seconds.
	now, downtown, northWest := time.Now(), client.LngLat{-97, 38.5}, client.LngLat{-97.5, 38.9}
	request := client.FlightRequest{Details: json.RawMessage(`{"customer":"` + markedDetail + `"}`), Volumes: []client.Volume{
		{Circle: &client.Circle{Center: downtown, RadiusM: 500}, FloorM: 400, CeilingM: 450, Start: now.Add(-time.Minute), End: now.Add(2 * time.Second)},
		{Circle: &client.Circle{Center: northWest, RadiusM: 500}, FloorM: 400, CeilingM: 450, Start: now.Add(2 * time.Second), End: now.Add(time.Hour)},
	}}
	area := client.QueryRequest{Area: request.Volumes[1].Area()}
	require.NoError(t, own.Do(ctx, client.Request{Method: http.MethodPut, Path: "/v1/subscriptions/" + markedSubscription, Body: area}, nil))
	flight, err := own.File(ctx, markedID, request)
	require.NoError(t, err)
	request.Volumes[1].CeilingM++
	_, err = own.Change(ctx, markedID, flight.Token, request)
	require.NoError(t, err)
	flight, err = own.Activate(ctx, markedID)
	require.NoError(t, err)
	eventually(t, "Corvid takes custody", func() error {
		got, err := own.Flight(ctx, markedID)
		if err == nil && got.Custodian != "corvid" {
			return errors.New("the custodian is " + got.Custodian)
		}
		return err
	})
	position := client.Position{Point: northWest, AltitudeM: 420}
	_, err = own.ReportPosition(ctx, markedID, position)
	require.NoError(t, err)
	_, err = corvid.ReportPositionWithPass(ctx, flight.Reservation, flight.Pass, position)
	require.NoError(t, err)

	answers := []byte(flight.Pass + flight.EndSecret)
	custody, err := corvid.WithToken(providers[1].Credentials.Provider).WatchCustody(ctx)
	require.NoError(t, err)
	for _, kind := range []string{client.EventHeld, client.EventCustody, client.EventPosition} {
		answers = append(answers, nextOf(t, custody, kind).Data...)
	}
	custody.Close()
	for _, rival := range providers[1:] {
		answers = append(answers, askEverything(t, rival, flight, area)...)
	}
	during, place := now.Add(time.Minute), client.Area{Circle: request.Volumes[1].Circle}
	clocks.skip(3*time.Minute, during, place, home)
	for _, rival := range providers[1:] {
		past := provedHistory(t, rival, during, place)
		require.True(t, slices.ContainsFunc(past.Holdings, func(h client.Holding) bool { return h.ID == flight.Reservation }))
		answers = fmt.Appendf(answers, "%+v", *past)
		timeline := client.Request{Method: http.MethodGet, Path: "/v1/reservations/" + flight.Reservation + "/timeline"}
		require.Equal(t, http.StatusNotFound, client.StatusOf(operator(t, rival).WithToken(rival.Credentials.Provider).Do(ctx, timeline, nil)))
	}
	require.Contains(t, string(answers), flight.Reservation)
	require.Empty(t, markersIn(answers), "in rivals' answers")
	_, err = corvid.Flight(ctx, markedID)
	require.Equal(t, http.StatusNotFound, client.StatusOf(err))

	_, err = own.End(ctx, markedID)
	require.NoError(t, err)
	p.Stop()

	// The same search does find the markers where they belong.
	require.Len(t, markersIn(joined(within)), 6, "between the home provider's nodes")
	require.Len(t, markersIn(contentsOf(t, filepath.Join(p.Dir, home.ID))), 6, "on the home provider's disks")
	require.NotEmpty(t, joined(between))

	require.Empty(t, markersIn(joined(between)), "between providers")
	require.NotContains(t, string(joined(between)), issuer.Issuer())
	require.False(t, bytes.Contains(append(contentsOf(t, p.Dir), joined(within)...), []byte(login[len(login)-20:])), "a login's token is saved, logged or passed on")
	for _, n := range p.Nodes {
		log, err := os.ReadFile(filepath.Join(n.Dir, pool.LogFile))
		require.NoError(t, err)
		require.Empty(t, markersIn(log), "in the log of %s", n.Name)
		require.Empty(t, markersIn(contentsOf(t, filepath.Join(n.Dir, node.IndexDir))), "in the index of %s", n.Name)
		if n.Provider != home.ID {
			require.Empty(t, markersIn(contentsOf(t, n.Dir)), "on the disk of %s", n.Name)
		}
	}
}

// askEverything returns the answers that a provider's own credential gets at
// each of its nodes about a rival's flight.
func askEverything(t *testing.T, rival client.PoolProvider, flight *client.Flight, area client.QueryRequest) (answers []byte) {
	c := operator(t, rival).WithToken(rival.Credentials.Provider)
	same := client.FlightRequest{Volumes: flight.Volumes[1:]}
	for i := range rival.Nodes {
		for _, request := range []client.Request{
			{Method: http.MethodPost, Path: "/v1/query", Body: area},
			{Method: http.MethodPost, Path: "/v1/check", Body: same},
			{Method: http.MethodGet, Path: "/v1/reservations/" + flight.Reservation},
			{Method: http.MethodGet, Path: "/v1/flights"},
			{Method: http.MethodGet, Path: "/v1/credentials"},
			{Method: http.MethodGet, Path: "/v1/logins"},
			{Method: http.MethodGet, Path: "/v1/custody"},
			{Method: http.MethodGet, Path: "/v1/status"},
			{Method: http.MethodGet, Path: "/v1/charter"},
			{Method: http.MethodGet, Path: "/v1/backup"},
			{Method: http.MethodGet, Path: "/metrics"},
		} {
			var answer []byte
			require.NoError(t, c.At(i).Do(patient(t), request, &answer), request.Path)
			answers = append(answers, answer...)
		}
		_, err := c.At(i).File(patient(t), "same-sky", same)
		require.NotNil(t, client.Refusal(err), "%v", err)
		answers = fmt.Appendf(answers, "%v %+v", err, *client.Refusal(err))
	}
	return answers
}
