package disk

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/google/renameio/v2"
)

const sharedMemory = "/dev/shm"

func sharedPath(kind, name string) string {
	sum := sha256.Sum256([]byte(name))
	return fmt.Sprintf("%s/airpact-%s%x", sharedMemory, kind, sum[:16])
}

func markPath(dir string) (string, error) {
	dir, err := filepath.Abs(dir)
	return sharedPath("", dir), err
}

// OpenMark opens the mark of the store in dir, which the caller has locked. A value is dropped
// if it was stored under another identity, or if this identity has run from another path since.
// Where the system has no shared memory, Load always reports none.
func OpenMark(dir, identity string) (*Mark, error) {
	path, err := markPath(dir)
	if err != nil {
		return nil, err
	}
	boot, err := bootID()
	if err != nil {
		return &Mark{}, RemoveMark(dir)
	}
	var file *os.File
	if err = makeCurrent(path, identity); err == nil {
		file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE|syscall.O_NOFOLLOW, 0o600)
	}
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
	m := newMark(memory[:markBytes], string(boot)+identity, func() error { return syscall.Munmap(memory) })
	m.second = newMark(memory[markBytes:], string(boot)+identity, nil)
	return m, nil
}

// bootID is part of a mark's identity, in case the folder of marks is on a disk.
func bootID() ([]byte, error) { return os.ReadFile("/proc/sys/kernel/random/boot_id") }

// PeekMark returns a copy of the mark of the store in dir, which a node may be using. It changes
// nothing. The copy is empty if this user can read none that was stored under the identity.
func PeekMark(dir, identity string) *Mark {
	path, pathErr := markPath(dir)
	boot, bootErr := bootID()
	memory, err := os.ReadFile(path)
	if errors.Join(pathErr, bootErr, err) != nil || len(memory) < markBytes {
		return &Mark{}
	}
	return newMark(memory, string(boot)+identity, func() error { return nil })
}

// makeCurrent notes, in a link, that an identity now uses the mark at path. If it last used another,
// the mark at path knows nothing of what was promised meanwhile, and is removed. A copy of the node
// that starts beside a running one is like a copy on another machine, and each keeps its own mark.
func makeCurrent(path, identity string) error {
	link := sharedPath("last-", identity)
	switch last, err := os.Readlink(link); {
	case errors.Is(err, fs.ErrNotExist): // Earlier releases left marks with no link.
	case err != nil:
		return err
	case last == path || inUse(last):
		return nil
	default:
		if err := os.RemoveAll(path); err != nil {
			return err
		}
	}
	return renameio.Symlink(path, link)
}

// inUse reports whether a process has the mark at path open.
func inUse(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	return errors.Is(syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB), syscall.EWOULDBLOCK)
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
	if err := syscall.Fallocate(fd, 0, 0, 2*markBytes); err != nil {
		return nil, err
	}
	if err := syscall.Flock(fd, syscall.LOCK_SH); err != nil { // for inUse; it lasts as long as the mapping
		return nil, err
	}
	return syscall.Mmap(fd, 0, 2*markBytes, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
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
