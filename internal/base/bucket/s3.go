package bucket

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5" //nolint:gosec // S3 asks for it, as a checksum.
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	// partBytes is how much of an object is sent at once. S3 takes 10,000 parts, so an object has at most 156 GiB.
	partBytes = 16 << 20
	// deletedAtOnce is the most that S3 takes in one request.
	deletedAtOnce = 1000
	// deletingTime and joiningTime are how long a store may work in silence, at deleting so many objects and at joining an object's parts.
	deletingTime, joiningTime = 30 * time.Second, 5 * time.Minute
	// abortLimit is short, since the bucket can be set to drop incomplete uploads by itself.
	abortLimit = 5 * time.Second
)

type s3 struct {
	core   *minio.Core
	bucket string
	prefix string // It is empty, or ends in a slash.
	*patience
}

func openS3(u *url.URL, a Address) (Bucket, error) {
	bucket, prefix, _ := strings.Cut(strings.Trim(u.Path, "/")+"/", "/")
	if err := s3utils.CheckValidBucketName(bucket); err != nil {
		return nil, fmt.Errorf("%w: %w", errAddress, err)
	}
	session := ""
	if a.AccessKey == "" && a.SecretKey == "" {
		a.AccessKey, a.SecretKey, session = os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY"), os.Getenv("AWS_SESSION_TOKEN")
	}
	if a.AccessKey == "" || a.SecretKey == "" {
		return nil, errors.New("the store needs an access key and a secret key, as in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	transport, err := minio.DefaultTransport(u.Scheme == "https")
	if err != nil {
		return nil, err
	}
	transport.ResponseHeaderTimeout = 0 // Each request has a Watchdog.
	core, err := minio.NewCore(u.Host, &minio.Options{
		Creds: credentials.NewStaticV4(a.AccessKey, a.SecretKey, session), Secure: u.Scheme == "https", Region: a.Region,
		Transport: watchedTransport{transport}, MaxRetries: 1,
	})
	if err != nil {
		return nil, err
	}
	return s3{core, bucket, prefix, &patience{}}, nil
}

// Put sends a small object in one request. One in parts takes three at least.
func (s s3) Put(ctx context.Context, name string, content io.Reader) error {
	var part bytes.Buffer
	if _, err := part.ReadFrom(io.LimitReader(content, partBytes)); err != nil {
		return err
	}
	if part.Len() == partBytes {
		return s.putInParts(ctx, name, &part, content)
	}
	sum := checksum(part.Bytes())
	return s.repeat(ctx, sendingTime(part.Len()), func(ctx context.Context) error {
		began := time.Now()
		_, err := s.core.PutObject(ctx, s.bucket, s.prefix+name, bytes.NewReader(part.Bytes()), int64(part.Len()), sum, "", minio.PutObjectOptions{})
		if err == nil {
			s.noteLatency(time.Since(began) - sendingTime(part.Len()))
		}
		return err
	})
}

func checksum(content []byte) string {
	sum := md5.Sum(content) //nolint:gosec // As above.
	return base64.StdEncoding.EncodeToString(sum[:])
}

// putInParts is given the first part, and the rest of the content.
func (s s3) putInParts(ctx context.Context, name string, part *bytes.Buffer, rest io.Reader) (err error) {
	key, upload := s.prefix+name, ""
	err = s.repeat(ctx, 0, func(ctx context.Context) (err error) {
		upload, err = s.core.NewMultipartUpload(ctx, s.bucket, key, minio.PutObjectOptions{})
		return err
	})
	if err != nil {
		return err
	}
	defer func() {
		if err != nil {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortLimit)
			defer cancel()
			_ = s.core.AbortMultipartUpload(ctx, s.bucket, key, upload) // The first error says more.
		}
	}()
	var parts []minio.CompletePart
	var sizeBytes int64
	for part.Len() > 0 {
		var sent minio.ObjectPart
		number, options := len(parts)+1, minio.PutObjectPartOptions{Md5Base64: checksum(part.Bytes())}
		err = s.repeat(ctx, sendingTime(part.Len()), func(ctx context.Context) (err error) {
			sent, err = s.core.PutObjectPart(ctx, s.bucket, key, upload, number, bytes.NewReader(part.Bytes()), int64(part.Len()), options)
			return err
		})
		if err != nil {
			return err
		}
		parts, sizeBytes = append(parts, minio.CompletePart{PartNumber: number, ETag: sent.ETag}), sizeBytes+int64(part.Len())
		part = new(bytes.Buffer) // A request that was given up may still be reading the last one.
		if _, err := part.ReadFrom(io.LimitReader(rest, partBytes)); err != nil {
			return err
		}
	}
	err = s.repeat(ctx, joiningTime, func(ctx context.Context) error {
		_, err := s.core.CompleteMultipartUpload(ctx, s.bucket, key, upload, parts, minio.PutObjectOptions{})
		return err
	})
	if minio.ToErrorResponse(err).Code == minio.NoSuchUpload { // So says a store that has joined the parts, if its answer was lost.
		if found, _ := s.list(ctx, name); len(found) > 0 && found[0].Name == name && found[0].SizeBytes == sizeBytes {
			return nil
		}
	}
	return err
}

func (s s3) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	d := &download{s3: s, ctx: ctx, key: s.prefix + name}
	if err := s.repeat(ctx, 0, d.open); err != nil {
		return nil, err
	}
	return d, nil
}

func (s s3) Has(ctx context.Context, name string) (bool, error) {
	found, err := s.list(ctx, name)
	return len(found) > 0 && found[0].Name == name, err
}

func (s s3) List(ctx context.Context, folder string) ([]Object, error) {
	return s.list(ctx, folder+"/")
}

// list returns the objects whose names have a prefix, in order. After a failure it goes on from the last that it got.
func (s s3) list(ctx context.Context, prefix string) (objects []Object, _ error) {
	options := minio.ListObjectsOptions{Prefix: s.prefix + prefix, Recursive: true}
	for ended := false; !ended; {
		err := s.repeat(ctx, 0, func(ctx context.Context) (err error) {
			had := len(objects)
			for o := range s.core.ListObjectsIter(ctx, s.bucket, options) {
				if err = o.Err; err != nil {
					break
				}
				objects, options.StartAfter = append(objects, Object{strings.TrimPrefix(o.Key, s.prefix), o.Size, o.LastModified}), o.Key
			}
			err = cmp.Or(err, ctx.Err())
			if ended = err == nil; len(objects) > had {
				return nil // The next page is a request of its own.
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return objects, nil
}

func (s s3) Delete(ctx context.Context, names []string) (failed error) {
	for some := range slices.Chunk(names, deletedAtOnce) {
		failed = cmp.Or(failed, s.repeat(ctx, deletingTime, func(ctx context.Context) (err error) {
			objects := make(chan minio.ObjectInfo, len(some))
			for _, name := range some {
				objects <- minio.ObjectInfo{Key: s.prefix + name}
			}
			close(objects)
			for failure := range s.core.RemoveObjects(ctx, s.bucket, objects, minio.RemoveObjectsOptions{}) {
				err = cmp.Or(err, failure.Err)
			}
			return cmp.Or(err, ctx.Err())
		}))
	}
	return failed
}
