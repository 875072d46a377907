package shipping

// This file names objects. A name says all that pruning needs, since a node cannot read what it has shipped.

import (
	"crypto/rand"
	"fmt"
	"regexp"
	"strconv"
	"time"
)

const reachLayout = "20060102T150405.000Z"

var (
	pathPattern = regexp.MustCompile(`^([0-9a-f]{12})/([\w.-]+)-([A-Z2-7]{10})/([^/]+)$`)
	filePattern = regexp.MustCompile(`^(\d{10})-(0|[1-9]\d{0,17})-(\d{8}T\d{6}\.\d{3}Z)\.(whole|changes|opening)$`)
)

// run is a series of objects from one node, between which no write is missing.
type run struct{ book, node, id string }

func newRun(book, node string) run { return run{book, node, rand.Text()[:10]} }

func (r run) folder() string { return r.book + "/" + r.node + "-" + r.id }

// object holds the book as of one moment of a run: either whole, or as the changes since the number before.
type object struct {
	run
	number int64
	whole  bool
	// position orders the moments of one book, whichever nodes shipped them. Their reach would
	// not do: the pool's present stands still while the pool is down, and can be set back.
	position uint64
	// reach is a time before which the moment has all that was acknowledged.
	reach time.Time
	// These are known only from a list.
	sizeBytes int64
	stored    time.Time
}

// opens reports whether o has the writes since its run began, all of the index's entries, and so what joins the run to another.
func (o object) opens() bool { return o.number == 0 && !o.whole }

func isWhole(o object) bool { return o.whole }

func (o object) name() string {
	kind := "changes"
	if o.whole {
		kind = "whole"
	} else if o.opens() {
		kind = "opening"
	}
	return fmt.Sprintf("%s/%010d-%d-%s.%s", o.folder(), o.number, o.position, o.reach.UTC().Format(reachLayout), kind)
}

// parseName returns only the run for another file in a run's folder, such as a draft.
func parseName(name string) (o object, isObject bool) {
	path := pathPattern.FindStringSubmatch(name)
	if path == nil {
		return o, false
	}
	o.run = run{path[1], path[2], path[3]}
	file := filePattern.FindStringSubmatch(path[4])
	if file == nil {
		return o, false
	}
	var err error
	o.number, _ = strconv.ParseInt(file[1], 10, 64)    // It is ten digits.
	o.position, _ = strconv.ParseUint(file[2], 10, 64) // And this is at most 18.
	o.reach, err = time.Parse(reachLayout, file[3])
	o.whole = file[4] == "whole"
	return o, err == nil
}
