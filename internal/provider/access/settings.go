package access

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
	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/rules/index"
)

const (
	// SettingsPrefix starts the keys that describe this book's own nodes, which a restore leaves alone. Package backup has one too.
	SettingsPrefix = "g1"
	settingsKey    = SettingsPrefix + "s"
	// statementPrefix and a node's name hold that node's statement.
	statementPrefix = SettingsPrefix + "n"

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
	// Stamp is that of the latest rotation: see package logs.
	Stamp uint64 `json:"stamp,omitempty"`
}

// statement is what one node was started with.
type statement struct {
	Settings json.RawMessage `json:"settings"`
	// RetentionUS may differ while nodes are restarted in turn. The longest counts.
	RetentionUS int64 `json:"retention_us"`
}

func ownSettings(config Config) settings {
	check := config.Secret.Check()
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
func (s settings) refuses(own settings) *fail.Error {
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

func wrongSecret() *fail.Error {
	return wrongSetting("secret", "copy it from provider.json or another node")
}

// codeWrongSetting marks the refusal of a node whose settings are not its provider's.
const codeWrongSetting = "wrong_setting"

func wrongSetting(field, remedy string) *fail.Error {
	e := fail.New(http.StatusServiceUnavailable, codeWrongSetting,
		"%s in this node's node.json is not the one that the provider's book was made with: %s, and restart the node", field, remedy)
	e.Field = field
	return e
}

var errUnagreed = fail.New(http.StatusServiceUnavailable, "not_ready",
	"this node has yet to see that a sibling has the same secret and credentials in its node.json; if this lasts, compare them")

// agreement is how this node stands with the settings in its local book. It is immutable.
type agreement struct {
	// settings are the book's, or this node's own while the book has none.
	settings
	// stored is the book's record, or nil.
	stored []byte
	// refusal is nil if the node may serve.
	refusal *fail.Error
}

// readAgreement looks in the local book.
func (g *Gate) readAgreement() agreement {
	var agreed settings
	stored, found, err := g.book.Get(settingsKey)
	if found {
		err = json.Unmarshal(stored, &agreed)
	}
	if !found || err != nil {
		return agreement{settings: g.own, refusal: errUnagreed}
	}
	return agreement{settings: agreed, stored: stored, refusal: agreed.refuses(g.own)}
}

// Unsettled returns why this node's settings keep it from serving, or nil. The
// error has a Field once a fresh book has shown that setting to be wrong.
func (g *Gate) Unsettled() *fail.Error {
	if g.callers.Load().refusal == nil {
		return nil
	}
	return cmp.Or(g.wrongSetting.Load(), errUnagreed)
}

// CheckSettings compares this node's settings with a fresh book's, and gives the book its first.
func (g *Gate) CheckSettings(ctx context.Context) error {
	err := g.agree(ctx)
	refusal, _ := errors.AsType[*fail.Error](err)
	switch {
	case err == nil:
		g.wrongSetting.Store(nil)
	case refusal != nil && refusal.Code == codeWrongSetting && g.wrongSetting.Swap(refusal) == nil:
		g.logger.Error("this node refuses to serve", "field", refusal.Field, "why", refusal.Message)
	}
	return err
}

func (g *Gate) agree(ctx context.Context) error {
	if err := g.logs.FreshBook(ctx); err != nil {
		return err
	}
	if g.callers.Load().stored == nil {
		if matches, err := g.matchesFlights(g.records.Samples); err != nil {
			return fail.Unavailable(fail.TheBook, err)
		} else if !matches {
			return wrongSecret()
		}
	}
	own := g.own.encode()
	stated, _ := json.Marshal(statement{own, g.retention.Microseconds()}) // Both are valid JSON.
	if old, _, _ := g.book.Get(statementPrefix + g.node); !bytes.Equal(old, stated) {
		if err := g.book.Do(ctx, book.Txn{Puts: []book.Put{{Key: statementPrefix + g.node, Value: stated}}, Urgent: true}); err != nil {
			return fail.Unavailable(fail.TheBook, err)
		}
	}
	g.stated.Store(true)
	if g.callers.Load().stored == nil && g.seconded(own) {
		puts, err := g.firstState(ctx)
		if err == nil && g.book.PoolVersion() < g.firstVersion { // Or else a new book would take its first callers by earlier rules.
			err = g.book.PassGate(ctx, g.firstVersion)
		}
		if err == nil {
			puts = append(puts, book.Put{Key: settingsKey, Value: own})
			err = g.book.Do(ctx, book.Txn{Conditions: []book.Condition{book.Absent(settingsKey)}, Puts: puts, Urgent: true})
		}
		if err != nil && !errors.Is(err, book.ErrCondition) { // A sibling may have been first.
			return fail.Unavailable(fail.TheBook, err)
		}
	}
	if refusal := g.callers.Load().refusal; refusal != nil {
		return refusal
	}
	return nil
}

// matchesFlights reports whether the secret gives one of some flights its id, or there are none.
func (g *Gate) matchesFlights(each func(visit func(index.ID, records.Name) bool) error) (bool, error) {
	tried, matched := 0, false
	err := each(func(id index.ID, name records.Name) bool {
		tried++
		own := g.secret.FlightID(name.Operator, name.Flight)
		matched = [8]byte(own[:]) == [8]byte(id[:]) // The rest may bear the provider's brand.
		return !matched && tried < secretSamples
	})
	return matched || tried == 0, err
}

// statements returns those of the book's present nodes, and how many nodes it has.
func (g *Gate) statements() (list []statement, nodes int) {
	for _, party := range g.book.Roster().Parties {
		for _, node := range party.Nodes {
			nodes++
			var s statement
			if value, _, _ := g.book.Get(statementPrefix + node.Name); json.Unmarshal(value, &s) == nil {
				list = append(list, s)
			}
		}
	}
	return list, nodes
}

// seconded reports whether two nodes have stated these settings, or the book has only one.
func (g *Gate) seconded(settings []byte) bool {
	list, nodes := g.statements()
	same := slices.DeleteFunc(list, func(s statement) bool { return !bytes.Equal(s.Settings, settings) })
	return len(same) >= 2 || nodes == 1
}

// RetentionUS is the longest that any node asks for, so that one node's slip deletes nothing.
func (g *Gate) RetentionUS() int64 {
	longest := g.retention.Microseconds()
	list, _ := g.statements()
	for _, s := range list {
		longest = max(longest, s.RetentionUS)
	}
	return longest
}

// followSettings checks the settings until they are agreed, and passes on each rotation of a credential.
func (g *Gate) followSettings(ctx context.Context, rotated func(role, hash string)) {
	saved := maps.Clone(g.own.Credentials)
	g.duties.Every(ctx, settingsInterval, func() {
		now := g.callers.Load()
		if now.refusal != nil || !g.stated.Load() {
			ctx, cancel := context.WithTimeout(ctx, attempts.DutyTimeout)
			defer cancel()
			_ = g.CheckSettings(ctx) // Ready reports the outcome.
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
