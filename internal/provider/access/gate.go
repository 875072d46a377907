// Package access says who may call a provider, and with what rights.
//
// A credential that has leaked must stop at every node as soon as its revocation is answered. But a node's
// copy of the book may be behind, may have lost writes, or may come from a backup that is older than the
// revocation. So a Gate checks each token behind a barrier of the book (callers.go), keeps in the node's
// folder what the book cannot say once it has lost writes (aside.go, cuts.go, revocations.go), and takes nothing that a
// backup brings until the provider has confirmed it (restore.go).
//
//	Kinds of credential  credentials.go, revoke.go, reissue.go, logins.go, rotate.go, keyproof.go
//	Operators            operators.go, operators_early.go, subjects.go
//	The nodes            settings.go, events.go, ended.go
package access

import (
	"context"
	"log/slog"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/issuers"
	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/backup"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/provider/logs"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/provider/secret"
	"github.com/airpact/airpact/internal/rules/index"
)

// LostCredential and a credential's id stand for the name of its operator in Seals, if the book has lost that credential.
const LostCredential = "#"

// EveryLogin stands in Seals for every operator that a login may name, which is each but the built-in ones.
const EveryLogin = "*"

// IsBuiltIn reports whether an operator is that of a built-in credential.
func IsBuiltIn(operator string) bool { return slices.Contains(builtInOperators, operator) }

// Seals takes back the passes and end secrets that a credential could have read.
type Seals interface {
	// Order returns the records that order new seals for an operator's flights.
	Order(operator string) []book.Put
	// Pending returns the operators that have an order in the local book.
	Pending() (operators []string, err error)
	// Finish carries out some operators' orders, or says that this is still to do.
	Finish(ctx context.Context, operators ...string) error
	// Missing returns those of the wanted operators that have a flight with no seal.
	Missing(ctx context.Context, wanted func(operator string) (bool, error)) (operators []string, err error)
}

// Holdings says how much sky each operator holds.
type Holdings interface {
	// Holders is true for each operator that holds any. The caller may change it.
	Holders() map[string]bool
	HeldBy(operators []string) []client.Usage
}

// Config is what a Gate is made of. provider.Config describes the fields that it shares.
type Config struct {
	Node          string
	Secret        *secret.Secret
	Credentials   client.PoolCredentials
	Rotated       func(role, hash string)
	Folder        string
	Cuts          *Cuts
	Revocations   *Revocations
	ReplacesABook bool
	FirstVersion  versions.Pool
	Retention     time.Duration

	Proposer *attempts.Proposer
	Book     *book.Book
	Logs     *logs.Pair
	Seals    Seals
	Logger   *slog.Logger
}

// Gate decides on a provider's callers at one node. It is safe for concurrent use.
type Gate struct {
	id, node      string
	secret        *secret.Secret
	own           settings // as this node was given them
	rotated       func(role, hash string)
	retention     time.Duration
	replacesABook bool
	firstVersion  versions.Pool

	proposer *attempts.Proposer
	index    *index.Index
	log      attempts.Log
	clock    func() time.Time
	book     *book.Book
	records  records.Store
	logs     *logs.Pair
	seals    Seals
	logger   *slog.Logger

	// Start sets these.
	backups  *backup.Keeper
	holdings Holdings
	duties   *attempts.Duties

	loginKeys    *issuers.Keys
	aside        aside
	revocations  *Revocations
	callers      atomic.Pointer[callers]
	wrongSetting atomic.Pointer[fail.Error]
	stated       atomic.Bool // the book has the settings that this node was started with
}

// New reads the node's folder. The Gate cannot be used before Start, which takes the parts that are built on it.
func New(c Config) (*Gate, error) {
	g := &Gate{
		id: c.Proposer.Provider, node: c.Node, secret: c.Secret, own: ownSettings(c), rotated: c.Rotated,
		retention: c.Retention, replacesABook: c.ReplacesABook, revocations: c.Revocations, firstVersion: c.FirstVersion,
		proposer: c.Proposer, index: c.Proposer.Index, log: c.Proposer.Log, clock: c.Proposer.Now,
		book: c.Book, records: records.Store{Book: c.Book}, logs: c.Logs, seals: c.Seals, logger: c.Logger,
	}
	if err := g.aside.open(c.Folder, c.Cuts, c.Logger); err != nil {
		return nil, err
	}
	savedKeys := ""
	if c.Folder != "" {
		savedKeys = filepath.Join(c.Folder, "login-keys")
	}
	g.loginKeys = issuers.NewKeys(c.Logger, savedKeys)
	return g, nil
}

// Start follows the book until ctx ends and stop has been called.
func (g *Gate) Start(ctx context.Context, duties *attempts.Duties, backups *backup.Keeper, holdings Holdings) (stop func()) {
	g.duties, g.backups, g.holdings = duties, backups, holdings
	unwatch, stopLogging := g.watchCallers(), g.followEvents(ctx)
	g.followSettings(ctx, g.rotated)
	stopKeeping, stopLevelling := g.keepAside(ctx), g.keepRevocations(ctx)
	return func() {
		stopKeeping()
		stopLevelling()
		unwatch()
		stopLogging()
	}
}

// BookIsOpen is false while the local book is new, or waits for a restore.
func (g *Gate) BookIsOpen() bool { return g.callers.Load().stored != nil && !g.backups.Closed() }

// Retention is how long the provider keeps its records.
func (g *Gate) Retention() time.Duration {
	return time.Duration(g.RetentionUS()) * time.Microsecond
}
