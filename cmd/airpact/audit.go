package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/airpact/airpact/internal/admin/audit"
	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/rules/charter"
)

// errEndUnproved has an exit code of its own, since the log may well be whole.
var errEndUnproved = errors.New("the log's end is unproved, so this may be an old copy: give a checkpoint from 'airpact status' with --through ENTRY:HASH")

const endUnprovedExit = 3

func auditCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "audit {--dir NODE_DIR | --charter FILE EVIDENCE...}",
		Short: "Replay a node's log, and check its signatures, hashes and the no-overlap rule",
		Long: `Replay a node's stored log from its cosigned snapshot. Check every signature, the
chain of hashes, the state that a majority signed at each checkpoint, and that no
two reservations of one priority ever overlap. Name the first bad entry. Then
explain any evidence of cheating that the node has kept. The node may be running.

To audit someone else's folder, pass your own copy of the charter with --charter.
With files of evidence in place of --dir, check just those.

Nothing in a log shows whether it has lost its end. On the node's own machine,
until that reboots, the node's mark does. Elsewhere, take a checkpoint from
'airpact status' at your own node before you ask for the folder, and pass it
with --through.

It exits with 1 if the log is bad, if the node has kept evidence, or if a file
that you name proves nothing. It exits with 3 if all else holds, but the log's
end is unproved.`,
		Example: "  airpact audit --dir .airpact/corvid/corvid-1",
	}
	var p printer
	dir := cmd.Flags().String("dir", "", "a node's folder")
	charterFile := cmd.Flags().String("charter", "", "a charter to trust, in place of the folder's own")
	through := cmd.Flags().String("through", "", "a checkpoint that the log must reach, as `ENTRY:HASH`")
	cmd.Flags().BoolVar(&p.asJSON, "json", false, "print JSON")
	_ = cmd.MarkFlagDirname("dir")
	cmd.RunE = func(cmd *cobra.Command, files []string) (err error) {
		p.out = cmd.OutOrStdout()
		var trusted *charter.Charter
		if *charterFile != "" {
			trusted, err = node.ReadCharter(*charterFile)
			if err != nil {
				return err
			}
		}
		switch {
		case *dir != "" && len(files) == 0:
			return auditFolder(&p, *dir, trusted, *through)
		case *dir == "" && len(files) > 0 && trusted != nil:
			return auditEvidence(&p, files, trusted)
		}
		return errors.New("name a node's folder with --dir, or a charter with --charter and then files of evidence")
	}
	return cmd
}

func auditFolder(p *printer, dir string, trusted *charter.Charter, through string) (err error) {
	var checkpoint *audit.Checkpoint
	if through != "" {
		if checkpoint, err = audit.ParseCheckpoint(through); err != nil {
			return err
		}
	}
	report, err := audit.Run(dir, trusted, checkpoint)
	if err != nil {
		return err
	}
	if err := p.show(report, nil, func() { p.auditReport(report) }); err != nil {
		return err
	}
	switch {
	case report.Fault != nil:
		return fmt.Errorf("the audit failed: %s", plain(report.Fault.Error()))
	case len(report.Evidence) > 0:
		return errors.New("the log is sound, but the node has kept evidence: show it to the other providers, then move it elsewhere")
	case report.EndProof == audit.Unproved:
		return errEndUnproved
	}
	return nil
}

func auditEvidence(p *printer, files []string, trusted *charter.Charter) error {
	all := make([]audit.Evidence, len(files))
	for i, file := range files {
		var err error
		all[i], err = audit.ReadEvidence(file, trusted)
		if err != nil {
			return err
		}
	}
	if err := p.show(all, nil, func() { p.evidence(all) }); err != nil {
		return err
	}
	if i := slices.IndexFunc(all, func(e audit.Evidence) bool { return !e.Proved }); i >= 0 {
		return fmt.Errorf("%s proves nothing", files[i])
	}
	return nil
}

func (p *printer) auditReport(r *audit.Report) {
	rows := [][]string{{"Pool", r.Pool}, {"Start", "the first charter"}}
	if r.Snapshot > 0 {
		rows[1][1] = fmt.Sprintf("the snapshot at entry %d", r.Snapshot)
	}
	rows = append(rows, []string{"Replayed", fmt.Sprintf("through entry %d of term %d, with %d signed batches", r.Last, r.LastTerm, r.Batches)})
	if r.Lapsed > 0 {
		rows = append(rows, []string{"Skipped", fmt.Sprintf("%d entries signed with a key that had just been replaced", r.Lapsed)})
	}
	cosigned := "nothing yet"
	if r.Checkpoints > 0 {
		cosigned = fmt.Sprintf("%d checkpoints; the last at entry %d, by %s", r.Checkpoints, r.Cosigned, strings.Join(r.Signers, ", "))
	}
	rows = append(rows, []string{"Cosigned", cosigned})
	rows = append(rows, []string{"Certified", fmt.Sprintf("through entry %d, as the node last saved it; %d later entries may yet be undone", r.Certified, r.Last-r.Certified)})
	if !r.PoolTime.IsZero() {
		rows = append(rows, []string{"Index", fmt.Sprintf("%d reservations at %s", r.Reservations, utc(r.PoolTime))})
	}
	p.table(rows)
	if r.Fault == nil {
		p.sayf("The log is sound%s: signatures, hashes and the no-overlap rule all hold.", map[audit.EndProof]string{
			audit.Unproved: " as far as it goes", audit.ByMark: ", and has all that its node has written", audit.ByCheckpoint: ", and reaches the given checkpoint",
		}[r.EndProof])
	}
	p.evidence(r.Evidence)
}

func (p *printer) evidence(all []audit.Evidence) {
	for _, e := range all {
		p.sayf("")
		p.sayf("Evidence in %s", e.File)
		if len(e.Statements) > 0 {
			rows := [][]string{{"ENTRY", "HISTORY", "STATE", "VALIDLY SIGNED BY"}}
			for _, s := range e.Statements {
				rows = append(rows, []string{fmt.Sprint(s.Entry), fmt.Sprintf("%.12s", s.History), fmt.Sprintf("%.12s", s.State), strings.Join(s.Signers, ", ")})
			}
			p.table(rows)
		}
		p.sayf("%s", e.Meaning)
	}
}
