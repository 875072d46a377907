package index

// An import that names an earlier edition of its set has lost a race, and still closes its sky. One that names what
// was never an edition must change nothing. The index keeps only the last, so a name has check digits that tell the two apart.

import (
	"crypto/sha256"
	"fmt"
	"strconv"
	"strings"
)

// EditionName returns what an authority is told of the edition that a set had at a Seq.
func (x *Index) EditionName(authority, set string, seq uint64) string {
	if x.PoolVersion() < 7 { // A sibling of an earlier release reads only a number.
		return strconv.FormatUint(seq, 10)
	}
	return checkedEditionName(authority, set, seq)
}

func checkedEditionName(authority, set string, seq uint64) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "airpact edition %q %q %d", authority, set, seq))
	return fmt.Sprintf("%d-%x", seq, sum[:3])
}

// ParseEdition returns the Seq in a name. isChecked is false for a bare number, which an earlier release may have given.
func ParseEdition(authority, set, name string) (seq uint64, isChecked, ok bool) {
	number, _, isChecked := strings.Cut(name, "-")
	seq, err := strconv.ParseUint(number, 10, 64)
	return seq, isChecked, err == nil && (!isChecked || name == checkedEditionName(authority, set, seq))
}
