package workload

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"rangefill/internal/operator/sqlclient"
)

type operationKind int

const (
	readOrder operationKind = iota
	insertOrder
	updateCustomer
	updateStatus
	deleteOrder
	// operationKindCount counts the kinds above, which are one statement each. The production traffic adds those below.
	operationKindCount
	readThroughIndex
	createOrder
	changeOrder
	purgeOrders
	updateHotRow
)

func (kind operationKind) isWrite() bool { return kind != readOrder && kind != readThroughIndex }

// The mix of writes in percent; the rest are deletes.
const (
	insertPercent         = 50
	updateCustomerPercent = 20
	updateStatusPercent   = 25
)

// Mix changes the standard traffic, which its zero value selects.
type Mix struct {
	// UniformShare is the share of the reads and updates whose row is uniformly distributed, not Zipf-distributed.
	UniformShare float64
	// HasOnlyUpdates makes every write raise a status.
	HasOnlyUpdates bool
	// HasOnlyInserts makes every write insert a row.
	HasOnlyInserts bool
}

const (
	// trackedRankCount is the number of hottest rows whose acknowledged updates are counted.
	trackedRankCount = 1 << 16
	datetimeLayout   = "2006-01-02 15:04:05.000000"
)

// ErrWrongResult means that a read contradicted the loaded rows or an acknowledged write.
var ErrWrongResult = errors.New("wrong result")

type operation struct {
	kind        operationKind
	class       Class
	scheduledAt time.Time
	rowNumber   uint64
	// rank is the popularity of the row, from 1, for reads and updates.
	rank   uint64
	random uint64
}

// planner chooses operations. It is used by one goroutine.
type planner struct {
	*generator
	random *rand.Rand
	rows   zipfDistribution
	mix    Mix
	// insertSalt separates the ids of processes that insert in the same microsecond.
	insertSalt           uint64
	lastInsertOffset     uint64
	recentInsertedNumber [1024]uint64
}

func newPlanner(generator *generator, seed uint64, shard Shard, mix Mix) *planner {
	planner := &planner{generator: generator, mix: mix, random: rand.New(rand.NewPCG(seed, uint64(shard.Index))), rows: makeZipfDistribution(generator.RowCount)}
	planner.insertSalt = uint64(shard.Index)
	if shard.getCount() == 1 {
		planner.insertSalt = rand.Uint64N(maxShardCount)
	}
	return planner
}

func (planner *planner) chooseOperation(isWrite bool, scheduledAt time.Time) operation {
	result := operation{scheduledAt: scheduledAt, random: planner.random.Uint64()}
	recentNumber := &planner.recentInsertedNumber[planner.random.IntN(len(planner.recentInsertedNumber))]
	switch percentile := planner.random.IntN(100); {
	case !isWrite:
		result.kind = readOrder
	case planner.mix.HasOnlyUpdates:
		result.kind = updateStatus
	case percentile < insertPercent || planner.mix.HasOnlyInserts:
		result.kind, result.rowNumber = insertOrder, planner.allocateRowNumber(scheduledAt)
		*recentNumber = result.rowNumber
		return result
	case percentile < insertPercent+updateCustomerPercent:
		result.kind = updateCustomer
	case percentile < insertPercent+updateCustomerPercent+updateStatusPercent:
		result.kind = updateStatus
	default:
		result.kind = deleteOrder
		if *recentNumber != 0 && planner.random.IntN(2) == 0 {
			result.rowNumber, *recentNumber = *recentNumber, 0
		} else {
			result.rowNumber = (planner.random.Uint64N(planner.RowCount/deletableModulus+1) + 1) * deletableModulus
		}
		return result
	}
	result.rank = planner.drawRank()
	if result.rowNumber = planner.getRankedRow(result.rank); result.rowNumber%deletableModulus == 0 {
		result.rowNumber--
	}
	return result
}

// allocateRowNumber returns numbers that ascend with time, like a sequence, and need no coordination between runs.
func (planner *planner) allocateRowNumber(scheduledAt time.Time) uint64 {
	planner.lastInsertOffset = max(planner.lastInsertOffset+1, uint64(scheduledAt.Sub(firstCreatedAt).Abs().Microseconds()))
	return maxRowCount + planner.lastInsertOffset*maxShardCount + planner.insertSalt
}

func (planner *planner) drawRank() uint64 {
	rank := planner.rows.drawRank(planner.random.Uint64())
	if planner.mix.UniformShare > 0 && planner.random.Float64() < planner.mix.UniformShare {
		return planner.random.Uint64N(planner.RowCount) + 1
	}
	return rank
}

func (generator *generator) getRankedRow(rank uint64) (rowNumber uint64) {
	return generator.getRandom(rank, 7)%generator.RowCount + 1
}

// target is the table as all sessions see it.
type target struct {
	*generator
	database *sql.DB
	// isChecked is false if the rows do not come from the generator.
	isChecked  bool
	statements [operationKindCount]string
	// purgedRowCount is the limit of one purge.
	purgedRowCount          int
	acknowledgedHotRowCount atomic.Int64
	// lostConnectionCount tells the other sessions that their gateway may have died too.
	lostConnectionCount atomic.Uint64
	// acknowledgedIncrementCounts counts, by rank, the increments of status that this process has committed.
	acknowledgedIncrementCounts [trackedRankCount]atomic.Int64
}

func newTarget(database *sql.DB, dataset Dataset, isChecked bool) *target {
	var names []string
	for _, column := range dataset.getColumns() {
		names = append(names, column.name)
	}
	readNames := names[1:standardColumnCount]
	if dataset.hasFreightColumns() {
		readNames = names[1:]
	}
	return &target{
		generator: newGenerator(dataset), database: database, isChecked: isChecked,
		// Every statement goes by primary key, so it does the same work with and without the index.
		statements: [operationKindCount]string{
			readOrder:      "SELECT " + strings.Join(readNames, ", ") + " FROM " + QualifiedTableName + " WHERE id = ?",
			insertOrder:    fmt.Sprintf("INSERT INTO %s (%s) VALUES %s", QualifiedTableName, strings.Join(names, ", "), formatPlaceholders(len(names))),
			updateCustomer: "UPDATE " + QualifiedTableName + " SET customer_id = ? WHERE id = ?",
			updateStatus:   "UPDATE " + QualifiedTableName + " SET status = status + 1 WHERE id = ?",
			deleteOrder:    "DELETE FROM " + QualifiedTableName + " WHERE id = ?",
		},
	}
}

func (target *target) numberParameters() {
	for kind, statement := range target.statements {
		for number := 1; strings.Contains(statement, "?"); number++ {
			statement = strings.Replace(statement, "?", fmt.Sprintf("$%d", number), 1)
		}
		target.statements[kind] = statement
	}
}

func (target *target) makeInsertedValues(operation operation) []any {
	return target.appendRowValues(nil, operation.rowNumber, order{
		customerNumber: target.drawCustomerNumber(operation.random), createdAtMicroseconds: operation.scheduledAt.UnixMicro(), amountCents: int64(100 + operation.random%1_000_000),
	})
}

func (target *target) makeArguments(operation operation) []any {
	id := target.makeIDArgument(operation.rowNumber)
	switch operation.kind {
	case insertOrder:
		return target.makeInsertedValues(operation)
	case updateCustomer:
		return []any{target.makeCustomerArgument(target.drawCustomerNumber(operation.random)), id}
	default:
		return []any{id}
	}
}

// session is one connection with its prepared statements. It reconnects after a failure.
type session struct {
	*target
	stream     *stream
	connection *sql.Conn
	// prepared maps the stream's statements to their handles on connection.
	prepared map[string]*sql.Stmt
	// checkedAt is the value of lostConnectionCount at which connection was known to work.
	checkedAt uint64
}

func (session *session) openConnection(ctx context.Context) (err error) {
	if lostCount := session.lostConnectionCount.Load(); session.checkedAt != lostCount {
		session.checkedAt = lostCount
		if session.connection != nil && session.connection.PingContext(ctx) != nil {
			session.closeConnection()
		}
	}
	if session.connection != nil {
		return nil
	}
	if session.connection, err = session.database.Conn(ctx); err != nil {
		return err
	}
	for _, statement := range session.stream.statements {
		if session.prepared[statement], err = session.connection.PrepareContext(ctx, statement); err != nil {
			session.closeConnection()
			return fmt.Errorf("prepare %q: %w", statement, err)
		}
	}
	return nil
}

func (session *session) closeConnection() {
	if session.connection != nil {
		// ErrBadConn makes the pool close the connection, and its statements with it.
		_ = session.connection.Raw(func(any) error { return driver.ErrBadConn })
		session.connection = nil
	}
}

// executeOperation runs an operation. After a lost connection it repeats a read, or a write that was not sent.
func (session *session) executeOperation(ctx context.Context, operation operation) (err error) {
	for range 2 {
		if err := session.openConnection(ctx); err != nil {
			return err
		}
		err = session.sendOperation(ctx, operation)
		if err == nil || errors.Is(err, ErrWrongResult) || sqlclient.GetErrorNumber(err) != 0 {
			return err
		}
		session.closeConnection()
		session.lostConnectionCount.Add(1)
		if operation.kind.isWrite() && !errors.Is(err, driver.ErrBadConn) {
			break
		}
	}
	return err
}

func (session *session) sendOperation(ctx context.Context, operation operation) (err error) {
	switch operation.kind {
	case readOrder:
		return session.executeRead(operation)
	case readThroughIndex:
		return session.readThroughIndex(operation)
	case createOrder:
		return session.runTransaction(ctx, func() error { return session.createOrder(operation) })
	case changeOrder:
		err = session.runTransaction(ctx, func() error { return session.changeOrder(operation) })
	case purgeOrders:
		_, err = session.prepared[purgeStatement].Exec(session.purgedRowCount)
	case updateHotRow:
		if err = session.changeOneRow(hotRowStatement); err == nil {
			session.acknowledgedHotRowCount.Add(1)
		}
	default:
		_, err = session.prepared[session.statements[operation.kind]].Exec(session.makeArguments(operation)...)
	}
	if err == nil && (operation.kind == updateStatus || operation.kind == changeOrder) && operation.rank < trackedRankCount {
		session.acknowledgedIncrementCounts[operation.rank].Add(1)
	}
	return err
}

func (session *session) executeRead(operation operation) error {
	expected := session.makeOrder(operation.rowNumber)
	if operation.rank < trackedRankCount {
		expected.status += session.acknowledgedIncrementCounts[operation.rank].Load()
	}
	id := session.makeIDArgument(operation.rowNumber)
	var customer any
	var createdAt time.Time
	var status, amountCents int64
	destinations := []any{&customer, &createdAt, &status, &amountCents}
	var extraValues []any
	if session.hasFreightColumns() {
		extraValues = make([]any, len(session.extraColumns))
	}
	for index := range extraValues {
		destinations = append(destinations, &extraValues[index])
	}
	err := session.prepared[session.statements[readOrder]].QueryRow(id).Scan(destinations...)
	isMissing := errors.Is(err, sql.ErrNoRows)
	switch {
	case err != nil && !isMissing:
		return err
	case !session.isChecked:
		return nil
	case isMissing:
		return fmt.Errorf("%w: the row with id=%v is missing", ErrWrongResult, id)
	case createdAt.UnixMicro() != expected.createdAtMicroseconds || amountCents != expected.amountCents || status < expected.status:
		return fmt.Errorf("%w: id=%v has created_at=%s amount_cents=%d status=%d, expected created_at=%s amount_cents=%d status>=%d",
			ErrWrongResult, id, createdAt.Format(datetimeLayout), amountCents, status,
			expected.getCreatedAt().Format(datetimeLayout), expected.amountCents, expected.status)
	case extraValues == nil:
		return nil
	}
	for index, expectedValue := range session.appendExtraValues(nil, operation.rowNumber, createdAt) {
		if name := session.extraColumns[index].name; name != mutableColumnName && makeComparable(extraValues[index]) != makeComparable(expectedValue) {
			return fmt.Errorf("%w: id=%v has %s=%.60v, expected %.60v", ErrWrongResult, id, name, makeComparable(extraValues[index]), makeComparable(expectedValue))
		}
	}
	return nil
}

func makeComparable(value any) any {
	switch value := value.(type) {
	case []byte:
		return string(value)
	case time.Time:
		return value.UnixMicro()
	}
	return value
}
