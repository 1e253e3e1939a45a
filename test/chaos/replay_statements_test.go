package chaos

import (
	"fmt"
	"math/rand/v2"
	"strings"
)

const (
	ticketsPerTenant = 100
	// ticketKeyCount exceeds ticketsPerTenant, so that a third of the statements name an absent row.
	ticketKeyCount = 150
	ticketValues   = "(?, ?, ?, ?, ?, ?, ?, ?, ?, ?)"
)

var ticketSchema = []string{
	"CREATE DATABASE support",
	`CREATE TABLE support.tickets (tenant VARCHAR(24), id CHAR(36), code VARCHAR(16), token BINARY(16) NOT NULL, score BIGINT, price DECIMAL(20,4),
		due_time DATETIME(6), attributes JSON, title VARCHAR(300), body MEDIUMTEXT, PRIMARY KEY (tenant, id), UNIQUE KEY by_code (tenant, code))`,
	"CREATE TABLE support.tenants (number INT PRIMARY KEY)",
	"CREATE TABLE support.commits (tenant INT, request_id BIGINT, PRIMARY KEY (tenant, request_id))",
}

// ticketIndexes are built in turn. Only the rows of two unused tenants share a token.
var ticketIndexes = []string{
	"UNIQUE INDEX %s ON support.tickets (tenant, token DESC)",
	"INDEX %s ON support.tickets (tenant, score DESC, price)",
	"UNIQUE INDEX %s ON support.tickets (id, tenant, title(12))",
	"INDEX %s ON support.tickets (tenant, due_time, (LENGTH(body)))",
}

var ticketColumns = []struct {
	name      string
	drawValue func(random *rand.Rand) any
}{
	{"score", func(random *rand.Rand) any { return random.IntN(100) - 20 }},
	{"price", func(random *rand.Rand) any {
		return fmt.Sprintf("%d.%04d", random.Int64N(1e12)>>random.IntN(40)-50, random.IntN(1e4))
	}},
	{"due_time", func(random *rand.Rand) any {
		return fmt.Sprintf("2027-%02d-11 08:00:00.%06d", 1+random.IntN(12), random.IntN(1e6))
	}},
	{"attributes", func(random *rand.Rand) any {
		return fmt.Sprintf(`{"count": %d, "tags": [%q]}`, random.IntN(9), drawText(random, 0, 5, 200))
	}},
	{"title", func(random *rand.Rand) any {
		return []string{"", "É", "ß"}[random.IntN(3)] + drawText(random, 0, 10, 63, 64, 250)
	}},
	{"body", func(random *rand.Rand) any { return drawText(random, 0, 40, 300, 300, 1200, 5000) }},
}

type replayStatement struct {
	text      string
	arguments []any
	response  string
	// minRevision and maxRevision bound the tenant's latest revision while a transaction ran the statement.
	minRevision, maxRevision int
}

func (statement replayStatement) isPlainRead() bool {
	return strings.HasPrefix(statement.text, "SELECT") && !strings.Contains(statement.text, " FOR ")
}

func makeStatement(text string, arguments ...any) replayStatement {
	return replayStatement{text: text, arguments: arguments}
}

// ticketGenerator draws deterministic statements that touch one tenant. It varies the spelling of keys
// within the collation's equality.
type ticketGenerator struct {
	*rand.Rand
	tenantNumber int
}

func (generator ticketGenerator) drawTenant() string {
	return fmt.Sprint([]string{"tenant-", "tenant-", "TENANT-", "Ténant-"}[generator.IntN(4)], generator.tenantNumber)
}

func (generator ticketGenerator) formatID(keyIndex int) string {
	bits := rand.NewPCG(uint64(generator.tenantNumber), uint64(keyIndex)).Uint64()
	id := fmt.Sprintf("%08x-%04x-4000-8000-%012x", bits>>32, bits&0xffff, bits>>16)
	if generator.IntN(8) == 0 {
		return strings.ToUpper(id)
	}
	return id
}

func (generator ticketGenerator) formatCode(keyIndex int) any {
	return []any{nil, fmt.Sprint("e", keyIndex), fmt.Sprint("e", keyIndex), fmt.Sprint("É", keyIndex)}[generator.IntN(4)]
}

func (generator ticketGenerator) drawValue(columnIndex int) any {
	if generator.IntN(8) == 0 {
		return nil
	}
	return ticketColumns[columnIndex].drawValue(generator.Rand)
}

func (generator ticketGenerator) drawRow(idIndex, codeIndex int) []any {
	token := make([]byte, 16)
	for index := range token {
		token[index] = byte(generator.Uint32())
	}
	row := []any{generator.drawTenant(), generator.formatID(idIndex), generator.formatCode(codeIndex), token}
	for columnIndex := range ticketColumns {
		row = append(row, generator.drawValue(columnIndex))
	}
	return row
}

func (generator ticketGenerator) drawInitialRows() replayStatement {
	statement := makeStatement("INSERT INTO tickets VALUES " + ticketValues + strings.Repeat(", "+ticketValues, ticketsPerTenant-1))
	for keyIndex := range ticketsPerTenant {
		statement.arguments = append(statement.arguments, generator.drawRow(keyIndex, keyIndex)...)
	}
	return statement
}

// drawKeyIndex prefers three keys.
func (generator ticketGenerator) drawKeyIndex() int {
	return generator.IntN([]int{3, ticketKeyCount, ticketKeyCount}[generator.IntN(3)])
}

func (generator ticketGenerator) drawWrite() replayStatement {
	row, otherRow := generator.drawRow(generator.drawKeyIndex(), generator.drawKeyIndex()), generator.drawRow(generator.drawKeyIndex(), generator.drawKeyIndex())
	tenant, id, code, columnIndex := row[0], row[1], row[2], generator.IntN(len(ticketColumns))
	column, value, bothRows := ticketColumns[columnIndex].name, generator.drawValue(columnIndex), append(row[:len(row):len(row)], otherRow...)
	const byID, twoRows = " WHERE tenant = ? AND id = ?", " INTO tickets VALUES " + ticketValues + ", " + ticketValues
	choices := []replayStatement{
		makeStatement("UPDATE tickets SET "+column+" = ?"+byID, value, tenant, id),
		makeStatement("UPDATE tickets SET "+column+" = ?, token = ?"+byID, value, row[3], tenant, id),
		makeStatement("UPDATE tickets SET "+column+" = ? WHERE tenant = ? AND code = ?", value, tenant, code),
		makeStatement("UPDATE tickets SET "+column+" = ? WHERE tenant = ? AND score > ? ORDER BY score, id LIMIT 4", value, tenant, generator.IntN(80)),
		makeStatement("UPDATE tickets SET body = CONCAT(LEFT(body, 3000), title), score = LENGTH(body) % 80"+byID, tenant, id),
		makeStatement("UPDATE tickets SET attributes = JSON_SET(attributes, '$.count', score), price = price + 0.5"+byID, tenant, id),
		makeStatement("UPDATE tickets SET code = ?"+byID, code, tenant, id),
		makeStatement("UPDATE tickets SET tenant = ?, id = ?"+byID, otherRow[0], otherRow[1], tenant, id),
		makeStatement("DELETE FROM tickets"+byID, tenant, id),
		makeStatement("DELETE FROM tickets WHERE tenant = ? AND score = ? AND price < 1000", tenant, generator.IntN(80)),
		makeStatement("INSERT"+twoRows, bothRows...),
		makeStatement("INSERT IGNORE"+twoRows, bothRows...),
		makeStatement("INSERT"+twoRows+" ON DUPLICATE KEY UPDATE "+column+" = VALUES("+column+")", bothRows...),
		makeStatement("INSERT INTO tickets VALUES "+ticketValues+" ON DUPLICATE KEY UPDATE score = COALESCE(score, 0) + 1", row...),
		makeStatement("REPLACE INTO tickets VALUES "+ticketValues, row...),
	}
	return choices[generator.IntN(len(choices))]
}

func (generator ticketGenerator) makeFullQuery() replayStatement {
	return makeStatement("SELECT * FROM tickets WHERE tenant = ? ORDER BY id", fmt.Sprint("tenant-", generator.tenantNumber))
}

func (generator ticketGenerator) drawQuery() replayStatement {
	tenant, id := generator.drawTenant(), generator.formatID(generator.drawKeyIndex())
	choices := []replayStatement{
		generator.makeFullQuery(),
		makeStatement("SELECT * FROM tickets WHERE tenant = ? AND id = ?", tenant, id),
		makeStatement("SELECT * FROM tickets WHERE tenant = ? AND id = ? FOR UPDATE", tenant, id),
		makeStatement("SELECT * FROM tickets WHERE tenant = ? AND code = ? FOR SHARE", tenant, generator.formatCode(generator.drawKeyIndex())),
		makeStatement("SELECT id, "+ticketColumns[generator.IntN(len(ticketColumns))].name+" FROM tickets WHERE tenant = ? AND id < ? ORDER BY id DESC LIMIT 9", tenant, id),
		makeStatement("SELECT tenant, id, score, price FROM tickets WHERE tenant = ? AND score < ? ORDER BY score DESC, price, id LIMIT 9", tenant, generator.IntN(80)),
		makeStatement("SELECT id, HEX(token) FROM tickets WHERE tenant = ? ORDER BY token DESC LIMIT 9", tenant),
		makeStatement("SELECT COUNT(*), SUM(price), MAX(due_time), SUM(LENGTH(body)) FROM tickets WHERE tenant = ? AND due_time >= '2027-11-01'", tenant),
		makeStatement("SELECT a.id, b.id, b.title FROM tickets a JOIN tickets b ON b.tenant = a.tenant AND b.score = a.score WHERE a.tenant = ? AND a.id = ? ORDER BY b.id", tenant, id),
	}
	return choices[generator.IntN(len(choices))]
}

func (generator ticketGenerator) drawCursorQuery() replayStatement {
	return makeStatement("SELECT CONCAT_WS('|', id, code, score, LEFT(body, 9)) FROM tickets WHERE tenant = '" + generator.drawTenant() + "' ORDER BY id")
}
