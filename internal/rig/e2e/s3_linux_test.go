package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/bucket"
	"github.com/airpact/airpact/internal/base/effort"
)

// s3Server is SeaweedFS, with one bucket. Its writer cannot read, and its reader cannot write.
type s3Server struct {
	*os.Process
	writer, reader bucket.Address
}

func startS3(t *testing.T) s3Server {
	needProgram(t, "weed")
	binary(t) // It skips where real processes are not wanted.
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, "s3.json"), []byte(`{"identities": [
		{"name": "admin", "credentials": [{"accessKey": "admin", "secretKey": "admins"}], "actions": ["Admin"]},
		{"name": "writer", "credentials": [{"accessKey": "writer", "secretKey": "writers"}], "actions": ["Write:backups", "List:backups"]},
		{"name": "reader", "credentials": [{"accessKey": "reader", "secretKey": "readers"}], "actions": ["Read:backups", "List:backups"]}]}`), 0o600))
	// By default it listens on the machine's own address, and has a catalogue on a fixed port.
	args := strings.Fields(`server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.peers=none -master.volumeSizeLimitMB=256
		-volume.max=32 -volume.minFreeSpace=0 -filer -filer.localSocket=filer.sock -s3 -s3.localSocket=s3.sock -s3.config=s3.json -s3.port.iceberg=0`)
	first, err := pool.FreeRange(0, 8)
	require.NoError(t, err)
	for i, part := range []string{"s3", "master", "volume", "filer"} {
		port := first + 2*i
		args = append(args, fmt.Sprintf("-%s.port=%d", part, port), fmt.Sprintf("-%s.port.grpc=%d", part, port+1))
		t.Cleanup(func() { _ = os.Remove(fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%d.sock", part, port+1)) }) // No flag moves it.
	}
	log, err := os.Create(filepath.Join(dir, "weed.log"))
	require.NoError(t, err)
	defer log.Close()
	server := exec.CommandContext(t.Context(), "weed", append([]string{"-logtostderr"}, args...)...)
	server.Dir, server.Stderr, server.Env = dir, log, []string{"HOME=" + dir, "TMPDIR=" + dir}
	require.NoError(t, server.Start())
	t.Cleanup(func() {
		_ = server.Wait()
		checkLog(t, log.Name())
	})

	host := fmt.Sprint("127.0.0.1:", first)
	admin, err := minio.New(host, &minio.Options{Creds: credentials.NewStaticV4("admin", "admins", ""), MaxRetries: 1})
	require.NoError(t, err)
	eventually(t, "the S3 server takes an object", func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		_ = admin.MakeBucket(ctx, "backups", minio.MakeBucketOptions{}) // An earlier try may have.
		_, err := admin.PutObject(ctx, "backups", "probe", strings.NewReader("x"), 1, minio.PutObjectOptions{})
		return err
	})
	as := func(user string) bucket.Address {
		return bucket.Address{Store: "http://" + host + "/backups/airpact", Region: "us-east-1", AccessKey: user, SecretKey: user + "s"}
	}
	return s3Server{server.Process, as("writer"), as("reader")}
}

func (s s3Server) readersEnv() []string {
	return append(os.Environ(), "AWS_ACCESS_KEY_ID="+s.reader.AccessKey, "AWS_SECRET_ACCESS_KEY="+s.reader.SecretKey, "AWS_SESSION_TOKEN=")
}

// read runs a command that reads the store.
func (s s3Server) read(t *testing.T, args ...string) (said string, _ error) {
	command := exec.CommandContext(patient(t), binary(t), append(args, "--store", s.reader.Store)...)
	command.Env = s.readersEnv()
	output, err := command.CombinedOutput()
	return string(output), err
}

func TestAFolderAndS3KeepObjectsAlike(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	open := func(t *testing.T, address bucket.Address) bucket.Bucket {
		b, err := bucket.Open(address)
		require.NoError(t, err)
		return b
	}
	t.Run("folder", func(t *testing.T) {
		folder := open(t, bucket.Address{Store: t.TempDir()})
		requireKeepsObjects(t, folder, folder)
		unmounted := filepath.Join(t.TempDir(), "unmounted")
		require.Error(t, open(t, bucket.Address{Store: unmounted}).Put(patient(t), "a/b", strings.NewReader("x")))
		require.NoDirExists(t, unmounted)
	})
	t.Run("S3", func(t *testing.T) {
		server := startS3(t)
		writer := open(t, server.writer)
		requireKeepsObjects(t, writer, open(t, server.reader))
		_, err := writer.Get(patient(t), "ab/small")
		require.ErrorContains(t, err, "Access Denied")
	})
}

func requireKeepsObjects(t *testing.T, writer, reader bucket.Bucket) {
	large := make([]byte, 17<<20) // S3 gets it in two parts.
	_, _ = rand.NewChaCha8([32]byte{}).Read(large)
	for name, content := range map[string][]byte{"a/b/large": large, "a/c/small": large[:9], "ab/small": large[:1]} {
		require.NoError(t, writer.Put(patient(t), name, bytes.NewReader(content)))
		require.Error(t, writer.Put(patient(t), name+".cut", io.MultiReader(bytes.NewReader(content), iotest.ErrReader(errors.New("cut")))))
		stored, err := reader.Get(patient(t), name)
		require.NoError(t, err)
		got, err := io.ReadAll(stored)
		require.NoError(t, errors.Join(err, stored.Close()))
		require.True(t, bytes.Equal(content, got), name)
	}
	sizes := func() map[string]int64 {
		objects, err := writer.List(patient(t), "a")
		require.NoError(t, err)
		sizes := map[string]int64{}
		for _, o := range objects {
			sizes[o.Name] = o.SizeBytes
			require.WithinDuration(t, time.Now(), o.Stored, time.Hour)
		}
		return sizes
	}
	require.Equal(t, map[string]int64{"a/b/large": 17 << 20, "a/c/small": 9}, sizes())
	require.NoError(t, writer.Delete(patient(t), nil))
	require.NoError(t, writer.Delete(patient(t), []string{"a/b/large", "a/b/gone", "a/c/small"}))
	require.Empty(t, sizes())
	_, err := reader.Get(patient(t), "a/c/small")
	require.Error(t, err)
}
