package audit

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
	"github.com/airpact/airpact/internal/rules/charter"
)

// Limits on a file of evidence. A node writes two or three statements, or a fork with the entries of one message.
const (
	maxEvidenceBytes = 16 << 20
	maxStatements    = 16
)

// Evidence is what one file of evidence shows, to anyone who has the charter.
type Evidence struct {
	File       string      `json:"file"`
	Statements []Statement `json:"statements,omitempty"`
	// Proved says that two validly signed statements contradict each other.
	Proved bool `json:"proved"`
	// Culprits signed both.
	Culprits []string `json:"culprits,omitempty"`
	// Meaning explains all this in a sentence or two.
	Meaning string `json:"meaning"`
}

// Statement is a claim about the log and the state at one entry.
type Statement struct {
	Entry uint64 `json:"entry"`
	// History and State are hashes in hexadecimal. State is "" if the signer did not give one.
	History string `json:"history"`
	State   string `json:"state,omitempty"`
	// Signers are the providers whose signatures are valid.
	Signers  []string `json:"signers"`
	Majority bool     `json:"majority"`
}

func keptEvidence(dir string, charters []*charter.Charter) (all []Evidence, err error) {
	files, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	for _, file := range files {
		e, err := ReadEvidence(filepath.Join(dir, file.Name()), charters...)
		if err != nil {
			return nil, err
		}
		all = append(all, e)
	}
	return all, nil
}

// ReadEvidence checks a file of evidence against one or more charters of its pool.
func ReadEvidence(path string, charters ...*charter.Charter) (Evidence, error) {
	file, err := os.Open(path)
	if err != nil {
		return Evidence{}, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, maxEvidenceBytes+1))
	if err != nil {
		return Evidence{}, err
	}
	e := Evidence{File: path}
	notary := ledger.Notary{Group: node.IndexGroup(charters[0].Pool)}
	var proof wire.Evidence
	if len(data) > maxEvidenceBytes || proof.UnmarshalVT(data) != nil || len(proof.Certificates) > maxStatements || proof.Group != notary.Group {
		e.Meaning = fmt.Sprintf("It proves nothing: it is damaged, or is not evidence from pool %q.", charters[0].Pool)
		return e, nil
	}
	for _, cert := range proof.Certificates {
		point := ledger.PointOf(cert.GetPoint())
		s := Statement{Entry: point.Index, History: fmt.Sprintf("%x", point.Chain), State: fmt.Sprintf("%x%x", cert.GetMachineHash(), cert.GetLedgerHash())}
		s.Signers, s.Majority = signersOf(notary, cert, charters)
		e.Statements = append(e.Statements, s)
	}
	e.judge()
	for _, c := range charters {
		if liar := notary.Convicts(node.IndexRoster(c), proof.Fork); liar != "" {
			e.Proved, e.Culprits = true, []string{liar}
			e.Meaning = fmt.Sprintf("%s, as leader, signed two different histories at entry %d, which no honest provider does.", liar, proof.Fork.Low.Point.GetIndex())
		}
		e.convictOfTwoHistories(notary, node.IndexRoster(c), proof.Certificates)
	}
	return e, nil
}

func (e *Evidence) convictOfTwoHistories(notary ledger.Notary, r *ledger.Roster, certs []*wire.Certificate) {
	for i, a := range certs {
		for _, b := range certs[:i] {
			if liar := notary.CertifiedBoth(r, a, b); liar != "" {
				e.Proved, e.Culprits = true, []string{liar}
				e.Meaning = fmt.Sprintf("%s signed two different histories as certified at entry %d, which no honest provider does.", liar, a.GetPoint().GetIndex())
			}
		}
	}
}

// contradicts reports whether two signed statements give different states for the same log.
func (a Statement) contradicts(b Statement) bool {
	if a.Entry != b.Entry || len(a.Signers) == 0 || len(b.Signers) == 0 {
		return false
	}
	return a.History == b.History && a.State != "" && b.State != "" && a.State != b.State
}

// judge explains the contradiction that says the most: one that names a culprit, if any does.
func (e *Evidence) judge() {
	e.Meaning = "It proves nothing: no two statements with valid signatures contradict each other. " +
		"If keys have changed since it was written, pass the charter of that time with --charter."
	for i, a := range e.Statements {
		for _, b := range e.Statements[:i] {
			if a.contradicts(b) && len(e.Culprits) == 0 {
				e.Proved = true
				e.Culprits = slices.DeleteFunc(slices.Clone(a.Signers), func(id string) bool { return !slices.Contains(b.Signers, id) })
				e.Meaning = explain(b, a, e.Culprits)
			}
		}
	}
}

func explain(a, b Statement, culprits []string) string {
	if len(culprits) > 0 {
		return fmt.Sprintf("%s signed two different states for one history at entry %d, which no honest provider does.", strings.Join(culprits, " and "), a.Entry)
	}
	return fmt.Sprintf("Providers signed different states for one history at entry %d: %s on one side, %s on the other. No one signed both. "+
		"One side has faulty software or memory, or lies.", a.Entry, strings.Join(a.Signers, ", "), strings.Join(b.Signers, ", "))
}
