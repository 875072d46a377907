package backup

// This file says what a backup holds of flights, with no book and no index.

import (
	"time"

	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/rules/index"
)

// Survey is given all of a backup's records in turn.
type Survey struct {
	// Closed counts the archived flights, and Unreadable those of them whose entries are damaged.
	Closed, Unreadable int

	committed *Listing
	drafted   map[index.ID]bool
}

// NewSurvey returns one that has read nothing.
func NewSurvey() *Survey { return &Survey{committed: newListing(), drafted: map[index.ID]bool{}} }

// Read fails for a record for which a restore would refuse the backup.
func (s *Survey) Read(key string, value []byte) error {
	if _, archived := records.ParseArchived(key); archived {
		s.Closed++
		if _, err := index.DecodeEntry(value); err != nil {
			s.Unreadable++
		}
	}
	if id, drafted := records.ParseDraftID(key); drafted {
		s.drafted[id] = true
	}
	if err := refuseClosed(key, value); err != nil {
		return err
	}
	return s.committed.read(key, value)
}

// Reach is a time before which the backup has all that was acknowledged. It is zero if the backup does not say.
func (s *Survey) Reach() time.Time {
	if s.committed.Reach == 0 {
		return time.Time{}
	}
	return time.UnixMicro(s.committed.Reach).UTC()
}

// Open counts the flights that had not closed, and those of them of which the backup has no record in the book.
func (s *Survey) Open() (flights, unnamed int) {
	for id, e := range s.committed.flights {
		if e.State.Closed() {
			continue
		}
		if flights++; !s.drafted[id] {
			unnamed++
		}
	}
	return flights, unnamed
}

// Raws counts the restrictions and raw reservations.
func (s *Survey) Raws() int { return len(s.committed.raws) }
