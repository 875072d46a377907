package meter

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
)

// Wait is a time in microseconds, shown in milliseconds.
type Wait uint32

// Forever is the wait of a request that failed.
const Forever = Wait(math.MaxUint32)

// WaitOf converts a duration, counting a negative one as no wait.
func WaitOf(d time.Duration) Wait {
	return Wait(min(max(d.Microseconds(), 0), int64(Forever-1)))
}

// String gives milliseconds, or "inf".
func (w Wait) String() string {
	if w == Forever {
		return "inf"
	}
	return strconv.FormatFloat(float64(w)/1000, 'f', 2, 64)
}

// MarshalJSON gives milliseconds, or null for [Forever].
func (w Wait) MarshalJSON() ([]byte, error) {
	if w == Forever {
		return []byte("null"), nil
	}
	return []byte(w.String()), nil
}

// Summary describes a set of waits. Its percentiles are exact, and count
// every failure as an infinite wait.
type Summary struct {
	Count  int  `json:"count"`
	Failed int  `json:"failed"`
	P50    Wait `json:"p50_ms"`
	P99    Wait `json:"p99_ms"`
	P999   Wait `json:"p999_ms"`
	Max    Wait `json:"max_ms"`
	// Longest is the longest wait of a request that did not fail.
	Longest Wait `json:"longest_answered_ms"`
}

// Summarize sorts waits and describes them.
func Summarize(waits []Wait) Summary {
	if len(waits) == 0 {
		return Summary{}
	}
	slices.Sort(waits)
	answered, _ := slices.BinarySearch(waits, Forever)
	rank := func(perMille int) Wait { return waits[(len(waits)*perMille+999)/1000-1] }
	s := Summary{
		Count: len(waits), Failed: len(waits) - answered,
		P50: rank(500), P99: rank(990), P999: rank(999), Max: rank(1000),
	}
	if answered > 0 {
		s.Longest = waits[answered-1]
	}
	return s
}

// Row is a named summary.
type Row struct {
	Name string `json:"name"`
	Summary
}

// Columns heads the cells of a summary.
const Columns = "count\tfailed\tp50 ms\tp99 ms\tp99.9 ms\tmax ms"

// Cells gives the row's name and summary, separated by tabs.
func (r Row) Cells() string {
	return fmt.Sprintf("%s\t%d\t%d\t%v\t%v\t%v\t%v", r.Name, r.Count, r.Failed, r.P50, r.P99, r.P999, r.Max)
}

// PrintTable aligns lines of tab-separated cells: the first to the left, the rest to the right.
func PrintTable(w io.Writer, lines ...string) {
	width := 0
	for _, line := range lines {
		width = max(width, strings.IndexByte(line, '\t'))
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	for _, line := range lines {
		name, cells, _ := strings.Cut(line, "\t")
		_, _ = fmt.Fprintf(table, "%-*s\t%s\t\n", width, name, cells)
	}
	_ = table.Flush()
}
