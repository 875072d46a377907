package disk

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

const sharedMemory = "/dev/shm"

func markPath(dir string) (string, error) {
	dir, err := filepath.Abs(dir)
	sum := sha256.Sum256([]byte(dir))
	return fmt.Sprintf("%s/airpact-%x", sharedMemory, sum[:16]), err
}

// OpenMark opens the mark of the store in dir, which the caller has locked. A
// value stored under another identity is dropped. Where the system has no
// shared memory, Load always reports none.
func OpenMark(dir, identity string) (*Mark, error) {
	path, err := markPath(dir)
	if err != nil {
		return nil, err
	}
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id") // in case the folder is on a disk
	if err != nil {
		return &Mark{}, RemoveMark(dir)
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|syscall.O_NOFOLLOW, 0o600)
	if errors.Is(err, fs.ErrNotExist) {
		return &Mark{}, nil
	}
	if err != nil {
		return nil, fmt.Errorf("disk: open the mark: %w", err)
	}
	defer file.Close()
	memory, err := mapMark(int(file.Fd()))
	if err != nil {
		return nil, fmt.Errorf("disk: open the mark %s: %w", path, err)
	}
	return newMark(memory, string(boot)+identity, func() error { return syscall.Munmap(memory) }), nil
}

func mapMark(fd int) ([]byte, error) {
	var stat syscall.Stat_t
	if err := syscall.Fstat(fd, &stat); err != nil {
		return nil, err
	}
	if int(stat.Uid) != os.Geteuid() {
		return nil, errors.New("another user owns it: remove it")
	}
	// Without its page reserved, a store into full memory would be a SIGBUS.
	if err := syscall.Fallocate(fd, 0, 0, markBytes); err != nil {
		return nil, err
	}
	return syscall.Mmap(fd, 0, markBytes, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
}

// RemoveMark forgets the mark of the store in dir, as a reboot would.
func RemoveMark(dir string) error {
	path, err := markPath(dir)
	if err != nil {
		return err
	}
	return os.RemoveAll(path)
}

// CopyMark gives the store in dir the mark of the one in from, as an image of a running machine would.
func CopyMark(dir, from string) error {
	source, sourceErr := markPath(from)
	target, targetErr := markPath(dir)
	mark, err := os.ReadFile(source)
	if err := errors.Join(sourceErr, targetErr, err); err != nil {
		return err
	}
	return os.WriteFile(target, mark, 0o600)
}
