package index

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"sort"
	"sync"

	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
)

// Sky is first come, first served, so a rival could book a provider's hub for months. A provider
// therefore registers its pads, and others' ordinary plans stay out of them (registered_pads_bar.go).
// This file keeps the register, and registered_pads_admit.go says which pads may enter it.

// Limits on a pad.
const (
	MaxPadRadiusM = 50
	MaxPadHeightM = 60
	MaxPadGuests  = 32
	MaxPadGroup   = 1_000_000
)

// Pad is a registered pad. It is immutable.
type Pad struct {
	// ID is unique among its owner's pads.
	ID    ID
	Owner string
	// Space is one circle, whose times no verdict looks at.
	Space *geo.Plan
	// Guests are the other providers that may use it.
	Guests []string
	// Group, unless it is 0, keeps it for some of the owner's operators. Only the owner's book says which.
	Group int
	// since is the Seq at which it was first registered.
	since uint64
}

func (p *Pad) fields(k *codec) {
	k.array(p.ID[:])
	k.plan(&p.Space)
	list(k, &p.Guests, MaxPadGuests, k.text)
	number(k, &p.Group)
}

func (p *Pad) equal(other *Pad) bool {
	same := geo.SameOutline(p.Space, 0, other.Space, 0) && p.Space.Extent(0) == other.Space.Extent(0)
	return same && p.Group == other.Group && slices.Equal(p.Guests, other.Guests)
}

// padRegister is an immutable set of pads. They are small, so sorting them by latitude finds those near a box.
type padRegister struct {
	// pads are in the order of their boxes' south sides, and boxes[i] is that of pads[i].
	pads  []*Pad
	boxes []geo.Box
	// tallest is the most that any box spans from south to north.
	tallest int32
	digest  func() [32]byte
}

func newPadRegister(pads []*Pad) *padRegister {
	g := &padRegister{pads: pads, boxes: make([]geo.Box, len(pads))}
	for i, p := range pads {
		g.boxes[i] = p.Space.Box(0)
		g.tallest = max(g.tallest, g.boxes[i].North-g.boxes[i].South)
	}
	g.digest = sync.OnceValue(func() [32]byte {
		k := new(codec)
		k.pads(&pads)
		return sha256.Sum256(k.buf)
	})
	return g
}

func (k *codec) pads(v *[]*Pad) {
	list(k, v, charter.MaxProviders*charter.MaxPads, func(p **Pad) {
		if k.reading {
			*p = new(Pad)
		}
		(*p).fields(k)
		k.text(&(*p).Owner)
		number(k, &(*p).since)
	})
}

// padFields covers the register, and returns one that it has read.
func (s *state) padFields(k *codec) *padRegister {
	switch {
	case k.gated < 6:
	case k.hashing:
		digest := s.rules.Load().pads.digest()
		k.array(digest[:])
	case k.reading:
		var pads []*Pad
		if k.pads(&pads); k.err == nil {
			return newPadRegister(pads)
		}
	default:
		k.pads(&s.rules.Load().pads.pads)
	}
	return nil
}

// from returns the number of the first pad whose south side is no further south than this.
func (g *padRegister) from(south int32) int {
	return sort.Search(len(g.boxes), func(i int) bool { return g.boxes[i].South >= south })
}

// find returns the first wanted pad whose box meets box, or nil, at m's cost.
func (g *padRegister) find(box geo.Box, m *geo.Meter, wanted func(*Pad) bool) *Pad {
	for i := g.from(box.South - g.tallest); i < len(g.boxes) && g.boxes[i].South <= box.North && m.Spend(1); i++ {
		if g.boxes[i].Meets(box) && m.Spend(padWork) && wanted(g.pads[i]) {
			return g.pads[i]
		}
	}
	return nil
}

// under returns the pads that outlast an amendment: those in their owner's region, and the oldest within its quota.
func (g *padRegister) under(r *rules) *padRegister {
	counts, stays := map[string]int64{}, map[*Pad]bool{}
	for _, p := range slices.SortedFunc(slices.Values(g.pads), olderPad) {
		member := r.members[p.Owner]
		if member != nil && counts[p.Owner] < r.charter.RivalQuotasOf(member).Pads && r.leavesPadAtHome(p) {
			counts[p.Owner]++
			stays[p] = true
		}
	}
	return newPadRegister(slices.DeleteFunc(slices.Clone(g.pads), func(p *Pad) bool { return !stays[p] }))
}

func olderPad(a, b *Pad) int { return cmp.Compare(a.since, b.since) }

// inheritPads gives rules that have just been made from a charter the pads of those before, which may be nil.
func (r *rules) inheritPads(was *rules) {
	switch {
	case r.pads != nil:
	case was == nil:
		r.pads = newPadRegister(nil)
	case was.charter.Amendments == r.charter.Amendments:
		r.pads = was.pads
	default:
		r.pads = was.pads.under(r)
	}
}

// HasPads reports whether any provider has registered one.
func (x *Index) HasPads() bool { return len(x.state.Load().rules.Load().pads.pads) > 0 }

// PadAt returns the registered pad that holds a valid position at some height, or nil. Of several, it is the one whose middle is nearest.
func (x *Index) PadAt(at geo.LngLat) (nearest *Pad) {
	offM := func(pad *Pad) float64 { return geo.DistanceM(at, pad.Space.Volume(0).Center) }
	x.state.Load().rules.Load().pads.find(geo.BoxAt(at), nil, func(pad *Pad) bool {
		if pad.Space.OutlineHolds(0, at) && (nearest == nil || offM(pad) < offM(nearest)) {
			nearest = pad
		}
		return false
	})
	return nearest
}

// Pads returns every registered pad, the oldest first.
func (x *Index) Pads() []*Pad {
	return slices.SortedFunc(slices.Values(x.state.Load().rules.Load().pads.pads), olderPad)
}

// PutPad registers, replaces or removes one of the sender's pads.
type PutPad struct {
	Named

	Basis uint64
	// Pad has only an ID, to remove that pad. Its Owner is not used.
	Pad Pad
}

// PadWork is the rare price of a PutPad, which copies the register and looks at the pads round it.
const PadWork = 4 * documentWork

func (c *PutPad) fence() (ID, uint64, bool) { return c.Pad.ID, c.Basis, true }

func (c *PutPad) fields(k *codec) {
	if k.gated < 6 {
		k.fail(errEncoding)
	} else if k.reading && !k.rare().Spend(PadWork) {
		k.fail(geo.ErrOver)
	}
	number(k, &c.Basis)
	registers := c.Pad.Space != nil
	if k.flag(&registers); registers {
		c.Pad.fields(k)
	} else {
		k.array(c.Pad.ID[:])
	}
}

// Check finds what is wrong with a pad in any state, or returns nil.
func (p *Pad) Check() *Verdict {
	switch v := p.Space.Volume(0); {
	case p.Space.Len() != 1 || v.Polygon != nil:
		return because(Invalid, "circle: a pad is one circle")
	case v.RadiusM > MaxPadRadiusM:
		return because(Invalid, "circle.radius_m: may be at most %d", MaxPadRadiusM)
	case v.CeilingM-v.FloorM > MaxPadHeightM+1e-6: // The subtraction may round up.
		return because(Invalid, "ceiling_m: may be at most %d above floor_m, and is %.1f with any margin for its datum", MaxPadHeightM, v.CeilingM-v.FloorM)
	case len(p.Guests) > MaxPadGuests:
		return because(Invalid, "guests: may be at most %d", MaxPadGuests)
	case p.Group < 0 || p.Group > MaxPadGroup:
		return because(Invalid, "group: must be 0 to %d", MaxPadGroup)
	}
	return nil
}

func (c *PutPad) prepare(_ *state, party string) step {
	if c.Pad.Space != nil {
		if v := c.Pad.Check(); v != nil {
			return answer(v)
		}
	}
	return func(s *state) *Verdict {
		next, pad, outcome := *s.rules.Load(), c.Pad, Created
		pads := slices.Clone(next.pads.pads)
		pad.Owner, pad.since = s.accounts[party].id, s.seq
		var was *Pad
		switch at := slices.IndexFunc(pads, func(p *Pad) bool { return p.ID == pad.ID && p.Owner == party }); {
		case at < 0 && pad.Space == nil: // A node would not remember NotFound for the call's repeat, which could then remove a later pad.
			return &Verdict{Outcome: Repeated}
		case at < 0:
		case pad.Space != nil && pad.equal(pads[at]):
			return &Verdict{Outcome: Repeated}
		default:
			was, pad.since, outcome = pads[at], pads[at].since, Done
			pads = slices.Delete(pads, at, at+1)
		}
		if pad.Space != nil {
			if v := s.admitPad(&pad, was, newPadRegister(pads)); v != nil {
				return v
			}
			at := sort.Search(len(pads), func(i int) bool { return pads[i].Space.Box(0).South > pad.Space.Box(0).South })
			pads = slices.Insert(pads, at, &pad)
		}
		next.pads = newPadRegister(pads)
		s.setRules(&next)
		if pad.Group != 0 {
			s.enact(party)
		}
		return &Verdict{Outcome: outcome}
	}
}
