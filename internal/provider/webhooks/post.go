package webhooks

// This file signs one message, as the Standard Webhooks specification says, and posts it until the receiver takes it.

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"syscall"
	"time"

	standard "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/outbound"
)

const (
	// answerWait is how long one try may take.
	answerWait = 15 * time.Second
	// The pause after a failure doubles from firstPause to longestPause. That is short, since a flag is urgent.
	firstPause, longestPause = 500 * time.Millisecond, 30 * time.Second
)

var (
	errReplaced = errors.New("the webhook has another sender, or is gone")
	errGone     = errors.New("the receiver answered 410; put the webhook again to go on")
)

// send returns nil once the receiver has taken a message.
func (s *sender) send(ctx context.Context, body []byte) error {
	id := "msg_" + rand.Text()
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		if taken, err := s.try(ctx, id, body); taken || err != nil {
			return err
		}
		for left := pause; left > 0; left -= saveInterval {
			if err := s.rest(ctx, min(left, saveInterval), nil); err != nil {
				return err
			}
		}
	}
}

// try returns an error if no further try may follow.
func (s *sender) try(ctx context.Context, id string, body []byte) (taken bool, _ error) {
	// The wait begins before the check, so a node that is paused after that cannot post much later.
	tryCtx, cancel := context.WithTimeout(ctx, answerWait)
	defer cancel()
	if err := s.mayPost(tryCtx); err != nil {
		return false, err
	}
	status, err := s.post(tryCtx, id, body)
	if status/100 == 2 {
		s.progress.LastDelivered = s.now()
		return true, nil
	}
	s.progress.LastFailure = client.WebhookFailure{Time: s.now(), Reason: explain(status, err)}
	if status == http.StatusGone {
		s.progress.Gone = s.hook.Put
		return false, cmp.Or(s.save(ctx), errGone)
	}
	return false, ctx.Err()
}

// mayPost takes a barrier, so no try begins after a deletion, revocation, suspension or change of hosts has been answered.
func (s *sender) mayPost(ctx context.Context) error {
	if err := cmp.Or(s.saveIfDue(ctx), s.config.Access.FreshGrants(ctx)); err != nil {
		return err
	}
	var present hook
	stored, _, err := s.config.Book.Get(s.hook.progressKey())
	if err := cmp.Or(err, s.config.Logs.ReadJSON(Key(s.hook.Operator, s.hook.ID), &present)); err != nil {
		return err
	}
	if present != s.hook || !bytes.Equal(stored, s.stored) {
		return errReplaced
	}
	return s.permits(s.hook)
}

func (s *sender) post(ctx context.Context, id string, body []byte) (status int, err error) {
	signer, err := standard.NewWebhookRaw(s.signingKey(s.hook))
	if err != nil {
		return 0, err
	}
	now := s.now()
	signature, err := signer.Sign(id, now, body)
	if err != nil {
		return 0, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.hook.URL, bytes.NewReader(body))
	if err != nil {
		return 0, err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(standard.HeaderWebhookID, id)
	request.Header.Set(standard.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	request.Header.Set(standard.HeaderWebhookSignature, signature)
	return outbound.Send(s.client, request)
}

// explain never quotes an error, which may hold an address in the provider's network or what the host sent.
func explain(status int, err error) string {
	switch {
	case status/100 == 3:
		return fmt.Sprintf("the receiver answered %d, and redirects are not followed", status)
	case err == nil:
		return fmt.Sprintf("the receiver answered %d", status)
	case errors.As(err, new(*net.DNSError)):
		return "the host's name could not be looked up"
	case errors.As(err, new(*tls.CertificateVerificationError)):
		return "the host's certificate could not be verified"
	case errors.Is(err, context.DeadlineExceeded):
		return fmt.Sprintf("the receiver did not answer within %v", answerWait)
	case errors.Is(err, syscall.ECONNREFUSED):
		return "the host refused the connection"
	}
	return "the connection failed"
}
