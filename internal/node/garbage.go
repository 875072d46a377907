package node

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"
)

const (
	leastGarbageBytes = 96 << 20
	smallLiveBytes    = 160 << 20
	// leastLiveBytes is the runtime's smallest heap, which it scales by the same percentage.
	leastLiveBytes = 4 << 20
	heapInterval   = 100 * time.Millisecond
)

// tuneGC collects garbage once there is 96 MiB of it, plus four fifths of any live heap past 160 MiB.
//
// The runtime starts a collection as late as it dares, and when it runs short of room
// it makes whoever allocates do the marking, the ordered step included. So the node
// starts each one itself, and leaves the runtime's own goal half as far again.
// GOGC in the environment turns this off.
var tuneGC = sync.OnceFunc(func() {
	if os.Getenv("GOGC") == "" {
		go collectEarly()
	}
})

func collectEarly() {
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
	for set := 0; ; time.Sleep(heapInterval) {
		metrics.Read(heap)
		live := max(heap[0].Value.Uint64(), leastLiveBytes)
		garbage := leastGarbageBytes + (max(live, smallLiveBytes)-smallLiveBytes)/5*4
		if percent := int(150 * garbage / live); percent != set {
			set = percent
			debug.SetGCPercent(percent)
		}
		if heap[1].Value.Uint64() > live+garbage {
			runtime.GC()
		}
	}
}
