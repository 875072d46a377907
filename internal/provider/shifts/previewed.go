package shifts

// Two dispatchers may each check a hold of 7 minutes, and then both make it. If each shift chose its flights
// afresh, they would move by 14, with any that was filed in between. So a dry run gives a text that lists the
// versions that it would touch, and a shift that brings that text touches no others.

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/rules/index"
)

var notPreviewed = &index.Verdict{Outcome: index.WrongState, Reason: "it was not checked as one that would move, so it was left as it is"}

// previewed is one flight of a preview, which is a list of them after the digest of its request.
type previewed struct {
	ID    index.ID
	Token index.Token
	// Firm says that the dry run did not show it as blocked, so it must not be cancelled or sent to a later slot.
	Firm bool
}

func (r Request) digest() []byte {
	r.Preview = ""
	sum := sha256.Sum256([]byte(r.text()))
	return sum[:8]
}

// previewOf returns the preview of a dry run's members.
func (t *try) previewOf(members []*member) string {
	var list []previewed
	for _, m := range members {
		if m.verdict.Outcome.OK() || m.yields {
			list = append(list, previewed{m.ID, m.Token, !m.yields})
		}
	}
	raw, _ := binary.Append(t.digest(), binary.BigEndian, list) // Its size is fixed.
	return base64.RawURLEncoding.EncodeToString(raw)
}

func (r *Request) readPreview() ([]previewed, error) {
	raw, err := base64.RawURLEncoding.DecodeString(r.Preview)
	raw, isOwn := bytes.CutPrefix(raw, r.digest())
	size := binary.Size(previewed{})
	if err != nil || !isOwn || len(raw)%size != 0 || len(raw)/size > client.MaxShifted {
		return nil, errForeignPreview()
	}
	list := make([]previewed, len(raw)/size)
	_, err = binary.Decode(raw, binary.BigEndian, list)
	return list, err
}

func errForeignPreview() error {
	return fail.Invalid("preview", "is not from a dry run of this request; check the shift again")
}

// choosePreviewed returns the versions that the dry run saw. Those that have been replaced since are kept as changed.
// It adds the rest of the flights that the request is now about, so that the answer says that they stay.
func (t *try) choosePreviewed(ctx context.Context, now []chosen) (set []chosen, _ error) {
	list, err := t.readPreview()
	if err != nil {
		return nil, err
	}
	seen := map[index.ID]bool{}
	for _, p := range list {
		admission.Of(ctx).Yield()
		record, err := t.records.Any(p.ID)
		if err != nil {
			return nil, fail.Unavailable(fail.TheBook, err)
		}
		if record == nil || !t.covers(record.Operator) || seen[p.ID] { // The text is the caller's, and proves nothing.
			return nil, errForeignPreview()
		}
		e, err := t.flights.Find(ctx, p.ID)
		if err != nil {
			return nil, err
		} else if e == nil {
			return nil, errForeignPreview()
		}
		c := t.chosenAs(record.Operator, record.Flight, e)
		c.Token, c.Firm, seen[p.ID] = p.Token, p.Firm, true
		set = append(set, c)
	}
	for _, c := range now {
		if !seen[c.ID] {
			c.Firm, c.Unshown = true, true
			set = append(set, c)
		}
	}
	return set, nil
}
