package main

import (
	"bufio"
	"context"
	"database/sql"
	"errors"
	"io"
	"os"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/go-sql-driver/mysql"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"rangefill/internal/operator/admin"
	"rangefill/internal/operator/sqlclient"
)

func newSQLCommand() *cobra.Command {
	var statements, databaseName string
	command := makeClientCommand(&cobra.Command{
		Use:   "sql [-e STATEMENT]",
		Short: "Run SQL as root",
		Long: `Run the statements of -e, or those on standard input, in one session.

Results are aligned on a terminal and tab-separated otherwise, with a header line. With --json, each
result is an array of objects on one line. Except on a terminal, the first error ends the command.`,
		Example: `  rangefill sql --dir /tmp/shop -e 'SELECT COUNT(*) FROM shop.orders'
  rangefill sql --dir /tmp/shop < schema.sql`,
	}, func(command *cobra.Command, client *admin.Client, _ []string) error {
		database, err := client.OpenDatabase(command.Context(), func(config *mysql.Config) { config.DBName = databaseName })
		if err != nil {
			return err
		}
		defer database.Close()
		connection, err := database.Conn(command.Context())
		if err != nil {
			return err
		}
		defer connection.Close()
		shell := &sqlShell{command: command, connection: connection, isInteractive: isTerminal(command.InOrStdin())}
		if command.Flags().Changed("execute") {
			shell.isInteractive = false
			return shell.runShell(strings.NewReader(statements))
		}
		return shell.runShell(command.InOrStdin())
	})
	command.Flags().StringVarP(&statements, "execute", "e", "", "statements to run, separated by ';'")
	command.Flags().StringVarP(&databaseName, "database", "D", "", "default database")
	return addJSONFlag(command)
}

func isTerminal(stream any) bool {
	file, isFile := stream.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}

type sqlShell struct {
	command       *cobra.Command
	connection    *sql.Conn
	isInteractive bool
}

func (shell *sqlShell) runShell(input io.Reader) error {
	// A read of standard input cannot be interrupted, so it happens on another goroutine.
	ctx := shell.command.Context()
	result := make(chan error, 1)
	go func() { result <- shell.executeInput(ctx, bufio.NewReader(input)) }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (shell *sqlShell) executeInput(ctx context.Context, input *bufio.Reader) error {
	var pending strings.Builder
	for {
		if shell.isInteractive && pending.Len() == 0 {
			shell.command.PrintErr("sql> ")
		}
		line, readError := input.ReadString('\n')
		if readError != nil && readError != io.EOF {
			return readError
		}
		if word := strings.Trim(line, "; \r\n"); shell.isInteractive && pending.Len() == 0 && (word == "exit" || word == "quit") {
			return nil
		}
		pending.WriteString(line)
		if readError == nil && !strings.Contains(line, ";") {
			continue
		}
		statements, remainder := splitStatements(pending.String(), readError == io.EOF)
		pending.Reset()
		pending.WriteString(remainder)
		for _, statement := range statements {
			err := shell.executeStatement(ctx, statement)
			if shell.isInteractive && sqlclient.GetErrorNumber(err) != 0 {
				shell.command.PrintErrln(escapeText(err.Error()))
			} else if err != nil {
				return err
			}
		}
		if readError == io.EOF {
			return nil
		}
	}
}

// splitStatements returns the statements in text that end with a semicolon outside quotes and
// comments, and the unfinished rest. If isFinal, the rest is a statement too.
func splitStatements(text string, isFinal bool) (statements []string, remainder string) {
	tokenizer := sqlparser.NewStringTokenizer(text)
	start, hasTokens := 0, false
	for token, _ := tokenizer.Scan(); token != 0; token, _ = tokenizer.Scan() {
		switch token {
		case ';':
			// The tokenizer has read one character past the semicolon.
			end := tokenizer.Position - 2
			if hasTokens {
				statements = append(statements, text[start:end])
			}
			start, hasTokens = end+1, false
		case sqlparser.COMMENT:
		default:
			hasTokens = true
		}
	}
	switch {
	case !hasTokens:
		return statements, ""
	case isFinal:
		return append(statements, text[start:]), ""
	}
	return statements, text[start:]
}

func (shell *sqlShell) executeStatement(ctx context.Context, statement string) error {
	rows, err := shell.connection.QueryContext(ctx, statement)
	if errors.Is(err, mysql.ErrInvalidConn) {
		return errors.New("the gateway closed the connection, so the statement's outcome is unknown; an index build continues, see `rangefill job list`")
	}
	if err != nil {
		return err
	}
	defer rows.Close()
	columns, err := rows.ColumnTypes()
	if err != nil {
		return err
	}
	if len(columns) == 0 {
		if shell.isInteractive {
			shell.command.PrintErrln("OK")
		}
		return rows.Err()
	}
	values := make([]sql.RawBytes, len(columns))
	destinations := make([]any, len(columns))
	for index := range values {
		destinations[index] = &values[index]
	}
	printer := newResultPrinter(shell.command, columns)
	for rows.Next() {
		if err := rows.Scan(destinations...); err != nil {
			return err
		}
		printer.printValues(values)
	}
	return errors.Join(rows.Err(), printer.finishResult())
}
