package disk

// This file tells the end of a write that a crash cut short from a record that
// was written whole and damaged since. Cutting off the first loses nothing that
// was promised, and cutting off the second may. A disk writes a sector whole or
// not at all, and the log only ever overwrites zeros, so a torn record either
// runs past the end of its file or has a sector that is still zeros.

import "bytes"

const sectorBytes = 512

// segmentData is the bytes of one segment.
type segmentData struct {
	bytes []byte
	salt  uint32
}

// next finds the first whole record at or after an offset.
func (d segmentData) next(offset uint32) (rec record, at uint32, found bool) {
	for ; int(offset) < len(d.bytes); offset++ {
		if !startsRecord(d.bytes[offset:], offset) {
			continue
		}
		if rec, ok := decodeRecord(d.bytes[offset:], offset, d.salt, nil); ok {
			return rec, offset, true
		}
	}
	return record{}, 0, false
}

// endsAt reports whether the newest segment may be cut at an offset where there is no whole record.
func (d segmentData) endsAt(offset uint32) bool {
	if offset == segmentHeadBytes {
		return false // A segment gets its name only once its first record is durable.
	}
	_, end, followed := d.next(offset)
	for rec, at, found := d.next(offset); found; rec, at, found = d.next(at + rec.sizeBytes) {
		if rec.syncedBytes > offset {
			return false
		}
	}
	if !followed {
		rest := d.bytes[offset:]
		sizeBytes := uint32(len(bytes.TrimRight(rest, "\x00")))
		if startsRecord(rest, offset) {
			sizeBytes = le.Uint32(rest[8:])
		}
		noEntry := sizeBytes < recordHeadBytes+entryHeadBytes
		if noEntry || !holds(rest, sizeBytes) || isZero(rest[:8]) {
			return true
		}
		end = offset + sizeBytes
	}
	for offset < end {
		sectorEnd := min(end, (offset/sectorBytes+1)*sectorBytes)
		if isZero(d.bytes[offset:sectorEnd]) {
			return true
		}
		offset = sectorEnd
	}
	return false
}

func isZero(b []byte) bool { return bytes.Equal(b, zeros[:len(b)]) }
