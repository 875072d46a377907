package disk

// This file lets one sync confirm a record, without letting damage pass for a torn write.
//
// Suppose that the last record lacks a sector. If the power failed during its sync, it must be cut
// off. If the disk lost the sector afterwards, cutting it off loses confirmed data. The bytes are the same.
//
// So each sync also writes a copy of its new bytes to the segment's spare, which lies before the
// records. Each sector of the spare has its own checksum, and says which bytes were being synced.
// A disk writes a sector whole or not at all, so a loss of power leaves all of them sound. Then:
//
//   - A bad record before the copied bytes had been synced earlier. That is damage.
//   - If the copy fills the gaps, the records are kept, whether or not they were confirmed.
//   - If it does not, and one of its sectors is unsound, they may have been confirmed. That is damage.
//   - Otherwise part of the copy was never written, so the sync did not end, and nothing was promised.
//
// Bytes that do not fit the spare are synced first. An empty copy then vouches for them, with a second sync.
//
// A lost sector of the records, beside a sector of the copy that has gone back, looks just like the last case. Other
// nodes make up for that, as for any old disk. A log with no other node syncs twice, and the second sync writes a
// receipt to the spare's last page: more sectors of the same copy, which only a sync that had ended can have left.
//
// journal/one-sync.md has the designs that lost.

import (
	"bytes"
	"slices"

	"github.com/airpact/airpact/internal/replica/disk/checked"
)

const (
	spareFromVersion = 4
	systemPageBytes  = 4096
	pieceHeadBytes   = 20
	pieceBytes       = sectorBytes - pieceHeadBytes // of a copy, in each sector
	// Every Open starts a segment, and a small store should stay small. So only a
	// segment that follows a full one has the large spare.
	smallSpareBytes = 32 << 10
	largeSpareBytes = 256 << 10
)

// span is the bytes of a segment from one offset up to another.
type span struct{ from, to uint32 }

func (s span) sizeBytes() uint32 { return s.to - s.from }

// spare is where a segment's spare lies. The records start at its end. A segment of an earlier version has noSpare.
type spare struct{ span }

var noSpare = spare{span{segmentHeadBytes, segmentHeadBytes}}

// newSpare leaves the first page to the segment's head, so that no write can harm the salt.
// The tiny segments of simulations get less of both.
func newSpare(segmentBytes int, followsFull bool) spare {
	sizeBytes := smallSpareBytes
	if followsFull {
		sizeBytes = largeSpareBytes
	}
	sectors := uint32(max(2, min(sizeBytes, segmentBytes/4)/sectorBytes))
	from := min(sectors/2*sectorBytes, systemPageBytes)
	return spare{span{from, from + sectors*sectorBytes}}
}

func (s spare) fits(sizeBytes uint32) bool { return sizeBytes <= s.sizeBytes()/sectorBytes*pieceBytes }

// appendCopy appends the spare's first sectors, at least leastBytes of them, holding content that
// ends at an offset. It fills whole pages, so that the system never reads one in order to change it.
func (s spare) appendCopy(b, content []byte, end, leastBytes, salt uint32) []byte {
	from := end - uint32(len(content))
	sectors := (uint32(len(content)) + pieceBytes - 1) / pieceBytes
	pages := (max(sectors*sectorBytes, leastBytes) + systemPageBytes - 1) / systemPageBytes
	for at := s.from; at < min(s.to, s.from+pages*systemPageBytes); at += sectorBytes {
		n := min(len(content), pieceBytes)
		b, content = s.appendPiece(b, content[:n], span{from, end}, at, salt), content[n:]
	}
	return b
}

// appendPiece appends the sector that belongs at an offset.
func (s spare) appendPiece(b, content []byte, copied span, at, salt uint32) []byte {
	start := len(b)
	for _, field := range [...]uint32{0, s.from, s.to, copied.from, copied.to} {
		b = le.AppendUint32(b, field)
	}
	b = append(append(b, content...), zeros[:pieceBytes-len(content)]...)
	le.PutUint32(b[start:], checked.Sum(salt^at, b[start+4:]))
	return b
}

// leavesReceipt reports whether a copy of some size leaves the last page free.
func (s spare) leavesReceipt(sizeBytes uint32) bool {
	pages := s.sizeBytes() / systemPageBytes
	return pages >= 2 && spare{span{0, (pages - 1) * systemPageBytes}}.fits(sizeBytes)
}

func (s spare) receiptAt() uint32 { return s.to - systemPageBytes }

func (s spare) appendReceipt(b []byte, copied span, salt uint32) []byte {
	for at := s.receiptAt(); at < s.to; at += sectorBytes {
		b = s.appendPiece(b, nil, copied, at, salt)
	}
	return b
}

// piece is a sound sector of a spare.
type piece struct {
	spare   spare
	copied  span   // what the whole copy is of
	place   uint32 // among the spare's sectors
	content []byte
}

func (p piece) isReceiptFor(copied span) bool {
	return p.copied == copied && p.spare.leavesReceipt(copied.sizeBytes()) && p.spare.from+p.place*sectorBytes >= p.spare.receiptAt()
}

// decodePiece reads the sector at an offset of a segment, if it was written there with this salt.
func decodePiece(sector []byte, at, salt uint32) (piece, bool) {
	p := piece{
		spare:   spare{span{le.Uint32(sector[4:]), le.Uint32(sector[8:])}},
		copied:  span{le.Uint32(sector[12:]), le.Uint32(sector[16:])},
		content: sector[pieceHeadBytes:sectorBytes],
	}
	p.place = (at - p.spare.from) / sectorBytes
	inSpare := p.spare.from <= at && at < p.spare.to && p.spare.sizeBytes() <= largeSpareBytes
	ofRecords := p.spare.to <= p.copied.from && p.copied.from <= p.copied.to && p.spare.fits(p.copied.sizeBytes())
	return p, inSpare && ofRecords && le.Uint32(sector) == checked.Sum(salt^at, sector[4:sectorBytes])
}

// soundPieces finds the spare without the segment's head, which may be damaged.
func soundPieces(data []byte, salt uint32) (pieces []piece) {
	for at := uint32(sectorBytes); at < systemPageBytes+largeSpareBytes && holds(data, at+sectorBytes); at += sectorBytes {
		if p, ok := decodePiece(data[at:], at, salt); ok && holds(data, p.spare.to) {
			pieces = append(pieces, p)
		}
	}
	return pieces
}

// isSound reports whether a segment is undamaged between its head and its records.
func (s spare) isSound(data []byte, salt uint32) bool {
	return isZero(data[segmentHeadBytes:s.from]) && len(soundPieces(data, salt)) == int(s.sizeBytes()/sectorBytes)
}

// readSegment finds where a segment's records start, and how far they must reach.
func readSegment(data []byte, salt uint32) segmentData {
	d := segmentData{bytes: data, salt: salt, spare: noSpare, promised: unknownBytes}
	if segmentFormat.Check(data) == nil && le.Uint32(data[8:]) < spareFromVersion {
		first, _, _ := d.next(segmentHeadBytes)
		d.promised = first.syncedBytes
		return d
	}
	pieces := soundPieces(data, salt)
	for _, p := range pieces {
		d.spare, d.copied = p.spare, span{max(d.copied.from, p.copied.from), max(d.copied.to, p.copied.to)}
	}
	if len(pieces) == 0 || pieces[0].place >= systemPageBytes/sectorBytes {
		return d // Only the spare's first page is written by every sync.
	}
	ended := slices.ContainsFunc(pieces, func(p piece) bool { return p.isReceiptFor(d.copied) })
	needed := (d.copied.sizeBytes() + pieceBytes - 1) / pieceBytes
	pieces = slices.DeleteFunc(pieces, func(p piece) bool { return p.place >= needed })
	sound := uint32(len(pieces))
	d.pieces = slices.DeleteFunc(pieces, func(p piece) bool { return p.copied != d.copied })
	d.promised = d.copied.to
	if !ended && sound == needed && uint32(len(d.pieces)) < needed { // The sync did not end.
		d.promised = d.copied.from
	}
	return d
}

// RecordsStart returns where the records start in a segment's content, and 0 for any other file.
// Fault runs aim with it.
func RecordsStart(content []byte) int {
	if len(content) < segmentHeadBytes || segmentFormat.Check(content) != nil {
		return 0
	}
	return int(readSegment(content, le.Uint32(content[saltAt:])).spare.to)
}

// restore fills the gaps in the last synced records from their copy, if that makes
// all of them whole. It returns those records, or nil if it changed nothing.
func (d *segmentData) restore() []byte {
	from := d.copied.from
	if len(d.pieces) == 0 || !holds(d.bytes, from) {
		return nil
	}
	records := make([]byte, d.copied.sizeBytes())
	copy(records, d.bytes[from:])
	for _, p := range d.pieces {
		copy(records[p.place*pieceBytes:], p.content)
	}
	if bytes.HasPrefix(d.bytes[from:], records) {
		return nil
	}
	for at := from; at < d.copied.to; {
		rec, ok := decodeRecord(records[at-from:], at, d.salt, nil)
		if !ok {
			return nil
		}
		at += rec.sizeBytes
	}
	n := copy(d.bytes[from:], records)
	d.bytes = append(d.bytes, records[n:]...)
	return records
}

// restored is records that a segment's file may have only in its spare. A read-only store cannot write them back.
type restored struct {
	segment *segment
	from    uint32
	records []byte
}

// cover lays them over what was read from the file for a run.
func (r restored) cover(raw []byte, run run) {
	if run.segment == r.segment && run.offset >= r.from && holds(r.records, run.offset-r.from) {
		copy(raw, r.records[run.offset-r.from:])
	}
}
