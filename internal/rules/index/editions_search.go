package index

// This file holds the limit that earlier releases put on a search, for replay alone:
// see editions.go. They metered nothing, and counted the pairs of volumes that overlap.

const legacyPairs = 1 << 18

func (v *survey) concludeLegacy(s *state) *Verdict {
	if v.s != s || v.meter.Replicated() || !v.catchUp() {
		v.read(s, unmetered())
	}
	most, pairs := 0, 0
	for _, h := range v.hits {
		most += v.asked.Len() * h.slot.plan.Len()
	}
	count := func(int, int) bool {
		pairs++
		return pairs <= legacyPairs
	}
	for _, h := range v.hits {
		if most > legacyPairs && !eachOverlap(v.shape, h.slot.plan, v.meter, count) {
			return because(Invalid, "volumes: they overlap others in more than %d places: ask for less", legacyPairs)
		}
	}
	return nil
}
