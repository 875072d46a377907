package main

// This file signs a person in at an OpenID Connect issuer, as RFC 8252 describes for a program without a browser of its own.

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/oauth2"

	"github.com/airpact/airpact/internal/base/issuers"
)

func loginCommand() *cobra.Command {
	var config oauth2.Config
	cmd := &cobra.Command{
		Use:   "login ISSUER",
		Short: "Sign in at your provider's OpenID Connect issuer, and print the token",
		Long: `Print a link at which to sign in, and then the token that the issuer gives. The issuer
must let the client redirect to http://127.0.0.1. If the client has a secret, put it in
$AIRPACT_CLIENT_SECRET.`,
		Example: "  export AIRPACT_TOKEN=$(airpact login https://id.corvid.example)",
		Args:    cobra.ExactArgs(1),
	}
	flags := cmd.Flags()
	flags.StringVar(&config.ClientID, "client-id", "airpact", "this program's name at the issuer")
	flags.StringSliceVar(&config.Scopes, "scope", []string{"openid"}, "the scopes to ask for")
	port := flags.Int("port", 0, "the port to be redirected to (default: any that is free)")
	idToken := flags.Bool("id-token", false, "print the ID token, for a provider whose logins have id_tokens set")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		ctx, cancel := context.WithTimeout(cmd.Context(), operatorPatience)
		defer cancel()
		found, err := issuers.Discover(ctx, args[0])
		if err := cmp.Or(err, issuers.CheckURL(found.AuthURL), issuers.CheckURL(found.TokenURL)); err != nil {
			return errors.New(plain("the issuer " + err.Error()))
		}
		config.Endpoint, config.ClientSecret = oauth2.Endpoint{AuthURL: found.AuthURL, TokenURL: found.TokenURL}, os.Getenv("AIRPACT_CLIENT_SECRET")
		token, err := signIn(cmd, config, *port)
		if err != nil {
			return errors.New(plain(err.Error()))
		}
		text := token.AccessToken
		if *idToken {
			text, _ = token.Extra("id_token").(string)
		}
		if text == "" {
			return errors.New("the issuer gave no ID token: add openid to --scope")
		}
		_, err = fmt.Fprintln(cmd.OutOrStdout(), plain(text))
		return err
	}
	return cmd
}

func signIn(cmd *cobra.Command, config oauth2.Config, port int) (*oauth2.Token, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:"+strconv.Itoa(port))
	if err != nil {
		return nil, err
	}
	state, verifier, answers := rand.Text(), oauth2.GenerateVerifier(), make(chan url.Values, 1)
	server := &http.Server{ReadTimeout: 5 * time.Second, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.FormValue("state") != state {
			http.NotFound(w, r)
			return
		}
		fmt.Fprintln(w, "You can close this page, and go back to the terminal.")
		select {
		case answers <- r.Form:
		default: // The page was loaded twice.
		}
	})}
	go func() { _ = server.Serve(listener) }()
	defer func() { _ = server.Close() }()
	config.RedirectURL = "http://" + listener.Addr().String() + "/"
	cmd.PrintErrf("Sign in at this link:\n%s\n", plain(config.AuthCodeURL(state, oauth2.S256ChallengeOption(verifier))))
	select {
	case <-cmd.Context().Done():
		return nil, cmd.Context().Err()
	case answer := <-answers:
		if !answer.Has("code") {
			return nil, fmt.Errorf("the issuer refused: %s %s", answer.Get("error"), answer.Get("error_description"))
		}
		return config.Exchange(cmd.Context(), answer.Get("code"), oauth2.VerifierOption(verifier))
	}
}
