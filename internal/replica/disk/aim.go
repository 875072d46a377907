package disk

import "bytes"

// Aim returns where a fault run must harm a file, in order to damage the byte at some share of what it
// holds. In a segment that passes over the spare, which is mostly idle, but includes any copy of the byte there.
func Aim(content []byte, share float64) (offsets []int) {
	written := len(bytes.TrimRight(content, "\x00"))
	start := RecordsStart(content)
	if start == 0 || start >= written {
		return []int{int(share * float64(written))}
	}
	skipped := start - segmentHeadBytes
	at := int(share * float64(written-skipped))
	if at < segmentHeadBytes {
		return []int{at}
	}
	at += skipped
	d := readSegment(content, le.Uint32(content[saltAt:]))
	into := at - int(d.copied.from)
	if into < 0 || at >= int(d.copied.to) {
		return []int{at}
	}
	return []int{at, int(d.spare.from) + into/pieceBytes*sectorBytes + pieceHeadBytes + into%pieceBytes}
}
