package client

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"os"
	"strings"
)

// Pool is the pool.json that `airpact up` writes.
type Pool struct {
	Providers []PoolProvider `json:"providers"`
}

// PoolProvider is one provider of a local pool.
type PoolProvider struct {
	ID     string   `json:"id"`
	Name   string   `json:"name"`
	Region []LngLat `json:"region"`
	// MorePolygons are the region's outlines after its first.
	MorePolygons [][]LngLat      `json:"more_polygons,omitempty"`
	Credentials  PoolCredentials `json:"credentials"`
	Nodes        []PoolNode      `json:"nodes"`
	// CA is the PEM of a private authority that signs its nodes' certificates, if it has one.
	CA string `json:"ca,omitempty"`
}

// PoolCredentials are bearer tokens, good at any node of one provider.
type PoolCredentials struct {
	// Operator may use priority 0.
	Operator string `json:"operator"`
	// Emergency is an operator who may use priorities 0 to 100.
	Emergency string `json:"emergency"`
	// Provider is the provider's own.
	Provider string `json:"provider"`
}

// PoolNode is one node of a local pool.
type PoolNode struct {
	Name string `json:"name"`
	URL  string `json:"url"`
	Dir  string `json:"dir"`
	PID  int    `json:"pid"`
	// Certificate is the PEM of the node's self-signed certificate, if it serves https with one.
	Certificate string `json:"certificate,omitempty"`
}

// ReadPool reads a pool.json file.
func ReadPool(path string) (*Pool, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var pool Pool
	if err := json.Unmarshal(data, &pool); err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return &pool, nil
}

// URLs lists the addresses of the provider's nodes.
func (p PoolProvider) URLs() []string {
	urls := make([]string, len(p.Nodes))
	for i, node := range p.Nodes {
		urls[i] = node.URL
	}
	return urls
}

// TLS returns a Config.TLS that trusts the provider's CA and its nodes' own certificates, or nil if it
// has neither. The system's authorities are trusted too only if nothing else vouches for some node.
func (p PoolProvider) TLS() *tls.Config {
	trusted, needsSystem := p.CA, false
	for _, node := range p.Nodes {
		trusted += "\n" + node.Certificate
		needsSystem = needsSystem || p.CA == "" && node.Certificate == "" && strings.HasPrefix(node.URL, "https:")
	}
	roots := x509.NewCertPool()
	if needsSystem {
		system, _ := x509.SystemCertPool() // Without it, the handshake says what is not trusted.
		roots = cmp.Or(system, roots)
	}
	if !roots.AppendCertsFromPEM([]byte(trusted)) {
		return nil
	}
	return &tls.Config{RootCAs: roots}
}
