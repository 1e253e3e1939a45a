// Command rangefill runs the nodes of a cluster and the tools that operate it.
//
// Exit status: 0 on success, 1 on failure, 2 on a usage error.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"rangefill/internal/cluster/node"
)

const (
	exitFailure = 1
	exitUsage   = 2
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// A second signal ends the process at once.
	context.AfterFunc(ctx, stop)
	os.Exit(runCommandLine(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}

// usageError is a mistake on the command line that a command's RunE detects.
type usageError struct{ error }

func newUsageError(format string, arguments ...any) error {
	return usageError{fmt.Errorf(format, arguments...)}
}

// runCommandLine returns the exit status.
func runCommandLine(ctx context.Context, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)
	root.InitDefaultCompletionCmd()
	hasStarted := false
	prepareCommands(root, func() { hasStarted = true })
	command, err := root.ExecuteContextC(ctx)
	switch {
	case err == nil:
		return 0
	case !hasStarted || errors.As(err, new(usageError)):
		fmt.Fprintf(stderr, "rangefill: %v\nRun '%s --help' for usage.\n", err, command.CommandPath())
		return exitUsage
	case ctx.Err() != nil && (errors.Is(err, ctx.Err()) || errors.Is(err, context.Cause(ctx))):
		fmt.Fprintln(stderr, "rangefill: interrupted")
	default:
		fmt.Fprintf(stderr, "rangefill: %s\n", escapeLines(err.Error()))
	}
	return exitFailure
}

// prepareCommands makes a missing or unknown subcommand a usage error, and calls onStart once cobra
// has accepted the flags and arguments.
func prepareCommands(command *cobra.Command, onStart func()) {
	if run := command.RunE; run != nil {
		command.RunE = func(command *cobra.Command, arguments []string) error {
			onStart()
			return run(command, arguments)
		}
	} else if command.HasSubCommands() {
		command.Args = cobra.ArbitraryArgs
		command.SuggestionsMinimumDistance = 2
		command.RunE = rejectMissingSubcommand
	}
	for _, child := range command.Commands() {
		prepareCommands(child, onStart)
	}
}

func rejectMissingSubcommand(command *cobra.Command, arguments []string) error {
	if len(arguments) == 0 {
		command.PrintErrln(command.UsageString())
		return newUsageError("a command is required")
	}
	if suggestions := command.SuggestionsFor(arguments[0]); len(suggestions) > 0 {
		return newUsageError("unknown command %q; did you mean %q?", arguments[0], suggestions[0])
	}
	return newUsageError("unknown command %q", arguments[0])
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "rangefill",
		Short: "A range-sharded, replicated SQL store with a crash-safe online index build",
		Long: `rangefill is a range-sharded, replicated SQL store with a crash-safe online index build.

Every flag can also be set in the environment: --certs-dir is RANGEFILL_CERTS_DIR.
The exit status is 0 on success, 1 on failure and 2 on a usage error.`,
		Example: `  rangefill cluster start --dir /tmp/shop
  rangefill workload init --dir /tmp/shop --rows 1000000
  rangefill sql --dir /tmp/shop -e 'CREATE INDEX idx_customer ON shop.orders (customer_id, created_at)'
  rangefill index verify --dir /tmp/shop shop.orders idx_customer
  rangefill cluster stop --dir /tmp/shop`,
		Version:       node.GetVersion(),
		SilenceErrors: true,
		SilenceUsage:  true,
		PersistentPreRunE: func(command *cobra.Command, _ []string) error {
			return errors.Join(applyEnvironment(command.Flags()), rejectNegativeFlags(command.Flags()))
		},
	}
	addCommandGroup(root, "Use and operate a cluster:",
		newBackupCommand(), newBinlogCommand(), newCertsCommand(), newClusterCommand(), newImportCommand(), newIndexCommand(), newJobCommand(), newRangeCommand(), newSQLCommand())
	addCommandGroup(root, "Run one node:", newMetaCommand(), newStoreCommand(), newWorkerCommand(), newGatewayCommand())
	addCommandGroup(root, "Test and measure:", newBenchCommand(), newChurnCommand(), newDemoCommand(), newWorkloadCommand())
	root.AddCommand(newVersionCommand())
	return root
}

func addCommandGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}

func newParentCommand(name, summary string, children ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{Use: name, Short: summary}
	command.AddCommand(children...)
	return command
}
