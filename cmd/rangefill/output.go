package main

import (
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"
	"unicode/utf8"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
)

func addJSONFlag(command *cobra.Command) *cobra.Command {
	command.Flags().Bool("json", false, "print JSON")
	return command
}

func isJSONRequested(command *cobra.Command) bool {
	isJSON, _ := command.Flags().GetBool("json") // False for a command without the flag.
	return isJSON
}

// printReport prints report as JSON if --json is set, and otherwise calls printText. Its writer
// aligns tab-separated cells in columns.
func printReport(command *cobra.Command, report any, printText func(output io.Writer)) error {
	if isJSONRequested(command) {
		encoder := json.NewEncoder(command.OutOrStdout())
		encoder.SetIndent("", "  ")
		return encoder.Encode(report)
	}
	table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
	printText(table)
	return table.Flush()
}

// printRow prints one row of a table.
func printRow(output io.Writer, cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		texts[index] = escapeText(fmt.Sprint(cell))
	}
	fmt.Fprintln(output, strings.TrimRight(strings.Join(texts, "\t"), "\t"))
}

// escapeText keeps users' text from being interpreted by a terminal.
func escapeText(text string) string {
	if utf8.ValidString(text) && !strings.ContainsFunc(text, unicode.IsControl) {
		return text
	}
	quoted := strconv.Quote(text)
	return quoted[1 : len(quoted)-1]
}

// escapeLines is escapeText for each line of text.
func escapeLines(text string) string {
	lines := strings.Split(text, "\n")
	for index, line := range lines {
		lines[index] = escapeText(line)
	}
	return strings.Join(lines, "\n")
}

func formatCount[Integer int | int64 | uint64](count Integer) string {
	return humanize.Comma(int64(count))
}
