package bucket

// This file reads an object over as many connections as it takes.

import (
	"context"
	"errors"
	"io"

	"github.com/minio/minio-go/v7"
)

// download asks for the rest of its object whenever a connection breaks or stalls.
type download struct {
	s3
	ctx context.Context
	key string
	// etag keeps it from going on in another object of the same name.
	etag                 string
	readBytes, sizeBytes int64

	// body is nil between connections. It outlasts the try that opened it, so it has a context of its own, which hangUp ends.
	body     io.ReadCloser
	watchdog *Watchdog
	hangUp   func()
}

func (d *download) open(try context.Context) error {
	var options minio.GetObjectOptions
	if d.readBytes > 0 {
		_ = options.SetRange(d.readBytes, 0) // It refuses only a range that is not one.
		_ = options.SetMatchETag(d.etag)     // With no tag there is no condition.
	}
	ctx, watchdog, hangUp := Watch(d.ctx, watchdogOf(try).limit)
	watchdog.rest()
	defer context.AfterFunc(try, hangUp)()
	body, info, header, err := d.core.GetObject(ctx, d.bucket, d.key, options)
	if err != nil {
		hangUp()
		return err
	}
	d.body, d.watchdog, d.hangUp = body, watchdog, hangUp
	if d.readBytes == 0 {
		d.etag, d.sizeBytes = info.ETag, info.Size
	} else if header.Get("Content-Range") == "" { // A server may ignore a range.
		if _, err = io.CopyN(io.Discard, io.TeeReader(body, watchdogOf(try)), d.readBytes); err != nil {
			_ = d.Close() // It never fails.
		}
	}
	watchdog.rest()
	return err
}

func (d *download) Read(p []byte) (n int, _ error) {
	if d.readBytes == d.sizeBytes {
		return 0, io.EOF
	}
	ended := false
	err := d.repeat(d.ctx, 0, func(try context.Context) (err error) {
		if d.body == nil {
			if err := d.open(try); err != nil {
				return err
			}
		}
		d.watchdog.feed()
		n, err = d.body.Read(p)
		d.watchdog.rest() // The caller may take its time.
		d.readBytes += int64(n)
		if err != nil {
			_ = d.Close() // It never fails.
		}
		if ended = errors.Is(err, io.EOF) && d.sizeBytes < 0; ended || n > 0 {
			return nil
		} else if errors.Is(err, io.EOF) {
			return io.ErrUnexpectedEOF
		}
		return err
	})
	if ended { // The server gave no size.
		d.sizeBytes = d.readBytes
	}
	return n, err
}

func (d *download) Close() error {
	if d.body != nil {
		_ = d.body.Close() // Nothing was written.
		d.hangUp()
		d.body = nil
	}
	return nil
}
