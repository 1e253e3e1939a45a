package history

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"
)

const (
	statusCount   = 5
	customerCount = 20_000
)

// getColumnValues returns customer_id, created_at, status and amount_cents for a version.
func getColumnValues(version Version) []any {
	createdAt := time.Date(2025, time.January, 1, 0, 0, 0, 0, time.UTC).Add(time.Duration(version) * time.Microsecond)
	return []any{int64(version)*7919%customerCount + 1, createdAt.Format("2006-01-02 15:04:05.000000"), int64(version) % statusCount, int64(version)}
}

// readVersions adds the rows that match condition to versions.
func readVersions(ctx context.Context, session *Session, versions map[int64]Version, condition string, arguments ...any) error {
	rows, err := session.Query(ctx, "SELECT id, amount_cents, status FROM "+Table+" WHERE "+condition, arguments...)
	if err != nil {
		return err
	}
	for _, row := range rows {
		var values [3]int64
		for index := range values {
			if values[index], err = strconv.ParseInt(row[index], 10, 64); err != nil {
				return fmt.Errorf("decode row %q: %w", row, err)
			}
		}
		rowID, version := values[0], Version(values[1])
		if _, isRepeated := versions[rowID]; isRepeated || version > minWrittenVersion && values[2] != values[1]%statusCount {
			version = Corrupt
		}
		versions[rowID] = version
	}
	return nil
}

func readVersion(ctx context.Context, session *Session, rowID int64) (Version, error) {
	versions := map[int64]Version{}
	err := readVersions(ctx, session, versions, "id = ?", rowID)
	return getVersion(versions, rowID), err
}

// updateRow stores version. One update in three leaves customer_id and created_at unchanged.
func updateRow(ctx context.Context, session *Session, rowID int64, version Version) (int64, error) {
	arguments := append(getColumnValues(version), rowID)
	if version%3 == 0 {
		return session.Execute(ctx, "UPDATE "+Table+" SET status = ?, amount_cents = ? WHERE id = ?", arguments[2:]...)
	}
	return session.Execute(ctx, "UPDATE "+Table+" SET customer_id = ?, created_at = ?, status = ?, amount_cents = ? WHERE id = ?", arguments...)
}

// client generates the requests of one connection.
type client struct {
	recorder *Recorder
	random   *rand.Rand
	zipf     *rand.Zipf
}

func newClient(recorder *Recorder, random *rand.Rand) *client {
	return &client{recorder: recorder, random: random, zipf: rand.NewZipf(random, 1.3, 2, 1<<20)}
}

// drawRowID returns a row at a window offset in [firstOffset, endOffset). Half of the draws are
// skewed, for contention. The others are uniform, so that no later write repairs a wrong entry.
func (client *client) drawRowID(firstOffset, endOffset int64) int64 {
	rank := int64(client.zipf.Uint64())
	if client.random.IntN(2) == 0 {
		rank = client.random.Int64N(windowCount * windowSize)
	}
	// The multiplier is coprime with windowCount, so that hot rows lie in distant ranges.
	return client.recorder.getWindowStart(rank*77%windowCount) + firstOffset + rank/windowCount%(endOffset-firstOffset)
}

var statementMix = []StatementKind{Select, Select, Select, Select, Update, Update, Update, Insert, Insert, Replace, Delete}

func (client *client) runStatement(ctx context.Context, session *Session) error {
	recorder := client.recorder
	statement := Statement{
		Kind:    statementMix[client.random.IntN(len(statementMix))],
		RowID:   client.drawRowID(transactionRowsPerWindow, windowSize),
		Version: recorder.allocateVersion(),
	}
	if statement.Kind == Insert && client.random.IntN(2) == 0 {
		statement.RowID = recorder.lastAppendedRowID.Add(1)
	}
	_, err := recorder.executeStatement(ctx, session, statement)
	return err
}

// executeStatement runs and records statement. It returns an error only if the session is unusable.
func (recorder *Recorder) executeStatement(ctx context.Context, session *Session, statement Statement) (Outcome, error) {
	var affectedRowCount int64
	var err error
	statement.Call = recorder.GetElapsedTime()
	switch statement.Kind {
	case Select:
		statement.Version, err = readVersion(ctx, session, statement.RowID)
	case Update:
		affectedRowCount, err = updateRow(ctx, session, statement.RowID, statement.Version)
	case Delete:
		statement.Version = Absent
		affectedRowCount, err = session.Execute(ctx, "DELETE FROM "+Table+" WHERE id = ?", statement.RowID)
	case Insert, Replace:
		affectedRowCount, err = session.Execute(ctx, string(statement.Kind)+" INTO "+Table+" VALUES (?, ?, ?, ?, ?"+strings.Repeat(", 'p'", recorder.paddingColumnCount)+")",
			append([]any{statement.RowID}, getColumnValues(statement.Version)...)...)
	}
	statement.Return = recorder.GetElapsedTime()
	if statement.Kind == Insert && GetErrorNumber(err) == DuplicateKeyErrorNumber {
		err = nil
	}
	statement.IsNoOp = err == nil && statement.Kind != Select && affectedRowCount == 0
	statement.Outcome, statement.Error = getOutcome(err)
	recorder.updateHistory(func(history *History) { history.Statements = append(history.Statements, statement) })
	if statement.Outcome == Unknown {
		return Unknown, err
	}
	// The session stays open after an SQL error: a later statement must not commit the failed one.
	return statement.Outcome, nil
}

func (client *client) runTransaction(ctx context.Context, session *Session) error {
	recorder := client.recorder
	transaction := Transaction{Interval: Interval{Call: recorder.GetElapsedTime()}, Outcome: Failed}
	err := client.accessRows(ctx, session, &transaction)
	switch {
	case err != nil:
		transaction.Error = err.Error()
	case client.random.IntN(20) == 0:
		_, err = session.Execute(ctx, "ROLLBACK")
	default:
		_, err = session.Execute(ctx, "COMMIT")
		if transaction.Outcome, transaction.Error = getOutcome(err); transaction.Outcome == Failed {
			err = nil
		}
	}
	transaction.Return = recorder.GetElapsedTime()
	recorder.updateHistory(func(history *History) { history.Transactions = append(history.Transactions, transaction) })
	return err
}

func (client *client) accessRows(ctx context.Context, session *Session, transaction *Transaction) error {
	if _, err := session.Execute(ctx, "BEGIN"); err != nil {
		return err
	}
	isReadOnly := client.random.IntN(4) == 0
	for range 2 + client.random.IntN(4) {
		rowID := client.drawRowID(0, transactionRowsPerWindow)
		if len(transaction.Accesses) > 0 && client.random.IntN(5) == 0 {
			rowID = transaction.Accesses[0].RowID
		}
		version, err := readVersion(ctx, session, rowID)
		if err != nil {
			return err
		}
		transaction.Accesses = append(transaction.Accesses, Access{RowID: rowID, Version: version})
		if isReadOnly || version == Absent || client.random.IntN(3) == 0 {
			continue
		}
		version = client.recorder.allocateVersion()
		transaction.Accesses = append(transaction.Accesses, Access{RowID: rowID, Version: version, IsWrite: true})
		if _, err := updateRow(ctx, session, rowID, version); err != nil {
			return err
		}
	}
	// Some transactions stay open across schema transitions.
	if client.random.IntN(25) == 0 {
		return sleep(ctx, time.Duration(client.random.Int64N(int64(500*time.Millisecond))))
	}
	return nil
}
