// Command fairlog runs a node of the replicated write-ahead log, and is its command-line client.
// Each subcommand has its own file, which registers it with rootCommand.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"
)

func main() {
	ctx, stopSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal cancels ctx. The second has its default action and ends the process.
	context.AfterFunc(ctx, stopSignals)
	os.Exit(executeRootCommand(ctx, os.Args[1:]))
}
