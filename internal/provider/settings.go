package provider

// This file keeps a provider's nodes agreed on what is typed into each one's node.json.
//
// The book holds the agreed settings, and a node whose own differ serves nobody: with
// another secret it would answer 404 for live flights. A book that has none yet takes
// them once two nodes state the same, so one mistyped node cannot set them, and never
// from a node whose secret does not match the flights that the book already has.

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/provider/secret"
	"github.com/airpact/airpact/internal/rules/index"
)

const (
	// settingsPrefix starts the keys that describe this book's own nodes, which a restore leaves alone. Package backup has one too.
	settingsPrefix = "g1"
	settingsKey    = settingsPrefix + "s"
	// statementPrefix and a node's name hold that node's statement.
	statementPrefix = settingsPrefix + "n"

	settingsInterval = 100 * time.Millisecond
	// secretSamples is how many flights a secret is tried on. An earlier release
	// let a node with a wrong secret file some, so one match is enough.
	secretSamples = 1000
)

// settings are what a provider's nodes must agree on. They hold no secret.
type settings struct {
	// Secret is a value that only the right secret gives.
	Secret string `json:"secret"`
	// Credentials has the hash of each built-in credential by its role, and Retired those that they replaced.
	Credentials map[string]string `json:"credentials"`
	Retired     []string          `json:"retired,omitempty"`
	// Stamp is that of the latest rotation: see stamps.go.
	Stamp uint64 `json:"stamp,omitempty"`
}

// statement is what one node was started with.
type statement struct {
	Settings json.RawMessage `json:"settings"`
	// RetentionUS may differ while nodes are restarted in turn. The longest counts.
	RetentionUS int64 `json:"retention_us"`
}

func ownSettings(config Config, s *secret.Secret) settings {
	check := s.Check()
	own := settings{Secret: hex.EncodeToString(check[:]), Credentials: map[string]string{}}
	for role, token := range config.Credentials.ByRole() {
		own.Credentials[role] = hashToken(*token)
	}
	return own
}

func (s settings) encode() []byte {
	value, _ := json.Marshal(s) // It holds only strings and a number.
	return value
}

// refuses returns why a node with the settings own must not serve, or nil.
func (s settings) refuses(own settings) *Error {
	if own.Secret != s.Secret {
		return wrongSecret()
	}
	for role, hash := range own.Credentials {
		if hash != s.Credentials[role] && !slices.Contains(s.Retired, hash) {
			return wrongSetting("credentials."+role, "copy it from provider.json or another node (only 'airpact rotate-credential' changes it)")
		}
	}
	return nil
}

func wrongSecret() *Error {
	return wrongSetting("secret", "copy it from provider.json or another node")
}

// codeWrongSetting marks the refusal of a node whose settings are not its provider's.
const codeWrongSetting = "wrong_setting"

func wrongSetting(field, remedy string) *Error {
	e := failure(http.StatusServiceUnavailable, codeWrongSetting,
		"%s in this node's node.json is not the one that the provider's book was made with: %s, and restart the node", field, remedy)
	e.Field = field
	return e
}

var errUnagreed = failure(http.StatusServiceUnavailable, "not_ready",
	"this node has yet to see that a sibling has the same secret and credentials in its node.json; if this lasts, compare them")

// agreement is how this node stands with the settings in its local book. It is immutable.
type agreement struct {
	// settings are the book's, or this node's own while the book has none.
	settings
	// stored is the book's record, or nil.
	stored []byte
	// refusal is nil if the node may serve.
	refusal *Error
}

// readAgreement looks in the local book.
func (p *Provider) readAgreement() agreement {
	var agreed settings
	stored, found, err := p.book.Get(settingsKey)
	if found {
		err = json.Unmarshal(stored, &agreed)
	}
	if !found || err != nil {
		return agreement{settings: p.own, refusal: errUnagreed}
	}
	return agreement{settings: agreed, stored: stored, refusal: agreed.refuses(p.own)}
}

// Unsettled returns why this node's settings keep it from serving, or nil. The
// error has a Field once a fresh book has shown that setting to be wrong.
func (p *Provider) Unsettled() *Error {
	if p.callers.Load().refusal == nil {
		return nil
	}
	return cmp.Or(p.wrongSetting.Load(), errUnagreed)
}

// CheckSettings compares this node's settings with a fresh book's, and gives the book its first.
func (p *Provider) CheckSettings(ctx context.Context) error {
	err := p.agree(ctx)
	refusal, _ := errors.AsType[*Error](err)
	switch {
	case err == nil:
		p.wrongSetting.Store(nil)
	case refusal != nil && refusal.Code == codeWrongSetting && p.wrongSetting.Swap(refusal) == nil:
		p.logger.Error("this node refuses to serve", "field", refusal.Field, "why", refusal.Message)
	}
	return err
}

func (p *Provider) agree(ctx context.Context) error {
	if err := p.FreshBook(ctx); err != nil {
		return err
	}
	if p.callers.Load().stored == nil {
		if matches, err := p.matchesFlights(p.records.Samples); err != nil {
			return unavailable(theBook, err)
		} else if !matches {
			return wrongSecret()
		}
	}
	own := p.own.encode()
	stated, _ := json.Marshal(statement{own, p.retention.Microseconds()}) // Both are valid JSON.
	if old, _, _ := p.book.Get(statementPrefix + p.node); !bytes.Equal(old, stated) {
		if err := p.book.Do(ctx, book.Txn{Puts: []book.Put{{Key: statementPrefix + p.node, Value: stated}}, Urgent: true}); err != nil {
			return unavailable(theBook, err)
		}
	}
	p.stated.Store(true)
	if p.callers.Load().stored == nil && p.seconded(own) {
		puts, err := restorer{p}.firstState()
		if err == nil {
			puts = append(puts, book.Put{Key: settingsKey, Value: own})
			err = p.book.Do(ctx, book.Txn{Conditions: []book.Condition{book.Absent(settingsKey)}, Puts: puts, Urgent: true})
		}
		if err != nil && !errors.Is(err, book.ErrCondition) { // A sibling may have been first.
			return unavailable(theBook, err)
		}
	}
	if refusal := p.callers.Load().refusal; refusal != nil {
		return refusal
	}
	return nil
}

// matchesFlights reports whether the secret gives one of some flights its id, or there are none.
func (p *Provider) matchesFlights(each func(visit func(index.ID, records.Name) bool) error) (bool, error) {
	tried, matched := 0, false
	err := each(func(id index.ID, name records.Name) bool {
		tried++
		own := p.secret.FlightID(name.Operator, name.Flight)
		matched = [8]byte(own[:]) == [8]byte(id[:]) // The rest may bear the provider's brand.
		return !matched && tried < secretSamples
	})
	return matched || tried == 0, err
}

// statements returns those of the book's present nodes, and how many nodes it has.
func (p *Provider) statements() (list []statement, nodes int) {
	for _, party := range p.book.Roster().Parties {
		for _, node := range party.Nodes {
			nodes++
			var s statement
			if value, _, _ := p.book.Get(statementPrefix + node.Name); json.Unmarshal(value, &s) == nil {
				list = append(list, s)
			}
		}
	}
	return list, nodes
}

// seconded reports whether two nodes have stated these settings, or the book has only one.
func (p *Provider) seconded(settings []byte) bool {
	list, nodes := p.statements()
	same := slices.DeleteFunc(list, func(s statement) bool { return !bytes.Equal(s.Settings, settings) })
	return len(same) >= 2 || nodes == 1
}

// retentionUS is the longest that any node asks for, so that one node's slip deletes nothing.
func (p *Provider) retentionUS() int64 {
	longest := p.retention.Microseconds()
	list, _ := p.statements()
	for _, s := range list {
		longest = max(longest, s.RetentionUS)
	}
	return longest
}

// followSettings checks the settings until they are agreed, and passes on each rotation of a credential.
func (p *Provider) followSettings(ctx context.Context, rotated func(role, hash string)) {
	saved := maps.Clone(p.own.Credentials)
	p.duties.Every(ctx, settingsInterval, func() {
		now := p.callers.Load()
		if now.refusal != nil || !p.stated.Load() {
			ctx, cancel := context.WithTimeout(ctx, attempts.DutyTimeout)
			defer cancel()
			_ = p.CheckSettings(ctx) // Ready reports the outcome.
			return
		}
		for role, hash := range now.Credentials {
			if saved[role] != hash && slices.Contains(now.Retired, saved[role]) && rotated != nil {
				saved[role] = hash
				rotated(role, hash)
			}
		}
	})
}
