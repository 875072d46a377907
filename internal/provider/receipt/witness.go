package receipt

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/index"
)

// What one rival may ask of one node. A request costs a signature, and one more
// for each signatureBytes of its plan, which must be hashed.
const (
	signaturesPerSecond = 500
	signatureBytes      = 8 << 10
	witnessWait         = 2 * time.Second
)

// Network is the mesh's channel for receipts.
type Network interface {
	Send(to string, message []byte)
	Listen(onMessage func(from, provider string, message []byte), onDown func(peer string), onStream func(from string, conn net.Conn))
}

// Config is what a Service is made from.
type Config struct {
	Node  string
	Key   ed25519.PrivateKey
	Index *index.Index
	// Barrier returns once Index is fresh.
	Barrier func(context.Context) error
	// IsCertified and AwaitCertified are those of Index's log.
	IsCertified    func(cursor uint64) bool
	AwaitCertified func(ctx context.Context, cursor uint64) error
	Network        Network
}

// Service gathers receipts for its own provider, and witnesses those of rivals.
type Service struct {
	config Config

	mu      sync.Mutex
	budgets map[string]*rate.Limiter // by provider
	turns   turns
	asked   map[question]chan<- client.Witness
}

// question is one request to one node. It takes one answer.
type question struct {
	node  string
	nonce uint64
}

// A request and an answer are told apart by their lengths. A node that will not
// sign says nothing.
type (
	request struct {
		Format uint8
		Nonce  uint64
		ID     index.ID
		Token  index.Token
		// Certified asks the witness to sign for that tier.
		Certified bool
	}
	answer struct {
		Format    uint8
		Nonce     uint64
		AtMicros  int64
		Signature [ed25519.SignatureSize]byte
	}
)

func encode(message any) []byte {
	data, _ := binary.Append(nil, be, message) // Both types have a fixed size.
	return data
}

func decode(data []byte, message any) bool {
	n, err := binary.Decode(data, be, message)
	return err == nil && n == len(data) && data[0] == Format
}

// New starts answering rivals.
func New(config Config) *Service {
	s := &Service{config: config, budgets: map[string]*rate.Limiter{}, asked: map[question]chan<- client.Witness{}}
	config.Network.Listen(s.onMessage, nil, nil)
	return s
}

func (s *Service) onMessage(from, _ string, data []byte) {
	if r := new(request); decode(data, r) {
		if _, p := s.config.Index.Charter().Node(from); p != nil && s.spend(p.ID, 1) {
			go s.witness(from, p.ID, r)
		}
	} else if a := new(answer); decode(data, a) {
		s.onAnswer(from, a)
	}
}

func (s *Service) spend(provider string, signatures int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.budgets[provider] == nil {
		s.budgets[provider] = rate.NewLimiter(signaturesPerSecond, signaturesPerSecond)
	}
	return s.budgets[provider].AllowN(time.Now(), min(signatures, signaturesPerSecond/2))
}

// witness signs what this node's own fresh index holds. It takes nothing but the
// id, the token and the tier from the request, and signs for no higher tier than it sees.
func (s *Service) witness(to, provider string, r *request) {
	ctx, cancel := context.WithTimeout(context.Background(), witnessWait+2*s.config.Index.Charter().RoundTrip())
	defer cancel()
	if s.config.Barrier(ctx) != nil {
		return
	}
	e, at := s.held(r.ID, provider)
	if e == nil || e.Token != r.Token || !s.spend(provider, e.Plan.SizeBytes()/signatureBytes) {
		return
	}
	if r.Certified && (s.config.AwaitCertified(ctx, e.Granted) != nil || !s.certified(e)) {
		return
	}
	w := s.sign(digest(unsigned(s.config.Index.Charter(), e, r.Certified)), at)
	s.config.Network.Send(to, encode(answer{Format, r.Nonce, at.UnixMicro(), [ed25519.SignatureSize]byte(w.Signature)}))
}

// held returns an owner's open entry, or nil, and a pool time at or after which it was open.
func (s *Service) held(id index.ID, owner string) (*index.Entry, time.Time) {
	at := time.UnixMicro(s.config.Index.Now()).UTC()
	if e := s.config.Index.Get(id); e != nil && e.Owner == owner && !e.State.Closed() {
		return e, at
	}
	return nil, at
}

// certified looks at the index afterwards, since the entry may be from a history that has just been undone.
func (s *Service) certified(e *index.Entry) bool {
	if !s.config.IsCertified(e.Granted) {
		return false
	}
	present := s.config.Index.Get(e.ID)
	return present != nil && present.Token == e.Token && present.Granted == e.Granted
}

func (s *Service) sign(sum [32]byte, at time.Time) client.Witness {
	return client.Witness{Node: s.config.Node, At: at, Signature: ed25519.Sign(s.config.Key, statement(Format, sum, at))}
}
