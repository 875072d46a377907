package meter

import (
	"context"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// PostponeCollection keeps the generator's garbage collector out of the waits
// that it measures, until resume. It collects now, and then only when the heap
// passes HeapBudget.
//
// It starts those collections itself and lifts the runtime's memory limit:
// near that limit the runtime collects without pause, and the load collapses.
//
// It also touches the memory that so many requests will need. A virtual machine can
// take longer to hand out a fresh page than the generator takes to send a request.
func PostponeCollection(requests int) (resume func()) {
	const bytesPerRequest = 10 << 10
	runtime.GC()
	budget := HeapBudget()
	percent, limit := debug.SetGCPercent(-1), debug.SetMemoryLimit(math.MaxInt64)
	touch(min(budget, requests*bytesPerRequest))
	runtime.GC()
	ctx, stop := context.WithCancel(context.Background())
	var watching sync.WaitGroup
	watching.Go(func() {
		heap := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"}}
		for sleepUntil(ctx, time.Now().Add(250*time.Millisecond)) {
			// The record of a long run can outgrow the budget.
			if metrics.Read(heap); heap[0].Value.Uint64() > max(uint64(budget), heap[1].Value.Uint64()/2*3) {
				runtime.GC()
			}
		}
	})
	return sync.OnceFunc(func() {
		stop()
		watching.Wait()
		debug.SetGCPercent(percent)
		debug.SetMemoryLimit(limit)
	})
}

// SpareMemory lets the heap grow by only a third between collections, until restore. A memory limit would not do:
// the gaps between objects count towards one, and the runtime then collects without pause.
func SpareMemory() (restore func()) {
	percent := debug.SetGCPercent(33)
	runtime.GC()
	return func() { debug.SetGCPercent(percent) }
}

// LiveHeap returns the bytes that were in use at the last collection.
func LiveHeap() int64 {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	return int64(live[0].Value.Uint64())
}

// HeapBudget is half of the machine's memory, 16 GiB, or two thirds of GOMEMLIMIT, whichever is least.
var HeapBudget = sync.OnceValue(func() int {
	total, _ := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)() // with none, the heap may still grow by half
	return int(min(total/2, 16<<30, uint64(debug.SetMemoryLimit(-1))/3*2))
})

// touch writes to every page of some garbage.
func touch(bytes int) {
	var all sync.WaitGroup
	workers := runtime.GOMAXPROCS(0)
	for range workers {
		all.Go(func() {
			garbage := make([]byte, bytes/workers)
			for i := 0; i < len(garbage); i += os.Getpagesize() {
				garbage[i] = 1
			}
		})
	}
	all.Wait()
}
