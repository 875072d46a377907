package meter

import (
	"context"
	"math"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// PostponeCollection keeps the generator's garbage collector out of the waits
// that it measures, until resume. It collects now, and then only when the heap
// passes a third of the machine's memory, 16 GiB, or two thirds of GOMEMLIMIT.
//
// It starts those collections itself and lifts the runtime's memory limit:
// near that limit the runtime collects without pause, and the load collapses.
func PostponeCollection() (resume func()) {
	runtime.GC()
	percent, limit := debug.SetGCPercent(-1), debug.SetMemoryLimit(math.MaxInt64)
	total, _ := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)() // with none, the heap may still grow by half
	budget := min(total/3, 16<<30, uint64(limit)/3*2)
	ctx, stop := context.WithCancel(context.Background())
	var watching sync.WaitGroup
	watching.Go(func() {
		heap := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"}}
		for sleepUntil(ctx, time.Now().Add(250*time.Millisecond)) {
			// The record of a long run can outgrow the budget.
			if metrics.Read(heap); heap[0].Value.Uint64() > max(budget, heap[1].Value.Uint64()/2*3) {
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

// Collections counts this process's garbage collections so far.
func Collections() int {
	cycles := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
	metrics.Read(cycles)
	return int(cycles[0].Value.Uint64())
}
