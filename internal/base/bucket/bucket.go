// Package bucket keeps named objects in a folder, or in storage that speaks S3.
package bucket

import (
	"context"
	"errors"
	"io"
	"net/url"
	"path/filepath"
	"time"
)

// Bucket is safe for concurrent use. A name is a relative path with slashes.
type Bucket interface {
	// Put stores an object for good, in place of any with its name. If content fails, it stores nothing.
	Put(ctx context.Context, name string, content io.Reader) error
	Get(ctx context.Context, name string) (io.ReadCloser, error)
	// Has needs only the right to list.
	Has(ctx context.Context, name string) (bool, error)
	// List returns the objects at any depth under a folder, which need not exist.
	List(ctx context.Context, folder string) ([]Object, error)
	// Delete ignores objects that are gone already.
	Delete(ctx context.Context, names []string) error
}

// Object is one line of a list.
type Object struct {
	Name      string
	SizeBytes int64
	// Stored is by the bucket's own clock.
	Stored time.Time
}

// Address says where a bucket is, and how to get in.
type Address struct {
	// Store is a folder's absolute path, or a URL such as https://HOST/BUCKET or https://HOST/BUCKET/PREFIX.
	Store string `json:"store"`
	// Region is asked of the server if it is left out.
	Region string `json:"region,omitempty"`
	// AccessKey and SecretKey default to AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in the environment.
	AccessKey string `json:"access_key,omitempty"`
	SecretKey string `json:"secret_key,omitempty"`
}

// errAddress does not quote the address, which may hold a password.
var errAddress = errors.New("the store must be a folder's absolute path, or a URL such as https://HOST/BUCKET/PREFIX with no user or query")

// Open checks an address, and does not touch the bucket.
func Open(a Address) (Bucket, error) {
	if filepath.IsAbs(a.Store) {
		return folder(a.Store), nil
	}
	u, err := url.Parse(a.Store)
	switch {
	case err != nil, u.Scheme != "https" && u.Scheme != "http":
		return nil, errAddress
	case u.User != nil, u.RawQuery != "", u.Fragment != "":
		return nil, errAddress
	}
	return openS3(u, a)
}
