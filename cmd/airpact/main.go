// Airpact lets rival drone service providers reserve airspace, with no one
// trusted to run the centre. Run "airpact help" for its commands.
//
// This package holds only commands, flags and printing, and root.go lists the commands. Those
// that call a node share operator.go and package client. Those that act on a provider's folder
// use memberCommand and package pool. Print text from a node or a file through plain,
// so that it cannot drive the terminal.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/airpact/airpact/internal/base/monitor"
)

func main() {
	if len(os.Args) > 1 && os.Args[1] == "node" {
		monitor.Calm()
	}
	// The first signal ends the command's context; a second ends the process.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	if err := execute(ctx, rootCommand(), os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, "airpact:", err)
		if errors.Is(err, errEndUnproved) {
			os.Exit(endUnprovedExit)
		}
		os.Exit(1)
	}
}

// execute runs a command, which fails if what it printed could not be written.
func execute(ctx context.Context, cmd *cobra.Command, to io.Writer) error {
	out := &checkedWriter{to: to}
	cmd.SetOut(out)
	err := cmd.ExecuteContext(ctx)
	return cmp.Or(err, out.err)
}
