package shipping

// This file encrypts and signs objects. layouts.go has their layout.
//
// Anybody who has a recipient's public key can encrypt to it, and so could plant a book of their own.
// So each object ends with an HMAC under the provider's secret. That covers its name, and so its place in its run.

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"
	"path"
	"strings"
	"time"

	"filippo.io/age"

	"github.com/airpact/airpact/internal/base/bucket"
	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/provider/backup"
	"github.com/airpact/airpact/internal/provider/secret"
	"github.com/airpact/airpact/internal/replica/disk/checked"
)

// stallLimit is how long an object may go without moving, in a bucket that does not time its own requests.
const stallLimit = time.Minute

var (
	errUnsigned = errors.New("it was cut, altered or renamed, or this provider did not write it")
	// errNotGiven is a failure of the store or the network, and says nothing of the object.
	errNotGiven = errors.New("the store did not give it")
)

var format = checked.Format{Magic: "APBOOKSH", Version: versions.Shipment}

// Settings are the field backup of node.json.
type Settings struct {
	bucket.Address
	// Recipients are age's public keys. The private key of any one of them reads the backups.
	Recipients []string `json:"recipients"`
}

// Open checks the settings, and does not touch the store.
func (s *Settings) Open() (bucket.Bucket, []age.Recipient, error) {
	recipients, err := age.ParsePostQuantumRecipients(strings.NewReader(strings.Join(s.Recipients, "\n")))
	if err != nil { // It could quote a private key that was given by mistake.
		return nil, nil, errors.New("recipients must list post-quantum public keys, such as the age1pq1… that 'airpact backup-key' prints")
	}
	if _, err := age.Encrypt(io.Discard, recipients...); err != nil {
		return nil, nil, fmt.Errorf("recipients: %w", err)
	}
	b, err := bucket.Open(s.Address)
	return b, recipients, err
}

// Store is one provider's part of a bucket.
type Store struct {
	bucket bucket.Bucket
	owner  string
	key    [sha256.Size]byte
	// folder depends on the secret, so that a trial pool with the same names deletes nothing of the real one's.
	folder string
}

// NewStore takes the names of the pool and the provider, and the provider's secret.
func NewStore(b bucket.Bucket, pool, provider string, key []byte) *Store {
	s := &Store{bucket: b, owner: backup.Owner(pool, provider)}
	s.key = secret.New(key).ShippingKey(s.owner)
	s.folder = fmt.Sprintf("%s-%x", provider, s.signer("").Sum(nil)[:4])
	return s
}

func (s *Store) path(name string) string { return s.folder + "/" + name }

func (s *Store) signer(name string) hash.Hash {
	mac := hmac.New(sha256.New, s.key[:])
	mac.Write([]byte(name + "\n"))
	return mac
}

// list returns the objects of each run, and the names of the other files in its folder. under is "", a book, or a run's folder.
func (s *Store) list(ctx context.Context, under string) (runs map[run][]object, strays map[run][]string, _ error) {
	listed, err := s.bucket.List(ctx, path.Join(s.folder, under))
	runs, strays = map[run][]object{}, map[run][]string{}
	for _, l := range listed {
		name := strings.TrimPrefix(l.Name, s.path(""))
		if o, isObject := parseName(name); isObject {
			o.sizeBytes, o.stored = l.SizeBytes, l.Stored
			runs[o.run] = append(runs[o.run], o)
		} else if o.run != (run{}) {
			strays[o.run] = append(strays[o.run], name)
		}
	}
	return runs, strays, err
}

// put stores what write gives. It always calls write once, whose writer fails as soon as ctx ends, even if the store hangs.
func (s *Store) put(ctx context.Context, o shipment, to []age.Recipient, write func(io.Writer) error) error {
	ctx, moved, stop := bucket.Watch(ctx, stallLimit)
	defer stop()
	plain, written := io.Pipe()
	context.AfterFunc(ctx, func() { _ = plain.Close() }) // It never fails.
	go func() {
		buffered := bufio.NewWriterSize(written, 64<<10)
		_ = written.CloseWithError(cmp.Or(write(buffered), buffered.Flush())) // Nor does this.
	}()
	encrypted, err := age.EncryptReader(plain, to...)
	if err != nil {
		return err
	}
	mac := s.signer(o.name())
	head := binary.LittleEndian.AppendUint32(format.Header(), uint32(o.version))
	signed := io.TeeReader(io.MultiReader(bytes.NewReader(head), encrypted), io.MultiWriter(mac, moved))
	if err := s.bucket.Put(ctx, s.path(o.name()), io.MultiReader(signed, &signature{mac: mac})); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

// signature reads as the sum of all that mac has been given by then.
type signature struct {
	mac hash.Hash
	sum io.Reader
}

func (s *signature) Read(p []byte) (int, error) {
	if s.sum == nil {
		s.sum = bytes.NewReader(s.mac.Sum(nil))
	}
	return s.sum.Read(p)
}

// get gives an object's content to read. It refuses one from a later pool version.
// The signature comes last, so nothing that was read counts unless get returns nil.
func (s *Store) get(ctx context.Context, o object, keys []age.Identity, read func(io.Reader) error) error {
	ctx, moved, stop := bucket.Watch(ctx, stallLimit)
	defer stop()
	stored, err := s.bucket.Get(ctx, s.path(o.name()))
	if err != nil {
		return fmt.Errorf("%w: %w", errNotGiven, err)
	}
	defer stored.Close()
	arriving := &arriving{Reader: io.TeeReader(stored, moved)}
	err = s.verify(o, arriving, keys, read)
	if arriving.failure != nil {
		return fmt.Errorf("%w: %w", errNotGiven, arriving.failure)
	}
	return err
}

// arriving remembers a failure to read, which the layers above it would take for damage.
type arriving struct {
	io.Reader
	failure error
}

func (a *arriving) Read(p []byte) (n int, err error) {
	if a.failure != nil {
		return 0, a.failure
	}
	if n, err = a.Reader.Read(p); err != io.EOF { // An error that wraps io.EOF is a broken connection.
		a.failure = err
	}
	return n, err
}

func (s *Store) verify(o object, stored io.Reader, keys []age.Identity, read func(io.Reader) error) error {
	mac := s.signer(o.name())
	signed := io.TeeReader(io.LimitReader(stored, o.sizeBytes-sha256.Size), mac)
	unread := decrypt(signed, keys, read)
	if errors.Is(unread, checked.ErrNewerFormat) {
		return unread
	}
	// Damage can look like a wrong key, so the signature is judged first.
	if _, err := io.Copy(io.Discard, signed); err != nil {
		return err
	}
	sum, err := io.ReadAll(io.LimitReader(stored, sha256.Size))
	if err == nil && !hmac.Equal(sum, mac.Sum(nil)) {
		err = errUnsigned
	}
	return cmp.Or(err, unread)
}

func decrypt(stored io.Reader, keys []age.Identity, read func(io.Reader) error) error {
	head := make([]byte, checked.HeaderBytes+4)
	if _, err := io.ReadFull(stored, head); err != nil {
		return err
	}
	version := versions.Pool(binary.LittleEndian.Uint32(head[checked.HeaderBytes:]))
	if err := cmp.Or(format.Check(head), version.Check()); err != nil {
		return err
	}
	plain, err := age.Decrypt(stored, keys...)
	if err != nil {
		return err
	}
	return read(plain)
}
