package main

import (
	"bufio"
	"database/sql"
	"encoding/json"
	"fmt"
	"io"
	"regexp"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"
)

var (
	numericTypePattern = regexp.MustCompile(`^(UNSIGNED )?((TINY|SMALL|MEDIUM|BIG)?INT|DECIMAL|FLOAT|DOUBLE)$`)
	// batchEscaper matches the batch mode of the mysql client.
	batchEscaper = strings.NewReplacer("\\", `\\`, "\t", `\t`, "\n", `\n`, "\x00", `\0`)
)

// resultPrinter prints one result set. Only aligned output is held in memory.
type resultPrinter struct {
	output interface {
		io.Writer
		Flush() error
	}
	columns  []*sql.ColumnType
	isJSON   bool
	escape   func(string) string
	rowCount int
}

func newResultPrinter(command *cobra.Command, columns []*sql.ColumnType) *resultPrinter {
	printer := &resultPrinter{output: bufio.NewWriter(command.OutOrStdout()), columns: columns, isJSON: isJSONRequested(command), escape: batchEscaper.Replace}
	if printer.isJSON {
		fmt.Fprint(printer.output, "[")
		return printer
	}
	if isTerminal(command.OutOrStdout()) {
		printer.output, printer.escape = tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0), escapeText
	}
	names := make([]sql.RawBytes, len(columns))
	for index, column := range columns {
		names[index] = sql.RawBytes(column.Name())
	}
	printer.printValues(names)
	return printer
}

func (printer *resultPrinter) printValues(values []sql.RawBytes) {
	cells := make([]string, len(values))
	for index, value := range values {
		switch {
		case printer.isJSON:
			cells[index] = formatJSONMember(printer.columns[index], value)
		case value == nil:
			cells[index] = "NULL"
		default:
			cells[index] = printer.escape(string(value))
		}
	}
	switch {
	case !printer.isJSON:
		fmt.Fprintln(printer.output, strings.Join(cells, "\t"))
	case printer.rowCount == 0:
		fmt.Fprintf(printer.output, "{%s}", strings.Join(cells, ","))
	default:
		fmt.Fprintf(printer.output, ",{%s}", strings.Join(cells, ","))
	}
	printer.rowCount++
}

// formatJSONMember keeps the order of columns and the digits of numbers, which a map would lose.
func formatJSONMember(column *sql.ColumnType, value sql.RawBytes) string {
	name, _ := json.Marshal(column.Name()) // A string always encodes.
	encoded := []byte(value)
	if value == nil {
		encoded = []byte("null")
	} else if !numericTypePattern.MatchString(column.DatabaseTypeName()) || !json.Valid(value) {
		encoded, _ = json.Marshal(string(value))
	}
	return string(name) + ":" + string(encoded)
}

func (printer *resultPrinter) finishResult() error {
	if printer.isJSON {
		fmt.Fprintln(printer.output, "]")
	}
	return printer.output.Flush()
}
