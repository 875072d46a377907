package node

// This file stops one side of a split, once each side is a pool that no longer hears the other.
//
// Three providers of five remove the two that a long cut has hidden, and those found a successor. Or a liar cuts four providers
// into pairs, and one pair signs the other's removal with it. Both sides would go on clearing the same sky, even once the cut has healed.
//
// So a pool that has left providers without their certified consent goes on asking them whom their pools list. That is
// a successor, or a pool that has forfeited, which asks its own members too. No other pool asks, so nobody's word can stop one.
// Each answer comes from a log that has just been proved fresh. If this node's log is fresh afterwards, and its charter has lacked one
// of those providers throughout, there are two pools. It then stops for good, on the word of two providers, since one may lie.
//
// Anybody may ask (parting_answers.go), and an answer counts under any key that its provider has signed for (key_history.go).
// Package splits has the model.
//
// The other side may be just the liar and one honest provider. The word of one removed provider is enough in the two cases
// where that is so, but only in a pool that has forfeited.
// A removed liar can say the same, but a stop that an administrator ends is better than one sky cleared twice.
//
//   - That provider left a pool of three.
//   - This pool has three providers, and one is silent. It may have stopped for this very fork, as may its like on the other side.

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/replica/mesh"
	"github.com/airpact/airpact/internal/rules/charter"
)

const (
	partedFile           = "parted.json"            // the providers that showed this node another pool
	dismissedPartingFile = "dismissed-parting.json" // a partedFile that an administrator has renamed

	partingInterval = 3 * time.Second
	maxAnswerBytes  = 1 << 20
	// patientRounds is how many rounds in a row must show another pool, if that one is expected to stop first.
	patientRounds = 5
)

// parting asks for one node.
type parting struct {
	removal   *removalNote
	provider  string // this node's
	routes    map[string]string
	dismissed []string
	fresh     freshRead
	visit     func(context.Context, mesh.Peer) (net.Conn, ed25519.PublicKey, error)
	// rounds counts those in a row that have shown another pool.
	rounds int
}

// testimony is one node's answer.
type testimony struct {
	key     ed25519.PublicKey
	members []string
	descent
}

// originOf covers only what every release reads alike.
func originOf(first *charter.Charter) mesh.Origin {
	text := []byte("airpact origin 1\n" + first.Pool)
	for _, p := range first.Providers {
		text = append(text, p.Key...)
	}
	return sha256.Sum256(text)
}

func errParted(by []string) error {
	return fmt.Errorf("by the word of %s, others go on clearing flights with a provider that this node's pool lacks, so it must not run again: "+
		"see 'Two pools for one sky' in docs/runbooks/governance.md", strings.Join(by, " and "))
}

// readParting returns the providers whose word no longer counts, or an error if the node has been stopped.
func readParting(dir string) (dismissed []string, err error) {
	var by []string
	if err := ReadJSON(within(dir, partedFile), &by); !errors.Is(err, os.ErrNotExist) {
		return nil, errors.Join(errParted(by), err)
	}
	if err := ReadJSON(within(dir, dismissedPartingFile), &dismissed); !errors.Is(err, os.ErrNotExist) {
		return dismissed, err
	}
	return nil, nil
}

// watchParting answers whoever asks, and asks for as long as there may be another pool.
func (n *node) watchParting(ctx context.Context) {
	p := &parting{removal: n.removal, provider: n.config.Provider, routes: n.config.PeerRoutes, dismissed: n.dismissedParting, visit: n.mesh.Visit}
	p.fresh = func(ctx context.Context) (*charter.Charter, error) {
		resets := n.indexLog.Resets()
		err := n.indexLog.Barrier(ctx)
		c := n.index.Charter()
		if n.indexLog.Resets() != resets { // A rebuild starts from an old charter.
			return nil, replica.ErrUndone
		}
		return c, err
	}
	shared := p.fresh.sharedOnceASecond()
	n.mesh.Network(mesh.Parting).Listen(nil, nil, func(_ string, conn net.Conn) { answerParting(ctx, conn, shared, n.options.Dir) })
	for tick := time.Tick(partingInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		if !p.hasForfeited() && len(leftBehind(n.index.Charter())) == 0 {
			continue
		}
		if by := p.witnesses(ctx); by != nil {
			n.stop(errors.Join(errParted(by), WriteJSON(n.path(partedFile), by)))
			return
		}
	}
}

func (p *parting) hasForfeited() bool { return p.removal.get().ForfeitedAt != 0 }

// witnesses makes one round of questions. It returns the providers that are in another pool, or nil if this node is to go on.
func (p *parting) witnesses(ctx context.Context) []string {
	earlier := p.rounds
	p.rounds = 0
	own, stale := p.fresh(ctx)
	if own == nil {
		return nil
	}
	// A visit shows this node's notices. A successor that has no majority still has drones in the air, so it visits too.
	asked, removed := p.whomToAsk(own)
	heard := make([]*testimony, len(asked))
	var asking sync.WaitGroup
	for i, provider := range asked {
		asking.Go(func() { heard[i] = p.wordOfAStranger(ctx, provider, own) })
	}
	asking.Wait()
	if stale != nil {
		return nil
	}
	var by []string
	isPatient := false
	for i, word := range heard {
		if word != nil {
			by, isPatient = append(by, asked[i].ID), isPatient || word.stopsBefore(own)
		}
	}
	if !p.believes(ctx, by, removed, own) {
		return nil
	}
	if now, err := p.fresh(ctx); err != nil || now.Amendments != own.Amendments { // The stranger may just have been admitted.
		return nil
	}
	if p.rounds = earlier + 1; isPatient && p.rounds < patientRounds {
		return nil
	}
	return by
}

// whomToAsk also returns those of them whose removal has cost this pool the tier.
func (p *parting) whomToAsk(own *charter.Charter) (asked []charter.Provider, removed leavers) {
	behind := leftBehind(own)
	if p.hasForfeited() {
		asked = slices.Clone(own.Providers)
		removed = p.removal.get().Left.after(own, own) // The log may have admitted one of them again.
		removed = slices.DeleteFunc(removed, func(l leaver) bool { return behind.find(l.Provider.ID) >= 0 })
	}
	for _, l := range slices.Concat(removed, behind) {
		asked = append(asked, l.Provider)
	}
	return slices.DeleteFunc(asked, func(provider charter.Provider) bool { return slices.Contains(p.dismissed, provider.ID) }), removed
}

// stopsBefore reports whether the other pool is the one to stop, if it can hear this one. Then only one side need stop.
func (word *testimony) stopsBefore(own *charter.Charter) bool {
	if len(leftBehind(own)) == 0 {
		return word.IsSuccessor
	}
	mine := idsOf(own)
	shared := slices.DeleteFunc(slices.Clone(mine), func(id string) bool { return !slices.Contains(word.members, id) })
	if len(shared) > 1 { // It still lists this pool's founders, so their notices will stop it.
		return true
	}
	isSmaller := cmp.Or(len(word.members)-len(mine), slices.Compare(mine, word.members)) < 0
	return word.IsSuccessor && isSmaller
}

// believes reports whether the word of some providers is enough.
func (p *parting) believes(ctx context.Context, by []string, left leavers, own *charter.Charter) bool {
	if len(by) != 1 {
		return len(by) > 1
	}
	switch i := left.find(by[0]); {
	case i < 0: // It stays in this pool, or an earlier pool had it.
		return false
	case left[i].OfThree:
		return true
	case len(own.Providers) != 3:
		return false
	}
	return slices.ContainsFunc(own.Providers, func(rival charter.Provider) bool { return p.isSilent(ctx, rival, own) })
}

// isSilent reports whether none of a rival's nodes answers.
func (p *parting) isSilent(ctx context.Context, rival charter.Provider, own *charter.Charter) bool {
	return rival.ID != p.provider && len(p.askAll(ctx, rival, own)) == 0
}

// wordOfAStranger returns the answer of one of a provider's nodes whose pool has a provider that own lacks, or nil.
func (p *parting) wordOfAStranger(ctx context.Context, provider charter.Provider, own *charter.Charter) *testimony {
	for _, word := range p.askAll(ctx, provider, own) {
		if slices.ContainsFunc(word.members, func(id string) bool { return own.Provider(id) == nil }) {
			return word
		}
	}
	return nil
}

// askAll asks at the addresses of all a provider's nodes, and returns the answers that came under keys of that provider's.
func (p *parting) askAll(ctx context.Context, provider charter.Provider, own *charter.Charter) []*testimony {
	heard := make([]*testimony, len(provider.Nodes))
	var asking sync.WaitGroup
	for i, listed := range provider.Nodes {
		asking.Go(func() { heard[i] = p.ask(ctx, provider.ID, listed, own) })
	}
	asking.Wait()
	heard = slices.DeleteFunc(heard, func(word *testimony) bool { return word == nil })
	var pooled keyHistory // A new node may lack an update that its sibling has.
	for _, word := range heard {
		pooled = pooled.with(word.Keys...)
	}
	keys := pooled.nodeKeys(provider)
	return slices.DeleteFunc(heard, func(word *testimony) bool {
		return !slices.ContainsFunc(keys, func(key ed25519.PublicKey) bool { return key.Equal(word.key) })
	})
}

// ask returns the answer of whoever is at a node's address, or nil.
func (p *parting) ask(ctx context.Context, provider string, listed charter.Node, own *charter.Charter) *testimony {
	ctx, cancel := context.WithTimeout(ctx, changesTimeout(own))
	defer cancel()
	conn, key, err := p.visit(ctx, mesh.Peer{Name: listed.Name, Provider: provider, Addr: cmp.Or(p.routes[listed.Name], listed.PeerAddr), Key: listed.Key})
	if err != nil {
		return nil
	}
	defer conn.Close()
	word, decoder := &testimony{key: key}, json.NewDecoder(io.LimitReader(conn, maxAnswerBytes))
	if decoder.Decode(&word.members) != nil {
		return nil
	}
	_ = decoder.Decode(&word.descent) // Without it, the answer counts only under a key that this node knows.
	word.Keys = slices.DeleteFunc(word.Keys, func(u *charter.Update) bool { return u == nil || u.Provider != provider })
	return word
}
