package monitor

import (
	"os"
	"path/filepath"
	"testing"
)

func timerFiles() (n int) {
	files, _ := filepath.Glob("/proc/self/fd/*")
	for _, file := range files {
		if target, _ := os.Readlink(file); target == "anon_inode:[timerfd]" {
			n++
		}
	}
	return n
}

func TestATimerRunsOnlyDuringACollection(t *testing.T) {
	during := 0
	Rousing(func() { during = timerFiles() })
	if after := timerFiles(); during != 1 || after != 0 {
		t.Fatalf("there were %d timers during it, and %d after", during, after)
	}
}
