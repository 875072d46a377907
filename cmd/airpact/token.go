package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/serve/f3548/token"
)

// minter holds what a token says unless a request says otherwise.
type minter struct {
	dir, provider, subject, audience, scope string
}

func tokenCommand() *cobra.Command {
	var m minter
	var listen string
	cmd := &cobra.Command{
		Use:   "token",
		Short: "Mint an access token for a local pool's ASTM F3548 API",
		Long: `Print an access token that is good for an hour, signed by a local provider's own issuer.

With --listen, answer /token?sub=&scope=&intended_audience= instead, for
software that fetches its tokens. Any program on this machine can then get one.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			p, err := pool.Open(m.dir)
			if err != nil {
				return err
			}
			m.provider = cmp.Or(m.provider, p.Charter.Providers[0].ID)
			text, err := m.mint()
			if err != nil {
				return err
			} else if listen != "" {
				return m.serve(cmd, listen)
			}
			_, err = fmt.Fprintln(cmd.OutOrStdout(), text)
			return err
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&m.dir, "dir", pool.DefaultDir, "the pool's folder")
	flags.StringVar(&m.provider, "provider", "", "the provider that vouches for the subject (default: the first)")
	flags.StringVar(&m.subject, "sub", "uss1", "the subject, who manages what the token creates")
	flags.StringVar(&m.audience, "aud", "127.0.0.1", "the host at which it will be used")
	flags.StringVar(&m.scope, "scope", token.StrategicCoordination, "the scopes, separated by spaces")
	flags.StringVar(&listen, "listen", "", "a loopback address at which to hand out tokens until interrupted")
	return cmd
}

func (m minter) mint() (string, error) {
	signer, err := pool.Signer(m.dir, m.provider)
	if err != nil {
		return "", err
	}
	return signer.Mint(m.subject, m.audience, m.scope, time.Now().Add(token.MaxLife))
}

func (m minter) serve(cmd *cobra.Command, addr string) error {
	if host, _, _ := net.SplitHostPort(addr); !node.IsLoopback(host) {
		return fmt.Errorf("--listen %q: give a loopback address, such as 127.0.0.1:8085", addr)
	}
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return err
	}
	routes := http.NewServeMux()
	routes.Handle("/token", m)
	server := &http.Server{Handler: routes, ReadTimeout: 5 * time.Second}
	defer context.AfterFunc(cmd.Context(), func() { _ = server.Close() })()
	cmd.PrintErrf("Handing out tokens at http://%s/token. Ctrl-C stops it.\n", listener.Addr())
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (m minter) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	// A web page could otherwise reach it through a name of its own that resolves to loopback.
	if host, _, _ := net.SplitHostPort(r.Host); !node.IsLoopback(host) {
		http.Error(w, "ask at a loopback address", http.StatusForbidden)
		return
	}
	m.subject = cmp.Or(r.FormValue("sub"), m.subject)
	m.audience, m.scope = cmp.Or(r.FormValue("intended_audience"), m.audience), cmp.Or(r.FormValue("scope"), m.scope)
	text, err := m.mint()
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(map[string]any{"access_token": text, "token_type": "Bearer", "expires_in": token.MaxLife.Seconds()})
}
