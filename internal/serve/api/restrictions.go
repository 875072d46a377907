package api

// This file serves authorities: their restrictions, the flights that those admit, and their files of geozones.

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/sync/semaphore"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/compact"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/undone"
	"github.com/airpact/airpact/internal/rules/geozone"
	"github.com/airpact/airpact/internal/rules/index"
)

// A file of geozones may pause for uploadPause, and must arrive within uploadWait.
const uploadPause, uploadWait = 2 * time.Minute, 30 * time.Minute

type admitsInput []string

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (list *admitsInput) UnmarshalJSONFrom(in *jsontext.Decoder) error {
	return readList(in, (*[]string)(list), index.MaxAdmits)
}

func (s *Server) putRestriction(ctx context.Context, c *Call, id index.ID) error {
	var in struct {
		Volumes   volumesInput `json:"volumes"`
		Reason    string       `json:"reason"`
		Permanent bool         `json:"permanent"`
		Admits    admitsInput  `json:"admits"`
	}
	if err := c.Decode(&in); err != nil {
		return err
	}
	for i := range in.Volumes {
		switch end := &in.Volumes[i].End; {
		case in.Permanent && !end.given:
			*end = instant{index.NoEnd, true}
		case end.us > index.NoEnd:
			return invalid(fmt.Sprintf("volumes[%d].end", i), "is too late; leave it out, and set permanent")
		}
	}
	plan, err := in.Volumes.plan(s.config.Terrain)
	if err != nil {
		return err
	}
	if _, end := plan.Span(); in.Permanent && end < index.NoEnd {
		return invalid("permanent", "needs a volume without an end")
	}
	notice := index.Notice{Reason: in.Reason, Admits: make([]index.ID, len(in.Admits))}
	for i, text := range in.Admits {
		notice.Admits[i], err = parseAdmitted(fmt.Sprintf("admits[%d]", i), text)
		if err != nil {
			return err
		}
	}
	e, created, err := s.desk.Restrict(ctx, c.Caller, id, c.ifMatch(), plan, notice)
	return c.answerReservation(ctx, createdOrOK(created), e, err)
}

func parseAdmitted(field, text string) (index.ID, error) {
	id, err := index.ParseID(text)
	if err != nil {
		return id, invalid(field, "must be a reservation's UUID, as a flight's refusal or dry run gives it, and not the flight's own id")
	}
	return id, nil
}

func (s *Server) deleteRestriction(ctx context.Context, c *Call, id index.ID) error {
	e, err := s.desk.Lift(ctx, c.Caller, id, c.ifMatch())
	return c.answerReservation(ctx, http.StatusOK, e, err)
}

// setAdmission admits a reservation on PUT, and takes it out on DELETE.
func (s *Server) setAdmission(ctx context.Context, c *Call, id index.ID) error {
	reservation, err := parseAdmitted("reservation", c.Request.PathValue("reservation"))
	if err != nil {
		return err
	}
	e, err := s.desk.Admit(ctx, c.Caller, id, reservation, c.ifMatch(), c.Request.Method == http.MethodPut)
	return c.answerReservation(ctx, http.StatusOK, e, err)
}

// importer returns a handler that replaces a set of geozones on PUT, and empties it on
// DELETE. A country's file takes much memory, so files arrive on disk, one for each authority,
// and are then read and carried out in turn.
func (s *Server) importer() Handler {
	var busy sync.Map // of authorities
	turn := semaphore.NewWeighted(1)
	return func(ctx context.Context, c *Call) error {
		dry, err := c.flag("dry_run")
		if err != nil {
			return err
		}
		work, err := s.desk.BeginImport(ctx, c.Caller, c.id(), c.ifMatch())
		if err != nil {
			return err
		}
		defer work.Close()
		defer func() { _ = c.lease.allowWriting(sendWait) }() // The router reports a lapse.
		if _, taken := busy.LoadOrStore(work.Authority(), nil); taken {
			return Fail(http.StatusTooManyRequests, "overloaded", "this node is importing other geozones of this authority; try again shortly")
		}
		defer busy.Delete(work.Authority())
		read := func() (*geozone.File, error) { return &geozone.File{}, nil }
		if c.Request.Method == http.MethodPut {
			upload, err := s.config.Book.NewScratch()
			if err != nil {
				return errNoRoomForUpload
			}
			defer upload.Close()
			if read, err = c.receiveGeozones(upload); err != nil {
				return err
			}
		}
		c.ticket.Rest()
		watched, stop := WatchClient(c.Request.Context())
		defer stop()
		if turn.Acquire(watched, 1) != nil {
			return Fail(http.StatusTooManyRequests, "overloaded", "this node is importing other geozones; try again shortly")
		}
		defer turn.Release(1)
		file, err := read()
		if err != nil {
			return err
		}
		c.ticket.Rest()
		if err := c.lease.settle(); err != nil { // The import checks the credential from here on, since a switch must not be cut off.
			return err
		}
		lineage, set := s.provider.Undone.Lineage(), undone.Subject{Authority: work.Authority(), Set: c.id()}
		if dry {
			done, err := work.Try(watched, c.lease.check, file)
			if err == nil {
				done.Undone, err = lineage.RawAnswers().Undone(watched, set)
			}
			if err != nil {
				return err
			}
			return c.JSON(http.StatusOK, done)
		}
		done, err := work.Run(watched, c.lease.check, file)
		if err != nil {
			return err
		}
		certified, err := lineage.AllCertified()
		if edition, _, _ := index.ParseEdition(set.Authority, set.Set, done.Edition); err == nil {
			err = lineage.RawAnswers().TellImport(watched, undone.RawAnswer{Subject: set, Place: edition}, done.Zones, certified)
		}
		if err != nil {
			return err
		}
		done.Assurance = client.AssuranceOf(certified)
		return c.JSON(http.StatusOK, done)
	}
}

var errNoRoomForUpload = Fail(http.StatusServiceUnavailable, "not_ready", "this node cannot keep the file on its disk; try another")

var errSlowUpload = Fail(http.StatusTooManyRequests, "slow_body",
	"file: paused for %.0f minutes, or took over %.0f to arrive; nothing has changed, so try again", uploadPause.Minutes(), uploadWait.Minutes())

// steadyBody is a body that may take until a time to arrive, as long as it keeps coming.
type steadyBody struct {
	io.ReadCloser
	lease *lease
	until time.Time
}

func (b steadyBody) Read(p []byte) (int, error) {
	if err := b.lease.allowReading(min(uploadPause, time.Until(b.until))); err != nil {
		return 0, err
	}
	return b.ReadCloser.Read(p)
}

// receiveGeozones takes in a request's file, and returns what reads it.
func (c *Call) receiveGeozones(upload *book.Scratch) (read func() (*geozone.File, error), err error) {
	datum, err := c.readDatum()
	if err != nil {
		return nil, err
	}
	site := datum.site(c.server.config.Terrain)
	if err := site.Check(); err != nil {
		return nil, err
	}
	tooLarge := Fail(http.StatusRequestEntityTooLarge, "too_large", "file: is over %d MiB; import it in parts, each under its own name", geozone.MaxBytes>>20)
	if c.Request.ContentLength > geozone.MaxBytes {
		return nil, tooLarge
	}
	body := steadyBody{c.Request.Body, c.lease, time.Now().Add(uploadWait)}
	size, err := io.Copy(upload, http.MaxBytesReader(nil, body, geozone.MaxBytes))
	switch _, over := errors.AsType[*http.MaxBytesError](err); {
	case over:
		return nil, tooLarge
	case upload.Err() != nil:
		return nil, errNoRoomForUpload
	case errors.Is(err, os.ErrDeadlineExceeded):
		return nil, errSlowUpload
	case err != nil:
		return nil, invalid("file", "did not arrive whole")
	}
	c.bodyRead = true
	return func() (*geozone.File, error) {
		content := make([]byte, size)
		if _, err := io.ReadFull(upload.Reader(), content); err != nil {
			return nil, errNoRoomForUpload
		}
		if err := c.Costly(); err != nil {
			return nil, err
		}
		file, err := geozone.Read(content, site, time.UnixMicro(c.server.config.Index.Now()))
		if err != nil {
			return nil, invalid("file", err.Error())
		}
		return file, nil
	}, nil
}

// AppendNotice appends, each after a comma, the members that only a restriction has.
func AppendNotice(dst []byte, e *index.Entry) []byte {
	if e.Kind != index.Restriction {
		return dst
	}
	dst = appendOptional(dst, `,"authority":`, e.Authority)
	if e.Permanent() {
		dst = append(dst, `,"permanent":true`...)
	}
	if e.Notice == nil {
		return dst
	}
	dst = appendOptional(appendOptional(dst, `,"reason":`, e.Notice.Reason), `,"zone":`, e.Notice.Zone)
	if len(e.Notice.Admits) == 0 {
		return dst
	}
	dst = append(dst, `,"admits":[`...)
	for _, id := range e.Notice.Admits {
		dst = append(AppendID(dst, id), ',')
	}
	return closeList(dst)
}

// appendCompactNotice is AppendNotice in the compact encoding.
func appendCompactNotice(dst []byte, e *index.Entry) []byte {
	if e.Kind != index.Restriction {
		return dst
	}
	notice, permanent := cmp.Or(e.Notice, &index.Notice{}), byte(0)
	if e.Permanent() {
		permanent = 1
	}
	dst = append(compact.AppendText(dst, e.Authority), permanent)
	dst = compact.AppendText(compact.AppendText(dst, notice.Reason), notice.Zone)
	dst = binary.AppendUvarint(dst, uint64(len(notice.Admits)))
	for _, id := range notice.Admits {
		dst = append(dst, id[:]...)
	}
	return dst
}
