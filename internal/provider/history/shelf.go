package history

// This file stores pages, one to a file: the head as a line of JSON and then the body, under gzip.
// The list of files is the only catalogue, so nothing is loaded at a start or kept in memory.

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sort"

	"github.com/go-json-experiment/json"
	"github.com/google/renameio/v2"
)

// label is what a file's name says of its page.
type label struct {
	from, until, bytes int64
	whole              bool
	// settled says that enough providers have signed it to certify it.
	settled bool
}

const labelForm = "%017d-%017d-%d-%t-%t"

func (l label) String() string {
	return fmt.Sprintf(labelForm, l.from, l.until, l.bytes, l.whole, l.settled)
}

// shelf is a folder of pages, no two of which overlap in time.
type shelf string

func (s shelf) path(l label) string { return filepath.Join(string(s), l.String()) }

// list returns the pages in order of time.
func (s shelf) list() (labels []label, err error) {
	files, err := os.ReadDir(string(s))
	for _, f := range files {
		var l label
		if _, err := fmt.Sscanf(f.Name(), labelForm, &l.from, &l.until, &l.bytes, &l.whole, &l.settled); err == nil {
			labels = append(labels, l)
		}
	}
	return labels, err
}

// endingAfter returns the place of the first page that ends after a time.
func endingAfter(labels []label, at int64) int {
	return sort.Search(len(labels), func(i int) bool { return labels[i].until > at })
}

// startingAt returns the place of the first page that starts at or after a time.
func startingAt(labels []label, at int64) int {
	return sort.Search(len(labels), func(i int) bool { return labels[i].from >= at })
}

// put saves a page in place of any that overlap it.
func (s shelf) put(labels []label, p *page, settled bool) error {
	l := label{p.From.UnixMicro(), p.Until.UnixMicro(), p.BodyBytes, p.Whole, settled}
	var packed bytes.Buffer
	out, _ := gzip.NewWriterLevel(&packed, gzip.BestSpeed) // The level is valid.
	err := errors.Join(p.write(out, true), out.Close())
	if err == nil {
		err = renameio.WriteFile(s.path(l), packed.Bytes(), 0o600, renameio.WithTempDir(string(s)))
	}
	if err != nil {
		return err
	}
	for _, old := range labels[endingAfter(labels, l.from):startingAt(labels, l.until)] {
		if old != l {
			err = errors.Join(err, os.Remove(s.path(old)))
		}
	}
	return err
}

// read returns a page that is as it was saved. It sets a damaged one aside, so that it is fetched again.
func (s shelf) read(l label) (*page, error) {
	packed, err := os.ReadFile(s.path(l))
	if err != nil {
		return nil, err
	}
	p, err := unpack(packed)
	if err != nil {
		return nil, errors.Join(errDamaged, os.Rename(s.path(l), filepath.Join(string(s), "damaged-"+l.String())))
	}
	return p, nil
}

func unpack(packed []byte) (*page, error) {
	in, err := gzip.NewReader(bytes.NewReader(packed))
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(in)
	if err != nil {
		return nil, err
	}
	head, body, _ := bytes.Cut(data, []byte{'\n'})
	p := &page{body: body}
	return p, json.Unmarshal(head, &p.HistoryPage)
}

func (p *page) write(out io.Writer, withBody bool) error {
	data, err := json.Marshal(p.HistoryPage)
	if err != nil {
		return err
	}
	data = append(data, '\n')
	if withBody {
		data = append(data, p.body...)
	}
	_, err = out.Write(data)
	return err
}
