package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/provider/receipt"
)

func receiptCommand() *cobra.Command {
	cmd := parentCommand("receipt", "Fetch or verify proof that a majority recorded a clearance", receiptGetCommand(), receiptVerifyCommand())
	cmd.Example = `  airpact receipt get my-flight > receipt.json
  airpact receipt verify --charter .airpact/corvid/first-charter.json receipt.json`
	return cmd
}

func receiptGetCommand() *cobra.Command {
	var o operator
	cmd := o.command(&cobra.Command{
		Use:               "get FLIGHT",
		Short:             "Print a receipt for a flight that is still open, as JSON",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: o.completeFlights,
	}, func(ctx context.Context, ids []string) error {
		r, err := o.client.FlightReceipt(ctx, ids[0])
		if err != nil {
			return err
		}
		return o.json(r)
	})
	_ = cmd.Flags().MarkHidden("json")
	return cmd
}

func receiptVerifyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "verify --charter FILE RECEIPT",
		Short: "Check a receipt against a charter, offline",
		Args:  cobra.ExactArgs(1),
	}
	var p printer
	charterFile := cmd.Flags().String("charter", "", "the pool's charter, as 'airpact charter show --json' prints it")
	cmd.Flags().BoolVar(&p.asJSON, "json", false, "print JSON")
	requireFlags(cmd, "charter")
	cmd.RunE = func(cmd *cobra.Command, paths []string) error {
		p.out = cmd.OutOrStdout()
		return p.verifyReceipt(paths[0], *charterFile)
	}
	return cmd
}

func (p *printer) verifyReceipt(path, charterFile string) error {
	c, err := node.ReadCharter(charterFile)
	if err != nil {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, receipt.MaxBytes+1))
	if err != nil {
		return err
	}
	r, err := receipt.Parse(text)
	if err != nil {
		return fmt.Errorf("%s: %s", path, plain(err.Error()))
	}
	proof, err := receipt.Verify(r, c)
	if err != nil {
		return fmt.Errorf("%s is not valid: %w", path, err)
	}
	return p.show(proof, nil, func() {
		p.sayf("Valid: %d of %d providers held this %s at %s.", len(proof.Providers), len(c.Providers), r.Kind, utc(proof.At))
		if proof.Certified {
			p.sayf("It was certified, so no one provider could undo it.")
		} else {
			p.sayf("It is NOT certified: a dishonest provider may have undone it, and a receipt that conflicts with it convicts no signer.")
		}
		cells := extentOf(r.Volumes).cells()
		p.table([][]string{
			{"Signed by", strings.Join(proof.Providers, ", ")}, {"Charter", fmt.Sprintf("%s, version %d, digest %s", c.Pool, c.Version, digest(c))},
			{"Reservation", r.Reservation}, {"Provider", r.Provider}, {"Token", r.Token}, {"Priority", strconv.Itoa(r.Priority)},
			{"From", cells[0]}, {"Until", cells[1]}, {"Altitude", cells[2]}, {"Volumes", strconv.Itoa(len(r.Volumes))},
		})
	})
}
