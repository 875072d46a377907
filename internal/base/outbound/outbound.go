// Package outbound makes every client with which a node calls outside its pool.
//
// A node sits inside its provider's network, so a caller who could name any address could reach
// what only the node can. The provider therefore lists the hosts, and a call goes to no other.
package outbound

import (
	"cmp"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"
)

var usualPorts = map[string]string{"http": "80", "https": "443"}

// Listed reports whether a URL's host is one of hosts. One that has no port stands for every port.
func Listed(hosts []string, address string) bool {
	parsed, err := url.Parse(address)
	if err != nil {
		return false
	}
	withPort := net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), usualPorts[parsed.Scheme]))
	return slices.ContainsFunc(hosts, func(host string) bool {
		return strings.EqualFold(host, parsed.Hostname()) || strings.EqualFold(host, withPort)
	})
}

// A firewall or a balancer that loses its table leaves a connection open and silent. A request that times out closes
// such a connection under HTTP/1. Under HTTP/2 it ends only its stream, and every later request takes the same way.
// So a connection that has been silent for quietFor is sent a ping, and is closed unless it answers within pingWait.
const quietFor, pingWait = 5 * time.Second, 5 * time.Second

// newTransport returns one that gives up a dead connection. It uses no proxy.
func newTransport() *http.Transport {
	// A dial outlives its request, so it needs limits of its own.
	const dialWait = 10 * time.Second
	return &http.Transport{
		DialContext: (&net.Dialer{Timeout: dialWait}).DialContext, TLSHandshakeTimeout: dialWait,
		MaxIdleConnsPerHost: 64, IdleConnTimeout: time.Minute, MaxResponseHeaderBytes: 64 << 10,
		ForceAttemptHTTP2: true, HTTP2: &http.HTTP2Config{SendPingTimeout: quietFor, PingTimeout: pingWait},
	}
}

// NewClient returns one that gives a host this long to answer. It uses no proxy.
func NewClient(wait time.Duration) *http.Client {
	return &http.Client{Timeout: wait, Transport: newTransport(), CheckRedirect: followNone}
}

// NewProxiedClient returns one for hosts that an administrator has chosen. It uses the environment's proxy.
// Each request needs a deadline.
func NewProxiedClient() *http.Client {
	transport := newTransport()
	transport.Proxy = http.ProxyFromEnvironment
	return &http.Client{Transport: transport, CheckRedirect: followNone}
}

// followNone refuses a redirect, which could lead to a host that nobody agreed to.
func followNone(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }

// Send makes a request of whose answer only the status matters.
func Send(client *http.Client, request *http.Request) (status int, err error) {
	response, err := client.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, 4<<10) // So that the connection can be used again.
	return response.StatusCode, nil
}
