// Airpact lets rival drone service providers reserve airspace, with no one
// trusted to run the centre. Run "airpact help" for its commands.
//
// This package holds only commands, flags and printing, and root.go lists the commands. Those
// that call a node share operator.go and package client. Those that act on a provider's folder
// use memberCommand and package pool. Print text from a node or a file through plain,
// so that it cannot drive the terminal.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"
)

func main() {
	// The first signal ends the command's context; a second ends the process.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	if err := rootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "airpact:", err)
		os.Exit(1)
	}
}
