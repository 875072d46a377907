package bucket

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

// partBytes is how much of an object is sent at once. S3 takes 10,000 parts, so an object has at most 156 GiB.
const partBytes = 16 << 20

type s3 struct {
	client *minio.Client
	bucket string
	prefix string // It is empty, or ends in a slash.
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
	client, err := minio.New(u.Host, &minio.Options{
		Creds: credentials.NewStaticV4(a.AccessKey, a.SecretKey, session), Secure: u.Scheme == "https", Region: a.Region, MaxRetries: 3,
	})
	if err != nil {
		return nil, err
	}
	return s3{client, bucket, prefix}, nil
}

// Put sends a small object in one request. One of unknown size would take three, and a whole part's memory.
func (s s3) Put(ctx context.Context, name string, content io.Reader) error {
	first, err := io.ReadAll(io.LimitReader(content, partBytes))
	if err != nil {
		return err
	}
	body, sizeBytes := io.Reader(bytes.NewReader(first)), int64(len(first))
	if sizeBytes == partBytes {
		body, sizeBytes = io.MultiReader(body, content), -1
	}
	_, err = s.client.PutObject(ctx, s.bucket, s.prefix+name, body, sizeBytes, minio.PutObjectOptions{PartSize: partBytes, SendContentMd5: true})
	return err
}

func (s s3) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	content, _, _, err := minio.Core{Client: s.client}.GetObject(ctx, s.bucket, s.prefix+name, minio.GetObjectOptions{})
	return content, err
}

func (s s3) List(ctx context.Context, folder string) (objects []Object, _ error) {
	for o := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: s.prefix + folder + "/", Recursive: true}) {
		if o.Err != nil {
			return nil, o.Err
		}
		objects = append(objects, Object{strings.TrimPrefix(o.Key, s.prefix), o.Size, o.LastModified})
	}
	return objects, ctx.Err()
}

func (s s3) Delete(ctx context.Context, names []string) (err error) {
	objects := make(chan minio.ObjectInfo, len(names))
	for _, name := range names {
		objects <- minio.ObjectInfo{Key: s.prefix + name}
	}
	close(objects)
	for failure := range s.client.RemoveObjects(ctx, s.bucket, objects, minio.RemoveObjectsOptions{}) {
		err = cmp.Or(err, failure.Err)
	}
	return err
}
