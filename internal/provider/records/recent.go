package records

import "github.com/airpact/airpact/internal/provider/book"

// DraftsSince returns the drafts with at least some basis, of the operators that are wanted.
func (s Store) DraftsSince(basis uint64, wanted func(operator string) bool) (drafts []Draft, err error) {
	err = s.Book.Scan(book.Prefix(draftPrefix), func(key string, value []byte) bool {
		if len(key) != draftKeyBytes { // The sweep reports it.
			return true
		}
		if d := parseDraft(key); d.Basis >= basis && wanted(decodeRecord(value).Operator) {
			drafts = append(drafts, d)
		}
		return true
	})
	return drafts, err
}
