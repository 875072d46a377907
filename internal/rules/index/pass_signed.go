package index

import (
	"crypto/ed25519"
	"fmt"
	"math"
	"slices"

	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/rules/geo"
)

// A provider that is shown a pass can make up the drone's next report, and so free its place and its hazard. So from pool
// version 6 a sender keeps the pass to itself, and signs each report with the key that the pass seeds (pass.go).
//
// The log must not have the exact position. The sender therefore signs twice, once for each size of Fix, and the
// node logs one signature. The rest of a Sight is that node's judgement, which the index takes only as far as the
// signed Fix bears it out. A liar can still keep a report to itself, and misjudge one by as much as a Fix is rounded.

const (
	// A position is no further than this from a Fix of each size, and from its height.
	coarseErrorM, fineErrorM, heightErrorM = 80, 9, altitudeStepM/2 + 1
	// oldestSigned is the age after which a report from inside the plan is refused. A liar that had kept one could end a silence with it.
	oldestSigned = MaxReportAge + 2*AnswerTime
)

// takesSignedReports reports whether a Sight may be Signed. Delete it once the oldest live version is 6.
func (s *state) takesSignedReports() bool { return s.version() >= 6 }

// TakesSignedReports reports whether senders may sign their reports.
func (x *Index) TakesSignedReports() bool { return x.state.Load().takesSignedReports() }

// Signed is what a signature covers, beside its Sight's ID, Fix, Dated, Device and status.
type Signed struct {
	// Fine says that the Fix is to 10 m, and not to 100 m.
	Fine   bool
	Height SignedHeight
	// AccuracyM is the report's, rounded up, or zero.
	AccuracyM int
}

func (k *codec) signed(at **Signed) {
	given := *at != nil
	if k.flag(&given); !given {
		return
	}
	if k.reading {
		*at = new(Signed)
	}
	k.flag(&(*at).Fine)
	enum(k, &(*at).Height.Base, OnSea)
	number(k, &(*at).Height.M)
	number(k, &(*at).AccuracyM)
}

// signedText is given in docs/reference/flights.md, and each client writes it too.
func (c *Sight) signedText() []byte {
	status, gridM := "airborne", 100
	if c.Parked {
		status = "parked"
	} else if c.Course == noCourse {
		status = "ground"
	}
	if c.Signed.Fine {
		gridM = 10
	}
	return fmt.Appendf(nil, "airpact report 1 %x %d %s %d %d %d %d %d %s",
		c.ID[:], c.Dated, status, c.Device-1, c.Signed.AccuracyM, gridM, c.Lng, c.Lat, c.Signed.Height.text(c.Fix))
}

// provedKey returns the key of the pass that vouches for a report from party, or zero.
func (c *Sight) provedKey(party string) PassKey {
	if c.Signed == nil {
		return c.Proof.Key(c.ID, party)
	}
	public, signature := c.Proof[:ed25519.PublicKeySize], c.Proof[ed25519.PublicKeySize:]
	if !c.Signed.Height.fits(c.Fix) || !ed25519.Verify(public, c.signedText(), signature) {
		return PassKey{}
	}
	return hashPassKey(public)
}

// Signatures are what a sender shows in place of its pass. A call that is no report has one signature, in Coarse.
type Signatures struct {
	Height       SignedHeight
	Public       [ed25519.PublicKeySize]byte
	Coarse, Fine [ed25519.SignatureSize]byte
}

// Key returns that of the pass which the signatures claim to be made with.
func (g *Signatures) Key() PassKey { return hashPassKey(g.Public[:]) }

// ProveKey reports whether the sender of a call that is no report has the private key. The log shows every provider the public one.
func (g *Signatures) ProveKey(flight ID) bool {
	return ed25519.Verify(g.Public[:], fmt.Appendf(nil, "airpact holder 1 %x", flight[:]), g.Coarse[:])
}

// Cover reports whether both signatures are those of a valid report.
func (g *Signatures) Cover(flight ID, r Report) bool {
	c := &Sight{ID: flight, Dated: r.Time, Device: deviceOf(r.Source), Parked: r.Parked}
	if !r.OnGround {
		c.Course = offPlan
	}
	isValid := func(fine bool) bool {
		g.put(c, r, fine)
		return c.provedKey("") != PassKey{}
	}
	return isValid(false) && isValid(true)
}

// put gives a Sight one of the signatures, and the Fix that goes with it.
func (g *Signatures) put(c *Sight, r Report, fine bool) {
	steps, signature := 10, g.Coarse
	if fine {
		steps, signature = 1, g.Fine
	}
	c.Fix, c.Proof = fixAt(r.Point, r.AltitudeM, steps), PassProof(slices.Concat(g.Public[:], signature[:]))
	c.Signed = &Signed{Fine: fine, Height: g.Height, AccuracyM: int(math.Ceil(r.ErrorM))}
}

// Attest makes what Judge has returned a signed report. A judgement that the index would not take gives way to one that holds more sky.
func (x *Index) Attest(e *Entry, c *Sight, r Report, g *Signatures) {
	g.put(c, r, c.Fix != fixAt(r.Point, r.AltitudeM, 10))
	if c.needsFineFix(e) {
		g.put(c, r, true)
	}
	if !c.mayRestOnStanding(e) {
		c.Stands = 0
	}
	if !c.courseFits(e, x.state.Load().places.shownLatest.Load()+ClockLead+ReportLead) {
		c.Course, c.Volumes, c.OnPad, c.Through, c.Until, c.Stands = offPlan, nil, false, c.Dated, 0, 0
		g.put(c, r, true)
	}
	if c.needsFringe(x.PoolVersion(), e.Plan) {
		c.Blur.AcrossM = c.Signed.AccuracyM
	}
}

// checkJudgement refuses a signed report whose node says more than the signature bears out.
func (c *Sight) checkJudgement(s *state, e *Entry) *Verdict {
	switch {
	case c.Signed == nil:
		return nil
	case c.IsLast, len(c.Cuts) > 0:
		return because(Invalid, "a signed report gives nothing back")
	case c.Blur.AcrossM < c.Signed.AccuracyM && c.needsFringe(s.version(), e.Plan):
		return because(Invalid, "the place does not hold the report's error")
	case c.Course == inPlan && c.Dated < s.clock.SoonestPossible()-oldestSigned:
		return because(Invalid, "time: is too old")
	case c.needsFineFix(e) && !c.Signed.Fine, !c.mayRestOnStanding(e), !c.courseFits(e, latestDate(&s.clock)):
		return because(Behind, "the signed position does not bear the judgement out: judge it again")
	}
	return nil
}

// isRough reports whether a report from the air has more than the error of any fix.
func (c *Sight) isRough() bool { return c.Course != noCourse && c.Signed.AccuracyM > nearErrorM }

// needsFringe reports whether a report is rough, and its signed Fix does not show that its volume holds all the error.
func (c *Sight) needsFringe(v versions.Pool, p *geo.Plan) bool {
	switch {
	case !c.isRough():
		return false
	case v < 7, c.Course != inPlan, !c.Signed.Fine:
		return true
	case len(c.Volumes) == 0, c.Volumes[0] < 0, c.Volumes[0] >= p.Len():
		return true
	case !mayCopy(p, c.Volumes) && c.Signed.AccuracyM > NonconformingRadiusM-heldAcrossM: // Its place is a cylinder, which is too small.
		return true
	}
	return Report{Point: c.Point(), blur: Blur{AcrossM: c.Signed.AccuracyM + fineErrorM}}.spillsAcross(p, c.Volumes[0])
}

// needsFineFix reports whether a place is drawn round the Fix, or the report may lift an alarm or free sky outside the plan.
func (c *Sight) needsFineFix(e *Entry) bool {
	switch {
	case c.Course == noCourse:
		return c.Afield
	case len(c.Volumes) == 0, c.isRough(), e.State != Activated:
		return true
	}
	return e.Places.anyAstray()
}

func (ps Places) anyAstray() bool {
	return slices.ContainsFunc(ps, func(p *Place) bool { return p.Course.Astray() })
}

// cell returns a volume that holds every position with the report's Fix, and a margin. It is nil if there can be none.
func (c *Sight) cell(marginM int) *geo.Plan {
	acrossM := coarseErrorM
	if c.Signed.Fine {
		acrossM = fineErrorM
	}
	v := c.around(acrossM+marginM, heightErrorM+marginM)
	v.End = spaceSpan
	cell, err := geo.NewPlan([]geo.Volume{v})
	if err != nil {
		return nil
	}
	return cell
}

// mayBeIn reports whether the drone can be within a margin of one of a plan's volumes that is wanted.
func (c *Sight) mayBeIn(p *geo.Plan, marginM int, wanted func(i int) bool) bool {
	cell := c.cell(marginM)
	return cell != nil && lastToEnd(p, func(i int) bool { return wanted(i) && geo.OverlapInSpace(cell, 0, p, i) }) != 0
}

// mayRestOnStanding reports whether the place that is said to stand for the report, if there is one, can hold the drone.
func (c *Sight) mayRestOnStanding(e *Entry) bool {
	at := slices.IndexFunc(e.Places, func(p *Place) bool { return p.seq == c.Stands })
	if c.Stands == 0 || at < 0 {
		return true
	}
	p := e.Places[at]
	if c.isRough() || p.Course < c.Course {
		return false
	}
	return c.mayBeIn(p.Space, 0, func(int) bool { return true })
}

// courseFits reports whether the drone can lie in its plan as the node says. A date after latest says nothing of where it should be.
func (c *Sight) courseFits(e *Entry, latest int64) bool {
	begins, _ := e.Plan.Span()
	isOpen := func(p *geo.Plan, when int64) func(int) bool {
		return func(i int) bool {
			start, end := p.Times(i)
			return c.Dated > latest || start <= when && when < end
		}
	}
	isOpenNow := isOpen(e.Plan, max(c.Dated, min(begins, e.changedAt+ClockLead)))
	switch {
	case c.Course == noCourse:
		return true
	case c.Course.Astray() && c.Through != c.Dated:
		return false
	case c.isInReplacedPlan():
		return e.flown != nil && c.Until <= e.until && c.mayBeIn(e.flown.Plan, 0, isOpen(e.flown.Plan, c.Dated))
	case len(c.Volumes) == 0:
		return c.Course == offPlan || c.mayBeIn(e.Plan, nearPlanM, isOpenNow)
	}
	own := c.Volumes[0]
	if own < 0 || own >= e.Plan.Len() {
		return false
	}
	isOwn := func(i int) bool { return i == own }
	isPad := e.mayBePad(own) && findPad(e.Plan, func(i int, _ bool) bool { return isOwn(i) }) != 0
	if c.Course.Astray() {
		return c.Course == offPlan && isPad && c.mayBeUnder(e.Plan, own)
	}
	start, _ := e.Plan.Times(own)
	if _, until := Unbroken(e.Plan, start); c.Until > until || c.OnPad && !isPad {
		return false
	}
	return isOpenNow(own) && c.mayBeIn(e.Plan, 0, isOwn)
}

// mayBeUnder reports whether the drone can be in or under a pad.
func (c *Sight) mayBeUnder(p *geo.Plan, pad int) bool {
	cell := c.cell(0)
	_, ceilingM := p.Altitudes(pad)
	return cell != nil && float64(c.AltitudeM-heightErrorM) < ceilingM && geo.OutlinesOverlap(cell, 0, p, pad)
}
