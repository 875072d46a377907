package alarm

import (
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Alarm calls a function when it rings.
type Alarm struct {
	file *os.File
	raw  syscall.RawConn
}

// New returns an alarm that is not set.
func New(ring func()) (*Alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	a := &Alarm{file: os.NewFile(uintptr(fd), "alarm")}
	a.raw, _ = a.file.SyscallConn() // It fails only for a nil file.
	go func() {
		_ = a.raw.Read(func(uintptr) bool {
			ring()
			return false
		})
	}()
	return a, nil
}

// Set has the alarm ring after a wait, and not at any time that was set before.
func (a *Alarm) Set(wait time.Duration) {
	when := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(wait, 1)))}                // Zero would unset it.
	_ = a.raw.Control(func(fd uintptr) { _ = unix.TimerfdSettime(int(fd), 0, &when, nil) }) // Both fail only after Stop.
}

// Stop ends the alarm.
func (a *Alarm) Stop() { _ = a.file.Close() }
