package stalls

// This file counts the time that a virtual machine's host withholds. A host that takes it from one
// processor after another, a few milliseconds at a time, slows all work and yet makes hardly any timer late.

import (
	"time"

	"github.com/prometheus/procfs"
)

const (
	// usualTheft is the share that a sound rented machine may lose.
	usualTheft = 0.15
	theftEvery = time.Second
)

// Robbed notes that the host has withheld a share of the machine's time in the second that has just ended.
func (m *Meter) Robbed(share float64) {
	stall := time.Duration((min(share, 1) - usualTheft) * float64(theftEvery))
	if stall > 0 {
		m.recent.add(stall, 0, lately)
		m.lasting.add(stall, 0, HalfLife)
	}
}

// theft is what the kernel has counted, in seconds of all processors.
type theft struct{ stolen, all float64 }

// readTheft returns zeros where the system does not say.
func readTheft() theft {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return theft{}
	}
	stat, err := proc.Stat()
	if err != nil {
		return theft{}
	}
	cpu := stat.CPUTotal
	return theft{stolen: cpu.Steal, all: cpu.User + cpu.Nice + cpu.System + cpu.Idle + cpu.Iowait + cpu.IRQ + cpu.SoftIRQ + cpu.Steal}
}

func (t theft) shareSince(earlier theft) float64 {
	if earlier.all == 0 || t.all <= earlier.all {
		return 0
	}
	return (t.stolen - earlier.stolen) / (t.all - earlier.all)
}
