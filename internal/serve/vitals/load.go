package vitals

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"github.com/airpact/airpact/internal/base/cadence"
)

const (
	loadInterval = 200 * time.Millisecond
	// loadMemory is the weight of earlier readings. Clients steer by the load, and would chase a quick one.
	loadMemory = 0.75
)

// Load follows how busy the machine's processors are, whatever they do. A leader's
// is mostly the kernel's, sending entries to every seat.
type Load struct{ percent atomic.Int32 }

// Percent is from 0 to 100, over about the last second. It is 0 where the system does not say.
func (l *Load) Percent() int { return int(l.percent.Load()) }

// Run takes readings until ctx ends.
func (l *Load) Run(ctx context.Context) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return
	}
	var busy, all, lastBusy, lastIdle float64
	for ctx.Err() == nil {
		stat, err := proc.Stat()
		if err != nil {
			return
		}
		cpu := stat.CPUTotal
		nowBusy, nowIdle := cpu.User+cpu.Nice+cpu.System+cpu.IRQ+cpu.SoftIRQ+cpu.Steal, cpu.Idle+cpu.Iowait
		if lastIdle > 0 {
			busy, all = loadMemory*busy+nowBusy-lastBusy, loadMemory*all+nowBusy-lastBusy+max(nowIdle-lastIdle, 0)
			l.percent.Store(int32(100 * busy / max(all, 1e-9)))
		}
		lastBusy, lastIdle = nowBusy, nowIdle
		select {
		case <-ctx.Done():
		case <-cadence.After(loadInterval):
		}
	}
}
