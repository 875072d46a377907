package geo

import (
	"math"
	"math/bits"
	"slices"
	"strconv"
	"time"
)

// Numbers and times are nearly all of a query's answer. These functions write the
// same bytes as strconv and time do, several times faster, for the values that
// coordinates, altitudes and times take.

const asciiZeros = 0x3030303030303030

var powersOfTen = [...]uint64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15}

// eightDigits spreads n < 1e8 into one digit a byte, the first in the lowest.
func eightDigits(n uint64) uint64 {
	fours := n/1e4 | n%1e4<<32
	high := fours * 10486 >> 20 & 0x7f0000007f
	twos := high | (fours-100*high)<<16
	tens := twos * 103 >> 10 & 0x0f000f000f000f
	return tens | (twos-10*tens)<<8
}

// appendNumber appends the shortest decimal that reads back as x.
func appendNumber(dst []byte, x float64) []byte {
	exponent := uint(math.Float64bits(x)>>52&0x7ff) - 1023
	if exponent > 19 { // |x| is under 1 or over a million
		return strconv.AppendFloat(dst, x, 'f', -1, 64)
	}
	dst = slices.Grow(dst, 32)
	n, out := 0, (*[32]byte)(dst[len(dst):len(dst)+32])
	if x < 0 {
		out[0], n = '-', 1
	}
	whole := eightDigits(uint64(int64(math.Abs(x))))
	leading := bits.TrailingZeros64(whole) / 8
	le.PutUint64(out[n:], whole>>(8*leading&63)|asciiZeros)
	n += 8 - leading
	if fraction := math.Float64bits(x) << (12 + exponent); fraction != 0 {
		decimals := sixteenDecimals(fraction, 52-exponent)
		digits := eightDigits(decimals / 1e8)
		out[n] = '.'
		le.PutUint64(out[n+1:], digits|asciiZeros)
		if rest := decimals % 1e8; rest != 0 {
			digits, n = eightDigits(rest), n+8
			le.PutUint64(out[n+1:], digits|asciiZeros)
		}
		n += 9 - bits.LeadingZeros64(digits)/8
	}
	return dst[:len(dst)+n]
}

// appendSteps is appendNumber for a coordinate that is given in ten-millionths of a degree.
func appendSteps(dst []byte, steps int32) []byte {
	dst = slices.Grow(dst, 16)
	n, out, size := 0, (*[16]byte)(dst[len(dst):len(dst)+16]), uint64(max(steps, -steps))
	if steps < 0 {
		out[0], n = '-', 1
	}
	if size >= 100e7 {
		out[n], n = '1', n+1
	}
	if size >= 10e7 {
		out[n], n = '0'+byte(size/10e7%10), n+1
	}
	digits := eightDigits(size % 10e7)
	out[n], n = '0'+byte(digits), n+1
	if decimals := digits &^ 0xff; decimals != 0 {
		le.PutUint64(out[n:], decimals|asciiZeros&^0xff|'.')
		n += 8 - bits.LeadingZeros64(decimals)/8
	}
	return dst[:len(dst)+n]
}

// sixteenDecimals returns the shortest decimals, padded with zeros, that identify
// fraction/2^64 among multiples of 2^-precision.
//
// With k the most decimals that are still coarser than those multiples, at most
// one k-decimal number rounds to the fraction. If none does, k+1 decimals suffice.
func sixteenDecimals(fraction uint64, precision uint) uint64 {
	k := precision * 1233 >> 12 & 15 // floor(precision × log10 2)
	decimals, rest := bits.Mul64(fraction, powersOfTen[k])
	halfStep := powersOfTen[k] << ((63 - precision) & 63)
	var last uint64
	switch {
	case rest < halfStep:
	case -rest < halfStep:
		last = 10
	default:
		last, rest = bits.Mul64(rest, 10)
		_, up := bits.Add64(rest, 1<<63-1, last&1) // to nearest, and ties to even
		last += up
	}
	return (decimals*10 + last) * powersOfTen[15-k]
}

// AppendTimeJSON appends Unix microseconds as a quoted RFC 3339 time in UTC.
func AppendTimeJSON(dst []byte, us int64) []byte {
	if us < 0 || us > lastTime {
		return append(time.UnixMicro(us).UTC().AppendFormat(append(dst, '"'), time.RFC3339Nano), '"')
	}
	seconds, micros := uint64(us)/1e6, uint64(us)%1e6
	year, month, day := time.Unix(int64(seconds), 0).UTC().Date()
	date := eightDigits(uint64(year*1e4 + int(month)*100 + day))
	ofDay := seconds % 86400
	clock := eightDigits(ofDay/3600*1e6 + ofDay/60%60*1e4 + ofDay%60*100)

	dst = slices.Grow(dst, 32)
	n, out := 20, (*[32]byte)(dst[len(dst):len(dst)+32])
	*out = [32]byte([]byte(`"0000-00-00T00:00:00.           `))
	le.PutUint32(out[1:], uint32(date|asciiZeros))
	le.PutUint16(out[6:], uint16((date|asciiZeros)>>32))
	le.PutUint16(out[9:], uint16((date|asciiZeros)>>48))
	le.PutUint16(out[12:], uint16(clock|asciiZeros))
	le.PutUint16(out[15:], uint16((clock|asciiZeros)>>16))
	le.PutUint16(out[18:], uint16((clock|asciiZeros)>>32))
	if micros != 0 {
		digits := eightDigits(micros * 100)
		le.PutUint64(out[21:], digits|asciiZeros)
		n += 9 - bits.LeadingZeros64(digits)/8
	}
	out[n], out[n+1] = 'Z', '"'
	return dst[:len(dst)+n+2]
}
