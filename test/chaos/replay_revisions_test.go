package chaos

// Others may commit between the statements of a transaction that does not commit. MySQL's locks would block them, so each
// such statement is replayed alone, on the rows of a revision that it may have seen and the transaction's earlier writes.

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"
)

const (
	// duplicateColumnChange lets MySQL hold what a transaction can see: one code in both a stored row and a written one.
	duplicateColumnChange = "ALTER TABLE tickets ADD is_duplicate BOOL NOT NULL DEFAULT FALSE INVISIBLE, DROP KEY by_code, ADD UNIQUE KEY by_code (tenant, code, is_duplicate)"
	ticketRowsQuery       = `SELECT LOWER(id), COALESCE(HEX(WEIGHT_STRING(code)), ''), CONCAT_WS(',', QUOTE(tenant), QUOTE(id), QUOTE(code), CONCAT('0x', HEX(token)),
		QUOTE(score), QUOTE(price), QUOTE(due_time), QUOTE(CAST(attributes AS CHAR)), QUOTE(title), QUOTE(body)) FROM tickets WHERE tenant = ?`
	ticketRowsInsert = "INSERT INTO tickets (tenant, id, code, token, score, price, due_time, attributes, title, body, is_duplicate) VALUES "
)

// ticketRow has a row's values as SQL literals. The zero value is an absent row.
type ticketRow struct{ codeWeights, literals string }

// ticketRows is keyed by the lower-case id.
type ticketRows map[string]ticketRow

// tenantReference is one tenant on MySQL.
type tenantReference struct {
	cluster        *testCluster
	connection     *replayConnection
	tenantNumber   int
	rowsByRevision []ticketRows
}

// transactionState is one explanation of a transaction's responses so far. Its maps are immutable.
type transactionState struct {
	writes, savepointWrites ticketRows
	minRevision             int
}

func (reference *tenantReference) getResponse(statement replayStatement) string {
	response, err := reference.connection.getResponse(reference.cluster.ctx, statement)
	require.NoError(reference.cluster.t, err, "%.200s", statement.text)
	return response
}

func (reference *tenantReference) readRows() ticketRows {
	result, err := reference.connection.Query(reference.cluster.ctx, ticketRowsQuery, fmt.Sprint("tenant-", reference.tenantNumber))
	require.NoError(reference.cluster.t, err)
	rows := ticketRows{}
	for _, values := range result {
		rows[values[0]] = ticketRow{codeWeights: values[1], literals: values[2]}
	}
	return rows
}

// loadRows replaces the tenant's rows by those of revision with writes applied, and returns them.
func (reference *tenantReference) loadRows(revision int, writes ticketRows) ticketRows {
	rows, isWrittenCode := maps.Clone(reference.rowsByRevision[revision]), map[string]bool{}
	for id, row := range writes {
		rows[id], isWrittenCode[row.codeWeights] = row, row.codeWeights != ""
	}
	var tuples []string
	for id, row := range rows {
		if row.literals != "" {
			tuples = append(tuples, fmt.Sprintf("(%s, %t)", row.literals, isWrittenCode[row.codeWeights] && writes[id] != row))
		}
	}
	reference.getResponse(makeStatement("DELETE FROM tickets WHERE tenant = ?", fmt.Sprint("tenant-", reference.tenantNumber)))
	reference.getResponse(makeStatement(ticketRowsInsert + strings.Join(tuples, ", ")))
	return rows
}

// runAtRevision returns MySQL's response to statement, and previousWrites together with the statement's changes.
func (reference *tenantReference) runAtRevision(statement replayStatement, revision int, previousWrites ticketRows) (response string, writes ticketRows) {
	before := reference.loadRows(revision, previousWrites)
	response, writes = reference.getResponse(statement), maps.Clone(previousWrites)
	after := reference.readRows()
	for _, rows := range []ticketRows{before, after} {
		for id := range rows {
			if before[id] != after[id] {
				writes[id] = after[id]
			}
		}
	}
	return response, writes
}

// getMinRevision returns the oldest revision that the write or locking read statements[index] may see. One that repeats the condition of another,
// or names the row that it has locked, may see the same rows again. Each such condition ends with its id, code or score.
func getMinRevision(statements []replayStatement, index, previousRevision int) int {
	foldKey := func(argument any) string { return strings.ReplaceAll(strings.ToLower(fmt.Sprint(argument)), "é", "e") }
	for _, earlier := range statements[:index] {
		if !earlier.isPlainRead() && strings.Contains(earlier.text, " WHERE ") && slices.ContainsFunc(statements[index].arguments, func(argument any) bool {
			return argument != nil && foldKey(argument) == foldKey(earlier.arguments[len(earlier.arguments)-1])
		}) {
			return earlier.minRevision
		}
	}
	return max(statements[index].minRevision, previousRevision)
}

// listNextStates returns the states in which request.statements[index] has its recorded response, and MySQL's other responses by revision.
func (reference *tenantReference) listNextStates(request replayRequest, index int, state transactionState) (next []transactionState, mismatches map[int]string) {
	statement := request.statements[index]
	minRevision, maxRevision := max(statement.minRevision, state.minRevision), min(statement.maxRevision, len(reference.rowsByRevision)-1)
	switch {
	case strings.HasPrefix(statement.text, "SAVEPOINT"):
		return []transactionState{{state.writes, state.writes, state.minRevision}}, nil
	case strings.HasPrefix(statement.text, "ROLLBACK TO"):
		return []transactionState{{state.savepointWrites, state.savepointWrites, state.minRevision}}, nil
	case !statement.isPlainRead():
		minRevision = getMinRevision(request.statements, index, state.minRevision)
	case tenantIsolationLevels[reference.tenantNumber] == repeatableRead:
		minRevision, maxRevision = request.revision, request.revision
	}
	mismatches = map[int]string{}
	for revision := minRevision; revision <= maxRevision; revision++ {
		if response, writes := reference.runAtRevision(statement, revision, state.writes); response == statement.response {
			next = append(next, transactionState{writes, state.savepointWrites, max(revision, state.minRevision)})
		} else {
			mismatches[revision] = response
		}
	}
	return next, mismatches
}

// replayAcrossRevisions requires that some choice of revisions gives every response of request.
func (reference *tenantReference) replayAcrossRevisions(request replayRequest) {
	reference.getResponse(makeStatement("BEGIN"))
	states := []transactionState{{writes: ticketRows{}, minRevision: request.revision}}
	for index, statement := range request.statements {
		previousStates, expectedByRevision := states, map[int]string{}
		states = nil
		for _, state := range previousStates {
			next, mismatches := reference.listNextStates(request, index, state)
			maps.Copy(expectedByRevision, mismatches)
			for _, added := range next {
				if !slices.ContainsFunc(states, added.isCoveredBy) {
					states = append(states, added)
				}
			}
		}
		require.NotEmpty(reference.cluster.t, states, "tenant=%d revision=%d: response=%q, expected by revision: %#v:%s",
			reference.tenantNumber, request.revision, statement.response, expectedByRevision, formatTranscript(request.statements[:index+1]))
	}
	reference.getResponse(makeStatement("COMMIT"))
}

func (state transactionState) isCoveredBy(other transactionState) bool {
	return other.minRevision <= state.minRevision && maps.Equal(state.writes, other.writes) && maps.Equal(state.savepointWrites, other.savepointWrites)
}

func formatTranscript(statements []replayStatement) string {
	var transcript strings.Builder
	for _, statement := range statements {
		fmt.Fprintf(&transcript, "\nrevisions %d to %d: %s %.40q", statement.minRevision, statement.maxRevision, statement.text, statement.arguments)
	}
	return transcript.String()
}
