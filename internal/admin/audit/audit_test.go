package audit

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/index"
)

// story is a history with a snapshot, and the entries that tests doctor.
type story struct {
	*history
	early, snapshotAt, flight, signed, carrier uint64
}

func newStory(t *testing.T, k keys) *story {
	s := &story{history: newHistory(t, k)}
	s.early = s.file("a", 1)
	s.snapshotAt = s.snapshot()
	s.file("b", 1) // refused
	s.flight = s.file("b", 2)
	s.signed = s.checkpoint()
	s.file("c", 3)
	s.carrier = s.checkpoint()
	return s
}

func TestAnHonestLogPasses(t *testing.T) {
	s := newStory(t, "")
	report := s.audit()
	require.Equal(t, firstMicros, int(report.PoolTime.UnixMicro()))
	require.Equal(t, &Report{
		Pool: "test", EndProof: Unproved, Snapshot: s.snapshotAt, LastTerm: 1, Last: s.carrier, Batches: 3, Checkpoints: 2, Cosigned: s.signed,
		Signers: []string{"b", "c"}, PoolTime: report.PoolTime, Reservations: 3,
	}, report)

	s.head = nil
	report = s.audit()
	require.Nil(t, report.Fault)
	require.Equal(t, 7, report.Batches)
	require.Nil(t, newHistory(t, "").audit().Fault, "nothing is cosigned yet")
}

func TestTheFirstBadEntryIsNamed(t *testing.T) {
	at := newStory(t, "")
	carried := func(s *story, edit func(*wire.Certificate) *wire.Certificate) {
		s.rewrite(s.carrier, func(p *wire.Payload) { p.Checkpoint.Previous = edit(p.Checkpoint.Previous) })
	}
	for name, test := range map[string]struct {
		doctor      func(*story)
		first, last uint64
		problem     string
	}{
		"an entry changed in place": {
			func(s *story) { s.entries[s.flight-1].Data[30] ^= 1 }, at.flight, at.flight, "chain of hashes",
		},
		"a command altered": {
			func(s *story) { s.rewrite(s.flight, func(p *wire.Payload) { p.Batch.Commands[0][5] ^= 1 }) }, at.flight, at.flight, "not signed",
		},
		"a batch passed off as a rival's": {
			func(s *story) { s.rewrite(s.flight, func(p *wire.Payload) { p.Batch.Node = "c-1" }) }, at.flight, at.flight, "not signed",
		},
		"a batch left out": {
			func(s *story) { s.rewrite(s.flight, func(p *wire.Payload) { p.Batch = nil }) }, at.snapshotAt + 1, at.signed, "not the entries that a majority signed",
		},
		"an entry before the snapshot left out": {
			func(s *story) { s.rewrite(s.early, func(p *wire.Payload) { p.Batch = nil }) }, 1, at.snapshotAt, "do not lead to",
		},
		"a checkpoint signed twice by one provider": {
			func(s *story) {
				carried(s, func(c *wire.Certificate) *wire.Certificate { return s.keys.sign(c, "a", "a") })
			}, at.carrier, at.carrier, "lacks a majority",
		},
		"a majority's signatures on another state": {
			func(s *story) {
				carried(s, func(c *wire.Certificate) *wire.Certificate { c.MachineHash[0] ^= 1; return s.keys.sign(c, "a", "b") })
			}, at.snapshotAt + 1, at.signed, "another state",
		},
		"a snapshot that one provider signed": {
			func(s *story) { s.head.Certificate = s.keys.sign(s.head.Certificate, "a") }, at.snapshotAt, at.snapshotAt, "lacks a majority",
		},
		"a snapshot with other content": {
			func(s *story) { s.body.Bytes()[s.body.Len()-20] ^= 1 }, 0, 0, "not the one that was signed",
		},
		"checkpoints stripped of their signatures": {
			func(s *story) {
				for range maxUnsigned + 1 {
					s.certified = nil
					s.checkpoint()
				}
			}, at.signed + 1, at.carrier + maxUnsigned + 1, "no majority has signed",
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, "")
			test.doctor(s)
			fault := s.audit().Fault
			require.NotNil(t, fault)
			require.Contains(t, fault.Problem, test.problem)
			require.Equal(t, []uint64{test.first, test.last}, []uint64{fault.First, fault.Last})
		})
	}
}

func TestAFlippedBitFailsTheAudit(t *testing.T) {
	s := newStory(t, "")
	dir := s.save()
	files, err := filepath.Glob(filepath.Join(dir, node.IndexDir, "*"))
	require.NoError(t, err)
	for _, file := range files {
		data, err := os.ReadFile(file)
		require.NoError(t, err)
		if i := bytes.Index(data, s.entries[s.early-1].Data); i >= 0 {
			data[i] ^= 1
			require.NoError(t, os.WriteFile(file, data, 0o600))
		}
	}
	report, err := Run(dir, nil, nil)
	require.NoError(t, err)
	require.NotNil(t, report.Fault)
}

func TestAFolderCannotVouchForItself(t *testing.T) {
	genuine, forged := keys("").charter(t), newStory(t, "forger")
	for name, dir := range map[string]string{"with a snapshot": forged.save(), "with nothing cosigned": newHistory(t, "forger").save()} {
		report, err := Run(dir, genuine, nil)
		require.NoError(t, err)
		require.ErrorContains(t, report.Fault, "no checkpoint is signed by a majority", name)
	}

	forged.first = genuine // Only the snapshot holds the forger's charter.
	report, err := Run(forged.save(), genuine, nil)
	require.NoError(t, err)
	require.ErrorContains(t, report.Fault, "no checkpoint is signed by a majority")

	report, err = Run(newStory(t, "").save(), genuine, nil)
	require.NoError(t, err)
	require.Nil(t, report.Fault)
}

func TestABatchOvertakenByANewKeyIsNoFault(t *testing.T) {
	s := newStory(t, "")
	update := s.first.ProposeUpdate(s.first.Provider("a"))
	update.Nodes[0].Key = keys("new").public("a-1")
	update.Sign(s.keys.of("a"))
	s.propose("a", &index.Update{Update: update})
	s.file("a", 4)
	report := s.audit()
	require.Nil(t, report.Fault)
	require.Equal(t, []int{1, 3}, []int{report.Lapsed, report.Reservations})
}

func TestCheckpointsThatNewcomersHaveYetToSignAreNoFault(t *testing.T) {
	s := newStory(t, "")
	admission := s.first.Propose()
	admission.Charter.Providers = append(admission.Charter.Providers, charter.Provider{
		ID: "new", Key: s.keys.public("new"), Nodes: []charter.Node{{Name: "new-1", PeerAddr: "127.0.0.1:1", Key: s.keys.public("new-1")}},
	})
	for _, id := range providers {
		admission.Sign(id, s.keys.of(id))
	}
	s.propose("a", &index.Amend{Amendment: admission, JudgedOn: s.first.Version})
	require.Len(t, s.machine.Index().Charter().Providers, 4)
	for range 2 * maxUnsigned {
		s.certified = nil
		s.checkpoint()
	}
	report := s.audit()
	require.Nil(t, report.Fault)
	require.Equal(t, s.signed, report.Cosigned)
}

// The index grants no overlap, so the test tells the check of one.
func TestAnOverlapIsCaught(t *testing.T) {
	s := newStory(t, "")
	sky := watchExclusion(s.machine.Index())
	for priority, allowed := range []bool{false, true} {
		sky.Changed(index.Change{New: &index.Entry{ID: index.ID{1}, Owner: "c", Priority: priority, Plan: pad(t, 2)}})
		require.Equal(t, allowed, sky.check() == nil)
	}
}

func TestWhatIsNoNodesFolderIsRefused(t *testing.T) {
	dir := t.TempDir()
	_, err := Run(dir, nil, nil)
	require.ErrorContains(t, err, "not a node's folder")

	first := keys("").charter(t)
	require.NoError(t, node.Charters{First: first, Present: first}.Write(dir))
	_, err = Run(dir, nil, nil)
	require.ErrorContains(t, err, "no log to audit")
}

func TestEvidenceIsExplained(t *testing.T) {
	const k = keys("")
	statement := func(entry uint64, chain byte, state string) *wire.Certificate {
		return &wire.Certificate{Point: ledger.Point{Term: 1, Index: entry, Chain: [32]byte{chain}}.Wire(), MachineHash: []byte(state)}
	}
	certify := func(k keys, cert *wire.Certificate, signer string) *wire.Certificate {
		cert.Signatures = append(cert.Signatures, k.notary(signer).Cosign(cert, true))
		return cert
	}
	ours := certify(k, k.sign(statement(9, 1, "x"), "a"), "b")
	relabelled := k.sign(statement(9, 2, "y"), "b")
	relabelled.Signatures[0].Certified = true
	for name, test := range map[string]struct {
		theirs   *wire.Certificate
		proved   bool
		culprits []string
		meaning  string
	}{
		"one provider on both sides":  {k.sign(statement(9, 1, "y"), "b", "c"), true, []string{"b"}, "b signed two different states for one history at entry 9"},
		"a branch that was undone":    {k.sign(statement(9, 2, "y"), "b", "c"), false, nil, "proves nothing"},
		"two certified histories":     {certify(k, statement(9, 2, "y"), "b"), true, []string{"b"}, "b signed two different histories as certified at entry 9"},
		"one certified after an undo": {certify(k, statement(9, 2, "y"), "a"), false, nil, "proves nothing"},
		"a tier that was not signed":  {relabelled, false, nil, "proves nothing"},
		"two states":                  {k.sign(statement(9, 1, "y"), "c"), true, nil, "a, b on one side, c on the other"},
		"a forged accusation":         {keys("forger").sign(statement(9, 1, "y"), "b"), false, nil, "proves nothing"},
		"another entry":               {k.sign(statement(10, 2, "y"), "b"), false, nil, "proves nothing"},
		"the same, without a state":   {k.sign(statement(9, 1, ""), "b"), false, nil, "proves nothing"},
	} {
		t.Run(name, func(t *testing.T) {
			dir := newHistory(t, k).save()
			kept := filepath.Join(dir, node.IndexDir+".evidence")
			require.NoError(t, os.Mkdir(kept, 0o700))
			proof := ledger.Encode(&wire.Evidence{Group: node.IndexGroup("test"), Certificates: []*wire.Certificate{ours, test.theirs}})
			require.NoError(t, os.WriteFile(filepath.Join(kept, "1.pb"), proof, 0o600))
			require.NoError(t, os.WriteFile(filepath.Join(kept, "2.pb"), proof[:len(proof)-1], 0o600))

			report, err := Run(dir, nil, nil)
			require.NoError(t, err)
			require.Len(t, report.Evidence, 2)
			require.Equal(t, test.proved, report.Evidence[0].Proved)
			require.ElementsMatch(t, test.culprits, report.Evidence[0].Culprits)
			require.Contains(t, report.Evidence[0].Meaning, test.meaning)
			require.Contains(t, report.Evidence[1].Meaning, "damaged")
		})
	}
}
