package sim

import (
	"bytes"
	"github.com/klauspost/compress/zstd"
	"io"
	"net/http"
	"sync"
)

type unz struct{ t *http.Transport }

var zDec, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0))
var zp = sync.Pool{New: func() any { return new(zb) }}

type zb struct {
	in  bytes.Buffer
	out []byte
	bytes.Reader
}
type zc struct{ *zb }

func (z *zc) Close() error {
	if z.zb != nil {
		zp.Put(z.zb)
		z.zb = nil
	}
	return nil
}
func (u unz) RoundTrip(r *http.Request) (*http.Response, error) {
	r.Header["Accept-Encoding"] = []string{"zstd"}
	a, err := u.t.RoundTrip(r)
	if err != nil || len(a.Header["Content-Encoding"]) == 0 {
		return a, err
	}
	defer a.Body.Close()
	z := zp.Get().(*zb)
	z.in.Reset()
	if _, err := z.in.ReadFrom(io.Reader(a.Body)); err != nil {
		return nil, err
	}
	if z.out, err = zDec.DecodeAll(z.in.Bytes(), z.out[:0]); err != nil {
		return nil, err
	}
	z.Reader.Reset(z.out)
	b := *a
	b.Body, b.ContentLength = &zc{z}, int64(len(z.out))
	return &b, nil
}
