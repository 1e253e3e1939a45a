package main

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func getEnvironmentName(flagName string) string {
	return "RANGEFILL_" + strings.ToUpper(strings.ReplaceAll(flagName, "-", "_"))
}

// applyEnvironment sets each flag that is not on the command line from its environment variable.
func applyEnvironment(flags *pflag.FlagSet) error {
	// A cluster named on the command line overrides one named in the other way in the environment.
	isIgnored := map[string]bool{"help": true, "version": true, "dir": flags.Changed("join"), "join": flags.Changed("dir")}
	// A loss is accepted only on the command line.
	isIgnored["accept-data-loss"], isIgnored["accept-loss-of"] = true, true
	var failures []error
	flags.VisitAll(func(flag *pflag.Flag) {
		name := getEnvironmentName(flag.Name)
		if value := os.Getenv(name); value != "" && !flag.Changed && !isIgnored[flag.Name] {
			if err := flags.Set(flag.Name, value); err != nil {
				failures = append(failures, fmt.Errorf("environment variable %s: %w", name, err))
			}
		}
	})
	return errors.Join(failures...)
}

func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}

// rejectNegativeFlags checks all signed numbers and durations; none has a negative value.
func rejectNegativeFlags(flags *pflag.FlagSet) (err error) {
	flags.Visit(func(flag *pflag.Flag) {
		value := flag.Value.String()
		switch flag.Value.Type() {
		case "int", "int64", "float64", "duration":
			if strings.HasPrefix(value, "-") || value == "NaN" || value == "+Inf" {
				err = fmt.Errorf("--%s=%s must be finite and not negative", flag.Name, value)
			}
		}
	})
	return err
}

// addSeedFlag adds --seed, whose default is a fresh random number.
func addSeedFlag(command *cobra.Command, seed *uint64) {
	command.Flags().Uint64Var(seed, "seed", rand.Uint64N(1_000_000_000), "seed of the random numbers (default: a fresh one, which is printed)")
	command.Flags().Lookup("seed").DefValue = "0"
}

// byteSizeValue is a flag such as 512MiB.
type byteSizeValue[Integer int64 | uint64] struct{ target *Integer }

func addByteSizeFlag[Integer int64 | uint64](command *cobra.Command, target *Integer, name, usage string) {
	command.Flags().Var(byteSizeValue[Integer]{target}, name, usage)
}

func (value byteSizeValue[Integer]) Type() string   { return "size" }
func (value byteSizeValue[Integer]) String() string { return fmt.Sprint(*value.target) }

func (value byteSizeValue[Integer]) Set(text string) error {
	size, err := humanize.ParseBytes(text)
	if err != nil || size > math.MaxInt64 {
		return errors.New("expected a size such as 1048576, 512MiB or 2GB")
	}
	*value.target = Integer(size)
	return nil
}

type logLevelValue struct{ *slog.Level }

func (value logLevelValue) Type() string          { return "level" }
func (value logLevelValue) Set(text string) error { return value.UnmarshalText([]byte(text)) }
