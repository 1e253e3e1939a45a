package history

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/go-sql-driver/mysql"
)

// MySQL error numbers.
const (
	DuplicateKeyErrorNumber = 1062
	TimeoutErrorNumber      = 1205
	ConflictErrorNumber     = 1213
	InterruptedErrorNumber  = 1317
	UnknownIndexErrorNumber = 1176
)

const dialTimeout = 2 * time.Second

// GetErrorNumber returns the number of an SQL error, or 0 for any other error.
func GetErrorNumber(err error) uint16 {
	if sqlError, isSQLError := errors.AsType[*mysql.MySQLError](err); isSQLError {
		return sqlError.Number
	}
	return 0
}

func getOutcome(err error) (outcome Outcome, message string) {
	switch {
	case err == nil:
		return Succeeded, ""
	case GetErrorNumber(err) != 0:
		return Failed, err.Error()
	default:
		return Unknown, err.Error()
	}
}

// Session is one SQL connection. Unlike a pool, it never retries a statement.
type Session struct {
	pool       *sql.DB
	connection *sql.Conn
}

// OpenSession connects to a gateway as root. Statements with arguments are prepared on the server
// if isPrepared is set, and are sent as text otherwise.
func OpenSession(ctx context.Context, address, password string, isPrepared bool) (*Session, error) {
	return OpenConfiguredSession(ctx, MakeSessionConfig(address, password, isPrepared))
}

// MakeSessionConfig returns the driver configuration of OpenSession.
func MakeSessionConfig(address, password string, isPrepared bool) *mysql.Config {
	config := mysql.NewConfig()
	config.Net, config.Addr, config.User, config.Passwd = "tcp", address, "root", password
	config.InterpolateParams, config.Logger = !isPrepared, &mysql.NopLogger{}
	return config
}

// OpenConfiguredSession connects to the server that config names.
func OpenConfiguredSession(ctx context.Context, config *mysql.Config) (*Session, error) {
	connector, err := mysql.NewConnector(config)
	if err != nil {
		return nil, err
	}
	dialContext, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	pool := sql.OpenDB(connector)
	connection, err := pool.Conn(dialContext)
	if err != nil {
		_ = pool.Close()
		return nil, fmt.Errorf("connect to gateway %s: %w", config.Addr, err)
	}
	return &Session{pool: pool, connection: connection}, nil
}

// Close closes the connection, which rolls back an open transaction.
func (session *Session) Close() {
	_ = session.connection.Close()
	_ = session.pool.Close()
}

// Execute runs a statement and returns the number of affected rows.
func (session *Session) Execute(ctx context.Context, statement string, arguments ...any) (int64, error) {
	result, err := session.connection.ExecContext(ctx, statement, arguments...)
	if err != nil {
		return 0, err
	}
	return result.RowsAffected()
}

// Query returns the rows of a query as text. NULL is "NULL".
func (session *Session) Query(ctx context.Context, query string, arguments ...any) ([][]string, error) {
	rows, err := session.connection.QueryContext(ctx, query, arguments...)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	columns, err := rows.Columns()
	if err != nil {
		return nil, err
	}
	values, targets := make([]sql.NullString, len(columns)), make([]any, len(columns))
	var result [][]string
	for rows.Next() {
		for index := range values {
			targets[index] = &values[index]
		}
		if err := rows.Scan(targets...); err != nil {
			return nil, err
		}
		row := make([]string, len(values))
		for index, value := range values {
			if row[index] = value.String; !value.Valid {
				row[index] = "NULL"
			}
		}
		result = append(result, row)
	}
	return result, rows.Err()
}

// QueryLines is Query with the values of each row joined by "|".
func (session *Session) QueryLines(ctx context.Context, query string, arguments ...any) ([]string, error) {
	rows, err := session.Query(ctx, query, arguments...)
	lines := make([]string, len(rows))
	for index, row := range rows {
		lines[index] = strings.Join(row, "|")
	}
	return lines, err
}

// Gateways holds what a client needs to connect.
type Gateways struct {
	Addresses []string
	// User is root if empty.
	User, Password string
}

func (gateways Gateways) openRandomSession(ctx context.Context, isPrepared bool) (*Session, error) {
	config := MakeSessionConfig(gateways.Addresses[rand.N(len(gateways.Addresses))], gateways.Password, isPrepared)
	config.User = cmp.Or(gateways.User, config.User)
	return OpenConfiguredSession(ctx, config)
}

// RunUntilSuccess calls task with a new session on a random gateway until it succeeds or ctx ends.
func (gateways Gateways) RunUntilSuccess(ctx context.Context, task func(*Session) error) error {
	var firstErr error
	for {
		session, err := gateways.openRandomSession(ctx, false)
		if err == nil {
			err = task(session)
			session.Close()
		}
		if err == nil {
			return nil
		}
		if firstErr == nil {
			firstErr = err
		}
		if sleep(ctx, 200*time.Millisecond) != nil {
			return fmt.Errorf("%w; first error: %w", err, firstErr)
		}
	}
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err()
}
