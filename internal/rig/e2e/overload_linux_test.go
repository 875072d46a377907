package e2e

import (
	"fmt"
	"net/http"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
)

// answered counts one kind of request by its status; 0 is no answer, and 200 any success.
type answered struct {
	mu    sync.Mutex
	waits map[int][]time.Duration
}

func (a *answered) note(began time.Time, err error) {
	status := client.StatusOf(err)
	if err == nil {
		status = http.StatusOK
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.waits == nil {
		a.waits = map[int][]time.Duration{}
	}
	a.waits[status] = append(a.waits[status], time.Since(began))
}

func (a *answered) String() (text string) {
	for status, waits := range a.waits {
		slices.Sort(waits)
		text += fmt.Sprintf(" [%d: %d, p50 %v, p99 %v]", status, len(waits),
			waits[len(waits)/2].Round(time.Millisecond), waits[len(waits)*99/100].Round(time.Millisecond))
	}
	return text
}

// requireOnly checks that these statuses came, and no others.
func (a *answered) requireOnly(t *testing.T, what string, statuses ...int) {
	t.Helper()
	require.Len(t, a.waits, len(statuses), "%s:%v", what, a)
	for _, status := range statuses {
		require.Contains(t, a.waits, status, "%s:%v", what, a)
	}
}

// openLoop makes calls at a steady rate, whether or not earlier ones have returned.
func openLoop(perSecond int, duration time.Duration, call func(i int) error) *answered {
	result, start := new(answered), time.Now()
	var calls sync.WaitGroup
	for i := range perSecond * int(duration.Seconds()) {
		due := start.Add(time.Duration(i) * time.Second / time.Duration(perSecond))
		time.Sleep(time.Until(due))
		calls.Go(func() { result.note(due, call(i)) })
	}
	calls.Wait()
	return result
}

// capacity is the rate of successes that a few hundred callers reach.
func capacity(call func(i int) error) (perSecond int) {
	const seconds = 5
	var done atomic.Int64
	var callers sync.WaitGroup
	end := time.Now().Add(seconds * time.Second)
	for i := range 300 {
		callers.Go(func() {
			for time.Now().Before(end) {
				if call(i) == nil {
					done.Add(1)
				}
			}
		})
	}
	callers.Wait()
	return int(done.Load() / seconds)
}

// startOnOneCore starts a pool whose nodes all share one processor.
func startOnOneCore(t *testing.T, p *pool.Pool) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var all, one unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &all))
	for cpu := 1023; one.Count() == 0; cpu-- {
		if all.IsSet(cpu) {
			one.Set(cpu)
		}
	}
	require.NoError(t, unix.SchedSetaffinity(0, &one))
	defer func() { require.NoError(t, unix.SchedSetaffinity(0, &all)) }()
	require.NoError(t, p.Start(patient(t)))
}

func peakMemoryMiB(t *testing.T, p *pool.Pool) (peak int) {
	for _, n := range p.Nodes {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.PID()))
		require.NoError(t, err)
		kib, err := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]))
		require.NoError(t, err)
		peak = max(peak, kib>>10)
	}
	return peak
}

// tenMinutes is a plan of ten volumes, which meets no other number's.
func tenMinutes(number int) (request client.FlightRequest) {
	v := plan(number % 10_000).Volumes[0]
	v.End = v.Start.Add(time.Duration(number/10_000) * 11 * time.Minute)
	for range 10 {
		v.Start, v.End = v.End, v.End.Add(time.Minute)
		request.Volumes = append(request.Volumes, v)
	}
	return request
}

// No request is retried. The test needs the machine to itself.
func TestAtThreeTimesItsCapacityAPoolShedsOnlyOrdinaryPlans(t *testing.T) {
	effort.NeedsLong(t)
	if runtime.NumCPU() < 4 {
		t.Skip("needs four cores: with fewer, the generator falls behind before the pool does")
	}
	const overloadFor, urgentPerSecond = 20 * time.Second, 10
	p := newPool(t, pool.Options{Nodes: 1, Regions: pool.Larkmoor()[:3]})
	startOnOneCore(t, p)
	var ordinary, urgent []*client.Client // each with connections of its own
	for _, n := range p.Nodes {
		ordinary, urgent = append(ordinary, oneTry(t, n, n.Credentials().Operator)), append(urgent, oneTry(t, n, n.Credentials().Emergency))
	}
	var filed atomic.Int64
	fileAt := func(c *client.Client, id string, priority int) error {
		number := int(filed.Add(1))
		request := tenMinutes(number)
		if request.Priority = priority; id == "" {
			id = fmt.Sprint("flight-", number)
		}
		_, err := c.File(t.Context(), id, request)
		return err
	}
	fileOrdinary := func(i int) error { return fileAt(ordinary[i%3], "", 0) }
	for i := range urgentPerSecond * int(overloadFor.Seconds()) {
		require.NoError(t, fileAt(urgent[i%3], fmt.Sprint("doomed-", i), 0))
	}
	perSecond := capacity(fileOrdinary)
	before := peakMemoryMiB(t, p)

	var plans, cancellations, emergencies *answered
	var loads sync.WaitGroup
	loads.Go(func() { plans = openLoop(3*perSecond, overloadFor, fileOrdinary) })
	loads.Go(func() {
		emergencies = openLoop(urgentPerSecond, overloadFor, func(i int) error { return fileAt(urgent[i%3], "", 100) })
	})
	cancellations = openLoop(urgentPerSecond, overloadFor, func(i int) error {
		_, err := urgent[i%3].Cancel(t.Context(), fmt.Sprint("doomed-", i))
		return err
	})
	loads.Wait()
	after := openLoop(perSecond/4, 3*time.Second, fileOrdinary)
	peak := peakMemoryMiB(t, p)
	t.Logf("capacity %d a second; peak memory %d MiB, from %d\nplans:%v\ncancellations:%v\nemergencies:%v\nafterwards:%v",
		perSecond, peak, before, plans, cancellations, emergencies, after)

	cancellations.requireOnly(t, "cancellations", http.StatusOK)
	emergencies.requireOnly(t, "emergencies", http.StatusOK)
	plans.requireOnly(t, "plans", http.StatusOK, http.StatusTooManyRequests)
	after.requireOnly(t, "plans afterwards", http.StatusOK)
	require.Less(t, peak, 1024)
	requireHealthy(t, p.Nodes...)
}
