package main

// This file has the commands by which a provider says who may call it.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/airpact/airpact/client"
)

// passesPatience waits out a short outage of the pool, which must replace the passes of whoever loses access.
const passesPatience = 30 * time.Second

func credentialsCommand() *cobra.Command {
	return parentCommand("credentials", "Issue and revoke a provider's credentials, and take logins from its issuer",
		credentialsIssueCommand(), credentialsListCommand(), credentialsRevokeCommand(), credentialsConfirmCommand(), credentialsLoginsCommand())
}

func credentialsIssueCommand() *cobra.Command {
	var (
		o    operator
		want client.CredentialRequest
	)
	cmd := &cobra.Command{
		Use:     "issue OPERATOR",
		Short:   "Issue a credential, and print its token",
		Example: "  airpact credentials issue acme --dir corvid --read-only --for 720h > acme.token",
		Args:    cobra.ExactArgs(1),
	}
	flags := cmd.Flags()
	flags.IntVar(&want.MaxPriority, "max-priority", 0, "the highest priority that it may use")
	flags.StringVar(&want.Authority, "authority", "", "the authority in the charter whose restrictions it may publish")
	flags.BoolVar(&want.ReadOnly, "read-only", false, "let it read and watch, and change nothing")
	flags.BoolVar(&want.Custody, "custody", false, "let it use 'airpact custody'")
	flags.BoolVar(&want.Regulator, "regulator", false, "let it use 'airpact incident' and 'airpact conformance', and change nothing")
	life := flags.Duration("for", 0, "how long it lasts, such as 8h (default: until it is revoked)")
	flags.Func("until", "the `TIME` at which it expires, in place of --for", setMoment(&want.Expires))
	return o.providerCommand(cmd, func(ctx context.Context, args []string) error {
		want.Operator = args[0]
		if flags.Changed("for") && want.Expires.IsZero() {
			want.Expires = time.Now().Add(*life).UTC()
		}
		issued, err := o.client.IssueCredential(ctx, want)
		if err != nil {
			return &unsettledError{err, "It may have been issued", timeFlag("until", want.Expires)}
		}
		return o.show(issued, nil, func() { o.sayf("%s", issued.Token) })
	})
}

func credentialsListCommand() *cobra.Command {
	var o operator
	cmd := &cobra.Command{Use: "list", Short: "List the issued credentials", Args: cobra.NoArgs}
	return o.providerCommand(cmd, func(ctx context.Context, _ []string) error {
		issued, err := collect(o.client.Credentials(ctx))
		if err != nil {
			return err
		}
		return o.show(client.CredentialList{Credentials: issued}, nil, func() {
			rows := [][]string{{"ID", "OPERATOR", "EXPIRES", "RIGHTS"}}
			for _, c := range issued {
				expires := "never"
				if !c.Expires.IsZero() {
					expires = c.Expires.Format(timeLayout)
				}
				may := rights(c.MaxPriority, c.Authority, c.ReadOnly, c.Custody)
				if c.Regulator {
					may += ", regulator"
				}
				if c.Unconfirmed {
					may = "none until it is confirmed; then " + may
				}
				rows = append(rows, []string{c.ID, c.Operator, expires, may})
			}
			o.table(rows)
		})
	})
}

func rights(maxPriority int, authority string, readOnly, custody bool) string {
	words := []string{"priority " + strconv.Itoa(maxPriority)}
	if readOnly {
		words[0] = "read-only"
	}
	if custody {
		words = append(words, "custody")
	}
	if authority != "" {
		words = append(words, "authority "+authority)
	}
	return strings.Join(words, ", ")
}

func credentialsRevokeCommand() *cobra.Command {
	o := operator{patience: passesPatience}
	cmd := &cobra.Command{Use: "revoke ID", Short: "Revoke a credential at every node", Args: cobra.ExactArgs(1)}
	return o.providerCommand(cmd, func(ctx context.Context, args []string) error {
		if err := o.client.RevokeCredential(ctx, args[0]); errors.Is(err, client.ErrPassesPending) {
			return fmt.Errorf("%w.\nThe nodes replace them as soon as the pool takes their writes. To learn that they have, run the same command until it succeeds", client.ErrPassesPending)
		} else if err != nil {
			return err
		}
		return o.show(struct{}{}, nil, func() { o.sayf("Revoked %s.", args[0]) })
	})
}

func credentialsConfirmCommand() *cobra.Command {
	var o operator
	cmd := &cobra.Command{
		Use:   "confirm {ID... | --all}",
		Short: "Put back in force the credentials that a restore brought back",
		Long: `A backup cannot know what was revoked after it was made, so its credentials and logins
are refused until they are confirmed. First revoke again those that you had revoked since.`,
	}
	all := cmd.Flags().Bool("all", false, "confirm every credential that waits for it, the F3548 subjects, and the settings for logins")
	return o.providerCommand(cmd, func(ctx context.Context, ids []string) error {
		if *all == (len(ids) > 0) {
			return errors.New("name the credentials, or else give --all")
		}
		logins := new(client.Logins)
		if *all {
			waiting, present, err := unconfirmed(ctx, o.client)
			if err != nil {
				return err
			}
			ids, logins = waiting, present
		}
		for _, id := range ids {
			if err := o.client.ConfirmCredential(ctx, id); err != nil {
				return fmt.Errorf("%s: %w", id, err)
			}
		}
		if logins.Unconfirmed {
			if _, err := o.client.SetLogins(ctx, *logins); err != nil {
				return fmt.Errorf("the settings for logins: %w", err)
			}
		}
		return o.show(struct{}{}, nil, func() { o.sayf("Confirmed %s.", describeAccess(ids, logins)) })
	})
}

// unconfirmed returns the ids of the credentials that wait to be confirmed, and the settings for logins.
func unconfirmed(ctx context.Context, c *client.Client) (ids []string, logins *client.Logins, err error) {
	for issued, err := range c.Credentials(ctx) {
		if err != nil {
			return nil, nil, err
		}
		if issued.Unconfirmed {
			ids = append(ids, issued.ID)
		}
	}
	logins, err = c.Logins(ctx)
	return ids, logins, err
}

func describeAccess(ids []string, logins *client.Logins) string {
	count, others := len(ids), ""
	if slices.Contains(ids, client.AllSubjects) {
		count, others = count-1, " and every F3548 subject"
	}
	if logins.Unconfirmed {
		others += " and the logins from " + logins.Issuer
	}
	return fmt.Sprintf("%d credentials%s", count, others)
}

func credentialsLoginsCommand() *cobra.Command {
	o := operator{patience: passesPatience}
	cmd := &cobra.Command{
		Use:   "logins [FILE]",
		Short: "Show which OpenID Connect issuer's tokens are taken, or set that from a JSON file",
		Long: `Show which OpenID Connect issuer's tokens are taken as credentials. With a file such as
{"issuer": "https://id.example", "audience": "airpact"}, set that at every node.`,
		Args: cobra.MaximumNArgs(1),
	}
	off := cmd.Flags().Bool("off", false, "take no logins")
	return o.providerCommand(cmd, func(ctx context.Context, args []string) (err error) {
		logins := new(client.Logins)
		switch {
		case *off:
			logins, err = o.client.SetLogins(ctx, client.Logins{})
		case len(args) == 0:
			logins, err = o.client.Logins(ctx)
		default:
			var body []byte
			body, err = os.ReadFile(args[0])
			if err == nil { // The node names whatever is wrong in it.
				err = o.client.Do(ctx, client.Request{Method: http.MethodPut, Path: "/v1/logins", Body: bytes.TrimPrefix(body, []byte("\ufeff"))}, logins)
			}
		}
		if err != nil {
			return err
		}
		return o.show(logins, nil, func() {
			if logins.Issuer == "" {
				o.sayf("This provider takes no logins.")
				return
			}
			if logins.Unconfirmed {
				o.sayf("These came from a backup, so no login is taken until they are confirmed or set again.")
			}
			rows := [][]string{{"Issuer", logins.Issuer}, {"Audience", logins.Audience}, {"Keys", logins.KeysURL}, {"Operator", "the claim " + logins.OperatorClaim}}
			for _, r := range logins.Roles {
				rows = append(rows, []string{fmt.Sprintf("%s in %s", r.Name, logins.RolesClaim), rights(r.MaxPriority, r.Authority, r.ReadOnly, r.Custody)})
			}
			o.table(rows)
		})
	})
}
