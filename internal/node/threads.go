package node

// This file fits the number of threads that run Go code to the node's load.
//
// While one is idle, each goroutine that becomes ready wakes it, and it spins and
// sleeps again. On a lightly loaded node that costs more than the work does.

import (
	"context"
	"runtime"
	"syscall"
	"time"
)

const (
	threadsInterval = 40 * time.Millisecond
	// Threads are added once they are this busy, and taken away when fewer would have done for calmFor.
	busyShare, calmFor = 0.85, 200 * time.Millisecond
)

// followLoad is an experiment, and nothing calls it. To try it, start it once the node serves.
func followLoad(ctx context.Context) {
	const least = 1
	most := runtime.GOMAXPROCS(0)
	threads := most
	var last, calmSince time.Time
	var lastSpent int64
	for tick := time.Tick(threadsInterval); ctx.Err() == nil; <-tick {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for an unknown subject.
		now, spent := time.Now(), usage.Utime.Nano()+usage.Stime.Nano()
		needed := float64(spent-lastSpent) / float64(now.Sub(last)) / busyShare
		last, lastSpent = now, spent
		want := threads
		switch {
		case collecting.Load():
			want, calmSince = most, time.Time{}
		case needed > float64(threads):
			want, calmSince = min(most, 2*threads), now
		case needed > float64(threads-1):
			calmSince = now
		case now.Sub(calmSince) > calmFor:
			want = max(least, int(needed)+1)
		}
		if want != threads {
			threads = want
			runtime.GOMAXPROCS(threads)
		}
	}
}
