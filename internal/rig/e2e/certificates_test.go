package e2e

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/bucket"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/node"
)

// authority is a private certificate authority, whose files are in one folder.
type authority struct {
	t                     *testing.T
	root, cert, secretKey string // paths
	signer                tls.Certificate
}

func newAuthority(t *testing.T) *authority {
	dir := t.TempDir()
	a := &authority{t: t, root: filepath.Join(dir, "ca.crt"), cert: filepath.Join(dir, "node.crt"), secretKey: filepath.Join(dir, "node.key")}
	a.signer = a.write(a.root, filepath.Join(dir, "ca.key"), &x509.Certificate{
		Subject: pkix.Name{CommonName: "A private CA"}, IsCA: true, BasicConstraintsValid: true, NotAfter: time.Now().AddDate(5, 0, 0),
	})
	a.renew(90)
	return a
}

// renew replaces the nodes' certificate and its key, and returns when it will expire.
func (a *authority) renew(days int) time.Time {
	return a.write(a.cert, a.secretKey, &x509.Certificate{
		IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotAfter: time.Now().AddDate(0, 0, days),
	}).Leaf.NotAfter
}

func (a *authority) write(certFile, keyFile string, template *x509.Certificate) tls.Certificate {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(a.t, err)
	template.NotBefore = time.Now().AddDate(0, 0, -80)
	issuer := a.signer
	if template.IsCA {
		issuer = tls.Certificate{Leaf: template, PrivateKey: key}
	}
	der, certErr := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	keyDER, keyErr := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(a.t, errors.Join(certErr, keyErr,
		os.WriteFile(certFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), 0o600),
		os.WriteFile(keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), 0o600)))
	pair, err := tls.LoadX509KeyPair(certFile, keyFile)
	require.NoError(a.t, err)
	return pair
}

// start founds a pool of one provider, corvid, whose nodes serve the authority's certificate.
func (a *authority) start(nodes int) (*pool.Pool, string) {
	t, home := a.t, a.t.TempDir()
	dir, first := filepath.Join(home, "corvid"), filepath.Join(home, node.FirstCharterFile)
	args := []string{"init", "provider", "--dir", dir, "--id", "corvid", "--tls-cert", a.cert, "--tls-key", a.secretKey, "--ca", a.root}
	for i := range nodes {
		args = append(args, "--node", newPlace(t, fmt.Sprint("corvid-", i+1)))
	}
	airpact(t, args...)
	airpact(t, "init", "charter", "--name", "private", "--out", first, filepath.Join(dir, pool.CardFile))
	airpact(t, "init", "join", "--dir", dir, first)
	p, err := pool.Open(home)
	require.NoError(t, err)
	adopt(t, p, binary(t))
	shipTo(t, bucket.Address{Store: home}, p.Nodes...) // Its nodes then have every metric.
	require.NoError(t, p.Start(patient(t)))
	return p, dir
}

// contents returns the names in a provider's folder, and the text of the files that are directly in it.
func contents(t *testing.T, dir string) map[string]string {
	found := map[string]string{}
	require.NoError(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		} else if entry.Name() == node.DataDir {
			return fs.SkipDir
		}
		found[path] = ""
		if !entry.IsDir() && filepath.Dir(path) == dir {
			text, err := os.ReadFile(path)
			found[path] = string(text)
			return err
		}
		return nil
	}))
	return found
}

func TestCommandsAndRenewalsUnderAPrivateAuthority(t *testing.T) {
	t.Parallel()
	a := newAuthority(t)
	p, dir := a.start(3)
	c := operator(t, memberOf(t, dir))
	load := startTraffic(t, map[string]*client.Client{"corvid": c})

	// A renewal needs no restart, and neither a broken file nor SIGHUP stops the node.
	n := p.Nodes[1]
	require.NoError(t, os.WriteFile(a.cert, []byte("half written"), 0o600))
	require.NoError(t, syscall.Kill(n.PID(), syscall.SIGHUP))
	awaitLogLine(t, n, "the last good one stays")
	requireHealthy(t, n)
	expires := a.renew(200)
	eventually(t, "the node serves the new certificate", func() error {
		conn, err := tls.Dial("tcp", strings.TrimPrefix(n.URL, "https://"), memberOf(t, dir).TLS())
		require.NoError(t, err)
		defer conn.Close()
		if got := conn.ConnectionState().PeerCertificates[0].NotAfter; !got.Equal(expires) {
			return fmt.Errorf("it expires at %v", got)
		}
		return nil
	})

	// HAProxy checks health with OPTIONS.
	balancer := &http.Client{Transport: &http.Transport{TLSClientConfig: memberOf(t, dir).TLS(), DisableKeepAlives: true}}
	check, err := http.NewRequestWithContext(patient(t), http.MethodOptions, n.URL+"/readyz", nil)
	require.NoError(t, err)
	eventually(t, "the node tells its balancer that it is ready", func() error {
		answer, err := balancer.Do(check)
		require.NoError(t, err)
		require.NoError(t, answer.Body.Close())
		if answer.StatusCode == http.StatusServiceUnavailable {
			return errors.New(answer.Status)
		}
		require.Equal(t, http.StatusOK, answer.StatusCode)
		return nil
	})

	// A folder that knows no authority: commands fail and change nothing, until they are given it.
	m, err := pool.OpenMember(dir)
	require.NoError(t, err)
	m.CA = ""
	require.NoError(t, errors.Join(m.Save(), m.WriteFile()))
	before := contents(t, dir)
	refused(t, "unknown authority", "charter", "add-node", "--dir", dir, newPlace(t, "corvid-4"))
	refused(t, "letters, digits", "charter", "add-node", "--dir", dir, "--ca", a.root, newPlace(t, "../corvid-4"))
	refused(t, "must match", "charter", "add-node", "--dir", dir, "--ca", a.root, newPlace(t, "corvid 4"))
	require.Equal(t, before, contents(t, dir))

	n.Kill() // Each command tries this one first.
	backup := filepath.Join(t.TempDir(), "book.backup")
	for _, command := range [][]string{
		{"flights"}, {"status"}, {"charter", "show"}, {"backup", backup}, {"charter", "rotate-key"}, {"rotate-credential"},
	} {
		airpact(t, append(command, "--dir", dir, "--ca", a.root)...)
	}
	refused(t, "is in use", "restore", backup, "--dir", dir, "--ca", a.root)
	airpact(t, "charter", "add-node", "--dir", dir, "--ca", a.root, newPlace(t, "corvid-4"))
	airpact(t, "charter", "show", "--dir", dir) // The folder has kept the authority.
	load.awaitMore(t, []string{"corvid"})
	requireAllBlock(t, load.finish(t), c)
}

func awaitLogLine(t *testing.T, n *pool.Node, words string) (line string) {
	t.Helper()
	eventually(t, n.Name+" logs "+words, func() error {
		text, err := os.ReadFile(filepath.Join(n.Dir, pool.LogFile))
		for line = range strings.Lines(string(text)) {
			if strings.Contains(line, words) {
				return nil
			}
		}
		return errors.Join(err, errors.New("it has not"))
	})
	return line
}

func TestANodeOnAnotherMachineWaitsForItsNewKey(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p := startPool(t, pool.Options{Nodes: 1, Regions: pool.Larkmoor()[:3]})
	clients := operators(t, p.Describe())
	load := startTraffic(t, clients)
	n, office := p.Node("skyledger-1"), t.TempDir()
	for _, name := range []string{"provider.json", pool.ProviderKeyFile, node.FirstCharterFile} {
		require.NoError(t, os.Link(filepath.Join(p.Dir, "skyledger", name), filepath.Join(office, name)))
	}
	airpact(t, "charter", "rotate-key", "--dir", office, n.Name)
	awaitNode(t, n, "waits for its key", func(s *client.Status) bool { return strings.Contains(s.Index.Waiting, "its new key") })
	for _, name := range []string{node.KeyFile + node.NextSuffix, node.CharterFile} {
		require.NoError(t, os.Rename(filepath.Join(office, n.Name, name), filepath.Join(n.Dir, name)))
	}
	awaitNode(t, n, "votes again", votes)
	load.awaitMore(t, []string{"skyledger", "corvid", "halden"})
	requireAllBlock(t, load.finish(t), clients["skyledger"])
}
