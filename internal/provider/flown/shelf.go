package flown

// This file stores runs. There is a folder for each hour, whose files never change and are named for their format and dates.
// A file is a count, that many rows in the order of their flights, and then the runs. docs/reference/formats.md gives the bytes.

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/airpact/airpact/internal/base/durable"
	"github.com/airpact/airpact/internal/rules/index"
)

const (
	nameForm = "v1-%d-%d-%s"
	// A row is a flight's id, and the offset and length of its run. The count, each row and each run end in a checksum.
	sumBytes, countBytes, rowBytes = 4, 4 + sumBytes, 16 + 4 + 4 + sumBytes
	// leastRoomBytes is what tracks may take however full the disk is, so that a passing shortage deletes none.
	leastRoomBytes = 8 << 30
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	errDamaged = errors.New("it is damaged")
)

type shelf struct{ dir string }

func (s shelf) folder(hour int64) string { return filepath.Join(s.dir, strconv.FormatInt(hour, 10)) }

func appendSummed(dst, part []byte) []byte {
	return le.AppendUint32(append(dst, part...), crc32.Checksum(part, castagnoli))
}

func readSummed(file *os.File, offset, size int) ([]byte, error) {
	part := make([]byte, size)
	if _, err := file.ReadAt(part, int64(offset)); err != nil {
		return nil, err
	}
	part, sum := part[:size-sumBytes], part[size-sumBytes:]
	if crc32.Checksum(part, castagnoli) != le.Uint32(sum) {
		return nil, errDamaged
	}
	return part, nil
}

func (s shelf) put(hour int64, flights map[index.ID]*run) error {
	ids := slices.SortedFunc(maps.Keys(flights), index.ID.Compare)
	data, offset := appendSummed(nil, le.AppendUint32(nil, uint32(len(ids)))), countBytes+rowBytes*len(ids)
	first, last, row := (hour+1)*hourUS, hour*hourUS, make([]byte, 0, rowBytes)
	for _, id := range ids {
		r := flights[id]
		size := len(r.encoded) + sumBytes
		data = appendSummed(data, le.AppendUint32(le.AppendUint32(append(row, id[:]...), uint32(offset)), uint32(size)))
		offset, first, last = offset+size, min(first, r.first), max(last, r.last)
	}
	data = slices.Grow(data, offset-len(data))
	for _, id := range ids {
		data = appendSummed(data, flights[id].encoded)
	}
	if err := durable.MkdirAll(s.folder(hour), 0o700); err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(s.folder(hour), fmt.Sprintf(nameForm, first, last, rand.Text()[:8])), data)
}

// hours lists those that have a folder, in order.
func (s shelf) hours() (hours []int64, _ error) {
	folders, err := os.ReadDir(s.dir)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	for _, folder := range folders {
		if hour, err := strconv.ParseInt(folder.Name(), 10, 64); err == nil {
			hours = append(hours, hour)
		}
	}
	slices.Sort(hours)
	return hours, err
}

// visit passes on each run that may answer a question, until take returns false. It goes on past a file that it cannot read.
func (s shelf) visit(q question, take func(encoded []byte) bool) error {
	hours, failed := s.hours()
	for _, hour := range hours {
		if hour < q.From/hourUS || hour > q.Until/hourUS {
			continue
		}
		files, err := os.ReadDir(s.folder(hour))
		failed = errors.Join(failed, err)
		for _, file := range files {
			if !mayAnswer(file.Name(), q) {
				continue
			}
			encoded, err := findRun(filepath.Join(s.folder(hour), file.Name()), q.Flight)
			if err != nil {
				failed = fmt.Errorf("%s: %w", file.Name(), err)
			} else if !take(encoded) {
				return failed
			}
		}
	}
	return failed
}

func mayAnswer(name string, q question) bool {
	var first, last int64
	var mark string
	if _, err := fmt.Sscanf(name, nameForm, &first, &last, &mark); err != nil { // It is a draft.
		return false
	}
	return first < q.Until && last >= q.From
}

// findRun returns nil if the file has nothing of the flight.
func findRun(path string, flight index.ID) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	count, err := readSummed(file, 0, countBytes)
	if err != nil {
		return nil, err
	}
	var place []byte
	sort.Find(int(le.Uint32(count)), func(i int) int {
		row, unread := readSummed(file, countBytes+i*rowBytes, rowBytes)
		if unread != nil {
			err = unread
			return 0
		}
		if index.ID(row) == flight {
			place = row[len(flight):]
		}
		return flight.Compare(index.ID(row))
	})
	if place == nil {
		return nil, err
	}
	return readSummed(file, int(le.Uint32(place)), int(le.Uint32(place[4:])))
}

// room is how much tracks may take: as much as is still free, so they never fill a disk.
func (s shelf) room() int64 {
	usage, _ := vfs.Default.GetDiskUsage(s.dir) // Without it, the least applies.
	return max(leastRoomBytes, int64(usage.AvailBytes))
}

// prune removes the hours that are past the retention period, and then the oldest until the rest fit. It returns how many went early.
//
// Wrong clocks can run pool time a year ahead until it is set back. So each hour in which the node runs
// gets a folder, and an hour's age is the number of those since. A leap then counts as one hour.
func (s shelf) prune(now int64, retention time.Duration, roomBytes int64) (early int, _ error) {
	unmade := durable.MkdirAll(s.folder(now/hourUS), 0o700)
	hours, unlisted := s.hours()
	err := errors.Join(unmade, unlisted)
	past, _ := slices.BinarySearch(hours, now/hourUS)
	expired := max(0, past-int(retention/time.Hour))
	for _, hour := range hours[:expired] {
		err = errors.Join(err, os.RemoveAll(s.folder(hour)))
	}
	for _, hour := range slices.Backward(hours[expired:]) {
		if roomBytes < 0 {
			early, err = early+1, errors.Join(err, os.RemoveAll(s.folder(hour)))
			continue
		}
		files, _ := os.ReadDir(s.folder(hour)) // What cannot be measured is kept.
		for _, file := range files {
			if info, err := file.Info(); err == nil {
				roomBytes -= info.Size()
			}
		}
	}
	return early, err
}
