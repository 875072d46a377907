package receipt

import (
	"context"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/index"
)

// The ways in which Gather fails, besides its barrier's.
var (
	ErrNotHeld = errors.New("this provider has no such live reservation, and a receipt can be had only for one")
	ErrBusy    = errors.New("this node is gathering too many receipts; try again shortly or use another node")
	ErrTooFew  = errors.New("too few providers signed in time; try again shortly, or once the providers that are down are back")
)

const (
	// roundSlack and two round trips, one of them for its barrier, are how long
	// a node is given before another of its provider's is asked.
	roundSlack = 100 * time.Millisecond
	// roundsForAll is how long to wait for more than a majority.
	roundsForAll = 2
	// roundsForCertified is how long a pool on a bare majority is given to sign for the higher tier.
	roundsForCertified = 3
	// maxSkew keeps a witness from spoiling a receipt with a time that JSON cannot hold.
	maxSkew = time.Hour
)

// Gather returns a receipt for the present version of one of this provider's
// entries. It has every provider that answers promptly, and at least a majority.
//
// If providers fail just as an entry is certified, the rest may never see that it was. Its receipt is then for the lower tier.
func (s *Service) Gather(ctx context.Context, id index.ID) (*client.Receipt, error) {
	return s.GatherAfter(ctx, id, s.config.Barrier)
}

// GatherAfter is Gather for a caller that has a fresh read of its own to make, which stands in for the barrier.
//
// That read, the question to a rival and the rival's own barrier take a round trip each, and over the slowest
// links three outlast a request. So rivals are asked first, about the version that this node has. Their
// answers are used only if the fresh index has the same.
func (s *Service) GatherAfter(ctx context.Context, id index.ID, freshRead func(context.Context) error) (*client.Receipt, error) {
	var early *gathering
	if g, err := s.look(id, false); err == nil && g.begin(ctx) == nil {
		early = g
		defer g.forget()
	}
	if err := freshRead(ctx); err != nil {
		return nil, err
	}
	for lower := false; ; early = nil {
		g, err := s.look(id, lower)
		if err != nil {
			return nil, err
		}
		if early != nil && early.isAbout(g) {
			early.entry, early.at, g = g.entry, g.at, early
		} else if err := g.begin(ctx); err != nil {
			return nil, err
		}
		r, err := g.run(ctx)
		if lower = errors.Is(err, errUnseen); !lower && !errors.Is(err, errReplaced) {
			return r, err
		}
	}
}

// look returns a gathering, not yet begun, for the version that this node has. lower keeps it to the lower tier.
func (s *Service) look(id index.ID, lower bool) (*gathering, error) {
	for {
		g := &gathering{Service: s, charter: s.config.Index.Charter(), signed: map[string]client.Witness{}}
		if _, g.own = g.charter.Node(s.config.Node); g.own == nil {
			return nil, ErrTooFew
		}
		g.entry, g.at = s.held(id, g.own.ID)
		if g.entry == nil {
			return nil, ErrNotHeld
		}
		g.certifies = !lower && s.config.IsCertified(g.entry.Granted)
		if !g.certifies || s.certified(g.entry) { // Otherwise it has just been replaced.
			return g, nil
		}
	}
}

var (
	errReplaced = errors.New("the entry has changed, so no one else will sign this version")
	errUnseen   = errors.New("too few have seen the entry certified")
)

// gathering is the work on one version of an entry.
type gathering struct {
	*Service
	charter *charter.Charter
	own     *charter.Provider
	entry   *index.Entry
	at      time.Time
	// certifies says that the receipt is for the higher tier.
	certifies bool
	sum       [32]byte
	signed    map[string]client.Witness // by provider
	answers   chan client.Witness
	open      []question
	// turn picks the node of each provider that is asked first.
	turn int
}

// isAbout reports whether two gatherings ask rivals the same question.
func (g *gathering) isAbout(other *gathering) bool {
	return g.entry.Token == other.entry.Token && g.certifies == other.certifies && g.charter == other.charter
}

// begin asks the rivals. Their answers wait until run takes them.
func (g *gathering) begin(ctx context.Context) error {
	if !g.turns.take(admission.Of(ctx).Name(), 1+g.entry.Plan.SizeBytes()/signatureBytes, gatheringRate(g.charter, g.own)) {
		return ErrBusy
	}
	g.answers, g.turn = make(chan client.Witness, 4*len(g.charter.Providers)), rand.IntN(1<<16)
	g.ask(g.turn)
	return nil
}

func (g *gathering) run(ctx context.Context) (*client.Receipt, error) {
	r := unsigned(g.charter, g.entry, g.certifies)
	g.sum = digest(r)
	g.take(g.sign(g.sum, g.at))
	defer g.forget()
	rounds := time.NewTicker(roundSlack + 2*g.charter.RoundTrip())
	defer rounds.Stop()
	for round := 0; len(g.signed) < len(g.charter.Providers) && (round < roundsForAll || !g.enough()); {
		select {
		case w := <-g.answers:
			g.take(w)
		case <-rounds.C:
			if e, _ := g.held(g.entry.ID, g.entry.Owner); !g.enough() && (e == nil || e.Token != g.entry.Token) {
				return nil, errReplaced
			}
			round++
			if g.certifies && !g.enough() && round >= roundsForCertified && !g.config.IsCertified(math.MaxUint64) {
				return nil, errUnseen
			}
			if round < roundsForAll || !g.enough() {
				g.ask(g.turn + round)
			}
		case <-ctx.Done():
			round = roundsForAll
			if !g.enough() {
				return nil, ErrTooFew
			}
		}
	}
	r.Witnesses = slices.SortedFunc(maps.Values(g.signed), func(a, b client.Witness) int { return strings.Compare(a.Node, b.Node) })
	return r, nil
}

func (g *gathering) enough() bool { return len(g.signed) >= g.charter.Majority() }

func (g *gathering) take(w client.Witness) {
	if provider := witnessOf(g.charter, Format, g.sum, w); provider != "" && w.At.Sub(g.at).Abs() < maxSkew {
		g.signed[provider] = w
	}
}

// ask turns to one node of each rival that has not signed.
func (g *gathering) ask(turn int) {
	for _, p := range g.charter.Providers {
		if _, signed := g.signed[p.ID]; signed || p.ID == g.own.ID {
			continue
		}
		q := question{node: p.Nodes[turn%len(p.Nodes)].Name, nonce: rand.Uint64()}
		g.open = append(g.open, q)
		g.mu.Lock()
		g.asked[q] = g.answers
		g.mu.Unlock()
		g.config.Network.Send(q.node, encode(request{Format, q.nonce, g.entry.ID, g.entry.Token, g.certifies}))
	}
}

func (g *gathering) forget() {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, q := range g.open {
		delete(g.asked, q)
	}
}

func (s *Service) onAnswer(from string, a *answer) {
	q := question{from, a.Nonce}
	s.mu.Lock()
	answers := s.asked[q]
	delete(s.asked, q)
	s.mu.Unlock()
	select {
	case answers <- client.Witness{Node: from, At: time.UnixMicro(a.AtMicros).UTC(), Signature: a.Signature[:]}:
	default: // No one asked, or the next round asks again.
	}
}
