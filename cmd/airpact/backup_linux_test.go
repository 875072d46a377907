package main

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func writeBackup(w io.Writer) error {
	_, err := io.WriteString(w, "backup")
	return err
}

func TestABackupGoesIntoAPipeAndARestoreReadsFromOne(t *testing.T) {
	path := filepath.Join(t.TempDir(), "vault")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	written := make(chan error, 1)
	go func() {
		_, err := writeTo(path, nil, writeBackup)
		written <- err
	}()
	read, err := openBackup(path, nil)
	require.NoError(t, errors.Join(err, <-written))
	got, err := io.ReadAll(io.NewSectionReader(read, 0, 100))
	require.NoError(t, err)
	require.Equal(t, "backup", string(got))
	info, err := os.Lstat(path)
	require.NoError(t, err)
	require.Equal(t, os.ModeNamedPipe, info.Mode().Type())

	var stdout bytes.Buffer
	streamed, err := writeTo("-", &stdout, writeBackup)
	require.Equal(t, []any{true, nil, "backup"}, []any{streamed, err, stdout.String()})
}

func TestABackupReplacesTheFileBehindALinkAndOnlyWhole(t *testing.T) {
	file, link := filepath.Join(t.TempDir(), "book.backup"), filepath.Join(t.TempDir(), "latest")
	require.NoError(t, errors.Join(os.WriteFile(file, []byte("earlier"), 0o600), os.Symlink(file, link)))
	for _, c := range []struct {
		failure error
		want    string
	}{{io.ErrUnexpectedEOF, "earlier"}, {nil, "backup"}} {
		_, err := writeTo(link, nil, func(w io.Writer) error { return errors.Join(writeBackup(w), c.failure) })
		require.ErrorIs(t, err, c.failure)
		got, err := os.ReadFile(file)
		require.NoError(t, err)
		require.Equal(t, c.want, string(got))
	}
}
