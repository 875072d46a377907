package space

import (
	"unsafe"

	"github.com/airpact/airpact/internal/base/prefetch"
)

// page holds items in no order. Its room is plain words: a tag for each of size items, and then the items.
// So a search reads a cache line for eight of them, and only the few items whose tags it meets.
type page struct {
	cover       tag // the union of its tags; removal leaves it loose until the page moves
	room        *tag
	count, size uint8
}

// itemWords is the room that an item takes, with its tag.
const itemWords = 1 + int(unsafe.Sizeof(item{})/unsafe.Sizeof(tag(0)))

// newPage returns an empty page in some room, which has itemWords for each item.
func newPage(room []tag) page {
	return page{cover: ^tag(tagSpares), room: &room[0], size: uint8(len(room) / itemWords)}
}

func (p *page) words() []tag { return unsafe.Slice(p.room, int(p.size)*itemWords) }

func (p *page) tags() []tag { return p.words()[:p.count] }

func (p *page) items() []item {
	return unsafe.Slice((*item)(unsafe.Pointer(&p.words()[p.size])), p.size)[:p.count]
}

// prefetch asks for what add will write, or else for what remove may read.
func (p *page) prefetch(adding bool) {
	tags, items := p.tags(), p.items()
	if adding {
		prefetch.All(tags[len(tags)-1 : min(len(tags)+2, int(p.size))])
		prefetch.All(items[len(items)-1 : min(len(items)+2, int(p.size))])
		return
	}
	prefetch.All(tags)
	prefetch.All(items[max(0, len(items)-2*stockStep):])
}

// add needs a page that is not full.
func (p *page) add(it *item, t tag) {
	p.count++
	p.items()[p.count-1], p.tags()[p.count-1], p.cover = *it, t, p.cover.union(t)
}

func (p *page) addAll(other *page) {
	had := p.count
	p.count += other.count
	copy(p.items()[had:], other.items())
	copy(p.tags()[had:], other.tags())
	for _, t := range other.tags() {
		p.cover = p.cover.union(t)
	}
}

// remove takes out the same item, which must be there, and has the tag t.
func (p *page) remove(it *item, t tag) {
	items, tags := p.items(), p.tags()
	i := 0
	for tags[i] != t || items[i].handle != it.handle || items[i].volume != it.volume {
		i++
	}
	p.count--
	items[i], tags[i] = items[p.count], tags[p.count]
}
