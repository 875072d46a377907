// Package outbound makes a node's calls to addresses that its callers have chosen.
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

// NewClient returns one that gives a host this long to answer. It uses no proxy.
func NewClient(wait time.Duration) *http.Client {
	return &http.Client{
		Timeout:   wait,
		Transport: &http.Transport{MaxIdleConnsPerHost: 64, IdleConnTimeout: time.Minute, ForceAttemptHTTP2: true, MaxResponseHeaderBytes: 64 << 10},
		// A redirect could lead to a host that is not listed.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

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
