package space

// A tag is an item's bounds in one word, rounded outward, so that a search passes over an item with one subtraction.
// It has a byte for each of the eight sides, of which seven bits are used. Upper sides count down from the top.
// So an item may meet a query only if no byte of its tag is above that of the query's limit.
type tag uint64

const (
	tagBits, tagTop = 7, 1<<7 - 1
	tagSpares       = 0x8080_8080_8080_8080
	// A tag's altitudes are in steps of 4 m, from a cell's base. Those out of that range count as at its edge.
	altitudeBits = 2
)

// within reports whether no byte of t is above that of limit.
func (t tag) within(limit tag) bool { return (limit|tagSpares-t)&tagSpares == tagSpares }

// union returns the lesser of each pair of bytes, which is the tag of bounds that hold both.
func (t tag) union(u tag) tag {
	notAbove := (u | tagSpares - t) & tagSpares
	mine := notAbove - notAbove>>tagBits
	return t&mine | u&^mine
}

// sides packs a lower and an upper side into the nth pair of bytes.
func sides(n int, lower, upper int64) tag {
	return tag(max(0, min(lower, tagTop))|(tagTop-max(0, min(upper, tagTop)))<<8) << (16 * n)
}

// The time is a tag's first pair of bytes, in steps of an eighth of a period from the start of an epoch.
const periodStepBits = 3

func (e epoch) sides(lower, upper uint32) tag {
	stepBits := uint(periodBits(e.life())-periodStepBits) & 63
	first := int64(e.firstPeriod()) << periodStepBits
	return sides(0, int64(lower)>>stepBits-first, int64(upper)>>stepBits-first)
}

// period returns the period in which an item of an epoch starts.
func (t tag) period(e epoch) uint32 { return e.firstPeriod() + uint32(t&tagTop)>>periodStepBits }

const placeStepBits = cellBits + 1 - tagBits

// tagOf returns the tag that an item of an epoch has in c.
func (c *cell) tagOf(it *item, e epoch) tag {
	return e.sides(it.start, it.end) |
		sides(1, int64(it.west>>placeStepBits), int64(it.east>>placeStepBits)) |
		sides(2, int64(it.south>>placeStepBits), int64(it.north>>placeStepBits)) |
		sides(3, (int64(it.floorM)-c.baseM)>>altitudeBits, (int64(it.ceilingM)-1-c.baseM)>>altitudeBits)
}

// limitOf returns a query's limit in c, but for the time, which depends on the epoch.
// An item's lower side is compared with the query's upper one, so each pair is the other way round.
func (c *cell) limitOf(b *bounds) tag {
	return sides(1, int64(b.east>>placeStepBits), int64(b.west>>placeStepBits)) |
		sides(2, int64(b.north>>placeStepBits), int64(b.south>>placeStepBits)) |
		sides(3, (int64(b.ceilingM)-1-c.baseM)>>altitudeBits, (int64(b.floorM)-c.baseM)>>altitudeBits)
}

// baseFor returns a base that has an item's floor in the middle of a tag's range.
func baseFor(it *item) int64 { return int64(it.floorM) - 1<<(tagBits-1+altitudeBits) }
