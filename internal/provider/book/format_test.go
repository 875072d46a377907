package book_test

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/book/booktest"
)

// These files and commands are as the first release wrote them. Never regenerate them.
func TestReadsFormat1(t *testing.T) {
	b, log := booktest.New(t)
	stream, err := os.ReadFile("testdata/format1.snapshot")
	require.NoError(t, err)
	require.NoError(t, restore(log.Machine, stream))
	require.Equal(t, booktest.Roster(5), b.Roster())

	for _, command := range []string{
		"\x01\x02\x06\x00\x010\x01\x04node\x00",
		"\x01\x01" + "\x01\x01z\x00" + "\x02\x01a\x00" + "\x03\x01a\x011" + // absent, present, equals
			"\x04\x01a\x01b" + "\x05\x01b\x00" + "\x06\x01d\x014" + "\x07\x01c\x019", // range, delete, put, put if absent
	} {
		log.Machine.Apply("0", log.Machine.Prepare("0", []byte(command)))
	}
	require.Equal(t, booktest.Roster(6), b.Roster())
	require.Equal(t, map[string]string{"c": "3", "d": "4"}, records(t, b, book.Range{}))

	stream, err = os.ReadFile("testdata/format1.backup")
	require.NoError(t, err)
	backup, err := b.OpenBackup("pool/a", bytes.NewReader(stream))
	require.NoError(t, err)
	defer backup.Close()
	saved := map[string]string{}
	require.NoError(t, backup.Each(func(key string, value []byte) error { saved[key] = string(value); return nil }))
	require.Equal(t, map[string]string{"a": "1", "b": "2", "c": "3"}, saved)
}
