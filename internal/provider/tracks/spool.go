package tracks

// This file keeps the reports that a node has taken, until the books of their providers have them.
//
// A report joins a parcel in memory, and is written out before its answer (batch.go). Nothing is synced, since a
// sync could hold up the log's. So the files outlast a crash of the program, and a power cut takes their last seconds.
//
// A parcel is one file, named for its provider and a number. It has blocks: a length (4), a CRC-32 (4), and entries.

import (
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// A parcel is closed at either of these. The fewer there are, the less often a provider looks for each flight's pieces.
	parcelTime  = 30 * time.Second
	parcelBytes = 4 << 20
	// maxSpoolBytes is about seven million reports, and maxUnwrittenBytes is what waits in memory for a disk that is slow or full.
	maxSpoolBytes     = 256 << 20
	maxUnwrittenBytes = 32 << 20
	// maxParcels bounds the files, and is more than a day's for one provider.
	maxParcels      = 4096
	blockHeadLength = 8
)

// noSpan is the span of no reports.
var noSpan = span{math.MaxInt64, math.MinInt64}

func (s span) with(o span) span { return span{min(s.from, o.from), max(s.until, o.until)} }

// parcel has the reports that a node took in about half a minute for one provider.
type parcel struct {
	home, path string
	opened     time.Time

	// spool.mu guards these.
	dates span
	bytes int
	// unwritten are the entries that the file lacks.
	unwritten []byte
	// isUrgent says that the provider has probably missed these reports, so they are offered without delay.
	isUrgent bool

	// spool.files guards these. isOffDisk says that no more is written, since a write has failed or the parcel has been erased.
	file      vfs.File
	isOffDisk bool
}

// spool is safe for concurrent use.
type spool struct {
	disk   vfs.FS
	folder string
	// files is held while the disk is used. It is taken before mu, which is never held then.
	files sync.Mutex
	// isClosed says that the files are left for the next run. files guards it.
	isClosed bool
	// lend is given the reports that are about to be answered, and that the disk lacks. lending is held meanwhile, and taken before mu.
	lend    func([]taken)
	lending sync.Mutex

	mu sync.Mutex
	// parcels are oldest first, and open has each provider's that still takes reports.
	parcels               []*parcel
	open                  map[string]*parcel
	bytes, unwrittenBytes int
	// dropped spans each provider's reports that there was no room for, or that could not be read.
	dropped map[string]span
	// batch has what was added since the last write began, or is nil. hasWriter says that writeAsked is running.
	batch     *Batch
	hasWriter bool
}

// openSpool takes up the parcels that an earlier run has left. Their reports may have been in that run's memory alone.
func openSpool(disk vfs.FS, folder string) *spool {
	if disk == nil {
		disk, folder = vfs.NewMem(), "reports"
	}
	s := &spool{disk: disk, folder: folder, open: map[string]*parcel{}, dropped: map[string]span{}, lend: func([]taken) {}}
	names, _ := disk.List(s.folder) // It is made by the first write.
	slices.Sort(names)
	for _, name := range names {
		dot := strings.LastIndex(name, ".")
		if dot <= 0 {
			continue
		}
		p := &parcel{home: name[:dot], path: disk.PathJoin(s.folder, name), dates: noSpan, isUrgent: true}
		entries, err := s.read(p)
		if err != nil {
			p.dates = span{0, time.Now().UnixMilli()}
		}
		for _, e := range entries {
			p.dates, p.bytes = p.dates.with(span{e.ms, e.ms + 1}), p.bytes+entryBytes
		}
		s.parcels, s.bytes = append(s.parcels, p), s.bytes+p.bytes
	}
	return s
}

// add takes a report that this node is about to answer.
func (s *spool) add(home string, e entry) *Batch {
	s.mu.Lock()
	defer s.mu.Unlock()
	b := s.put(home, e)
	if b == nil {
		b = &Batch{spool: s, done: make(chan struct{})}
		close(b.done)
	}
	b.unlent = append(b.unlent, taken{home, e})
	return b
}

// addBorrowed takes reports that a sibling has answered. The next turn writes them.
func (s *spool) addBorrowed(home string, entries []entry) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, e := range entries {
		s.put(home, e)
	}
}

// put needs mu. It returns nil if there is no room.
func (s *spool) put(home string, e entry) *Batch {
	if s.unwrittenBytes >= maxUnwrittenBytes {
		s.noteDropped(home, span{e.ms, e.ms + 1})
		return nil
	}
	p := s.open[home]
	if p == nil || p.bytes >= parcelBytes {
		p = &parcel{home: home, path: s.disk.PathJoin(s.folder, home+"."+strconv.FormatUint(rand.Uint64(), 16)), opened: time.Now(), dates: noSpan}
		s.parcels, s.open[home] = append(s.parcels, p), p
	}
	p.unwritten, p.dates = e.appendTo(p.unwritten), p.dates.with(span{e.ms, e.ms + 1})
	p.bytes, s.bytes, s.unwrittenBytes = p.bytes+entryBytes, s.bytes+entryBytes, s.unwrittenBytes+entryBytes
	if s.batch == nil {
		s.batch = &Batch{spool: s, done: make(chan struct{})}
	}
	if !slices.Contains(s.batch.parcels, p) {
		s.batch.parcels = append(s.batch.parcels, p)
	}
	return s.batch
}

// noteDropped needs mu.
func (s *spool) noteDropped(home string, dates span) {
	if before, is := s.dropped[home]; is {
		dates = dates.with(before)
	}
	s.dropped[home] = dates
}

// write moves what has been added to the disk, closes the parcels that are old, and keeps the spool within its bounds.
func (s *spool) write() {
	s.files.Lock()
	defer s.files.Unlock()
	s.writeBatch()
	var due []*parcel
	s.mu.Lock()
	for _, p := range s.parcels {
		if s.open[p.home] == p && time.Since(p.opened) >= parcelTime {
			delete(s.open, p.home)
		}
		if p.file != nil && s.open[p.home] != p {
			due = append(due, p)
		}
	}
	s.mu.Unlock()
	for _, p := range due {
		s.writeParcel(p)
	}
	for p := s.surplus(); p != nil; p = s.surplus() {
		s.erase(p)
	}
}

func (s *spool) writeParcel(p *parcel) {
	s.mu.Lock()
	entries, isOpen := p.unwritten, s.open[p.home] == p
	s.mu.Unlock()
	if len(entries) > 0 {
		p.isOffDisk = s.appendBlock(p, entries) != nil
	}
	if p.isOffDisk || !isOpen {
		p.closeFile()
	}
	if !p.isOffDisk {
		s.mu.Lock()
		p.unwritten, s.unwrittenBytes = append([]byte(nil), p.unwritten[len(entries):]...), s.unwrittenBytes-len(entries)
		s.mu.Unlock()
	}
}

func (s *spool) appendBlock(p *parcel, entries []byte) error {
	if p.file == nil {
		if err := s.disk.MkdirAll(s.folder, 0o700); err != nil {
			return err
		}
		file, err := s.disk.Create(p.path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		p.file = file
	}
	head := be.AppendUint32(be.AppendUint32(nil, uint32(len(entries))), crc32.ChecksumIEEE(entries))
	_, err := p.file.Write(append(head, entries...))
	return err
}

func (p *parcel) closeFile() {
	if p.file != nil {
		_ = p.file.Close() // Each block has its checksum.
		p.file = nil
	}
}

// surplus returns a parcel that must go, or nil. It is the oldest of the provider that has most, so one that is away costs the others nothing.
func (s *spool) surplus() *parcel {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.bytes <= maxSpoolBytes && len(s.parcels) <= maxParcels {
		return nil
	}
	shares, most := map[string]int{}, ""
	for _, p := range s.parcels {
		if shares[p.home] += max(p.bytes, maxSpoolBytes/maxParcels); shares[p.home] > shares[most] {
			most = p.home
		}
	}
	p := s.parcels[slices.IndexFunc(s.parcels, func(p *parcel) bool { return p.home == most })]
	s.noteDropped(most, p.dates)
	return p
}

// read returns a parcel's reports, up to any block that is torn.
func (s *spool) read(p *parcel) (entries []entry, _ error) {
	s.files.Lock()
	defer s.files.Unlock()
	s.mu.Lock()
	entries = parseEntries(p.unwritten)
	s.mu.Unlock()
	file, err := s.disk.Open(p.path)
	if errors.Is(err, fs.ErrNotExist) || err != nil && p.isOffDisk {
		return entries, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, 2*parcelBytes))
	for len(text) >= blockHeadLength {
		length, sum, rest := int64(be.Uint32(text)), be.Uint32(text[4:]), text[blockHeadLength:]
		if length > int64(len(rest)) || crc32.ChecksumIEEE(rest[:length]) != sum {
			break
		}
		entries, text = append(entries, parseEntries(rest[:length])...), rest[length:]
	}
	return entries, err
}

// remove forgets a parcel. isLost says that its provider has not got it.
func (s *spool) remove(p *parcel, isLost bool) {
	s.files.Lock()
	defer s.files.Unlock()
	if isLost {
		s.mu.Lock()
		s.noteDropped(p.home, p.dates)
		s.mu.Unlock()
	}
	s.erase(p)
}

// erase needs files.
func (s *spool) erase(p *parcel) {
	p.closeFile()
	p.isOffDisk = true        // A batch may still name it.
	_ = s.disk.Remove(p.path) // A file that stays is offered again after a restart.
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := slices.Index(s.parcels, p); i >= 0 {
		s.parcels = slices.Delete(s.parcels, i, i+1)
		s.bytes, s.unwrittenBytes = s.bytes-p.bytes, s.unwrittenBytes-len(p.unwritten)
	}
	if s.open[p.home] == p {
		delete(s.open, p.home)
	}
}

// closeFiles leaves every parcel for the next run.
func (s *spool) closeFiles() {
	s.files.Lock()
	defer s.files.Unlock()
	s.mu.Lock()
	parcels := slices.Clone(s.parcels)
	s.mu.Unlock()
	for _, p := range parcels {
		p.closeFile()
	}
	s.isClosed = true
}

// hurry makes all of a provider's parcels urgent.
func (s *spool) hurry(home string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.parcels {
		p.isUrgent = p.isUrgent || p.home == home
	}
}

// next closes and returns a parcel that is due to be offered to a provider, or nil.
func (s *spool) next(home string, delay time.Duration) *parcel {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.parcels {
		if p.home == home && (p.isUrgent || time.Since(p.opened) >= parcelTime+delay) {
			if s.open[home] == p {
				delete(s.open, home)
			}
			return p
		}
	}
	return nil
}

// debt is the span of a provider's reports that it has probably missed, and that of those which it will never get.
type debt struct{ owed, dropped span }

// debts has every provider that the spool has, or had, anything for.
func (s *spool) debts() map[string]debt {
	s.mu.Lock()
	defer s.mu.Unlock()
	debts := map[string]debt{}
	for home, dates := range s.dropped {
		debts[home] = debt{noSpan, dates}
	}
	for _, p := range s.parcels {
		d, is := debts[p.home]
		if !is {
			d = debt{noSpan, noSpan}
		}
		if p.isUrgent {
			d.owed = d.owed.with(p.dates)
		}
		debts[p.home] = d
	}
	return debts
}
