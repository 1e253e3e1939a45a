package chaos

// Others may commit between the statements of a transaction that does not commit. MySQL's locks would block them, so each
// such statement is replayed alone, on the rows of a revision that it may have seen and the transaction's earlier writes.

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/operator/localcluster/mysqltest"
	"rangefill/test/history"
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
	lastSearch              searchRecord
}

// searchRecord is a condition, other than a primary key, by which a transaction has changed or locked rows.
type searchRecord struct {
	condition string
	revision  int
}

// rowSearch is the WHERE clause of a write or a locking read. An insert has the zero value.
type rowSearch struct {
	// idQuery returns the ids of the matching rows.
	idQuery replayStatement
	// condition is empty for a lookup by primary key.
	condition string
	hasLimit  bool
}

func parseRowSearch(statement replayStatement) rowSearch {
	head, clauses, hasCondition := strings.Cut(statement.text, " WHERE ")
	if !hasCondition || statement.isPlainRead() {
		return rowSearch{}
	}
	clauses, _, _ = strings.Cut(clauses, " FOR ")
	arguments := statement.arguments[strings.Count(head, "?"):]
	search := rowSearch{idQuery: makeStatement("SELECT LOWER(id) FROM tickets WHERE "+clauses, arguments...), hasLimit: strings.Contains(clauses, " LIMIT ")}
	if clauses != "tenant = ? AND id = ?" {
		search.condition = fmt.Sprint(clauses, arguments)
	}
	return search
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

// listViews returns the revisions that were the latest while statement ran, and the older view of journal/latest-reads.md.
func (reference *tenantReference) listViews(statement replayStatement, snapshotRevision int, state transactionState) (views []int) {
	isRepeatableRead, search := tenantIsolationLevels[reference.tenantNumber] == repeatableRead, parseRowSearch(statement)
	if isRepeatableRead && statement.isPlainRead() {
		return []int{snapshotRevision}
	}
	if isRepeatableRead && search.condition != "" && search.condition == state.lastSearch.condition {
		views = append(views, state.lastSearch.revision)
	}
	for revision := max(statement.minRevision, state.minRevision); revision <= min(statement.maxRevision, len(reference.rowsByRevision)-1); revision++ {
		views = append(views, revision)
	}
	return views
}

// runInView returns MySQL's response to statement, and the states that may follow it.
func (reference *tenantReference) runInView(statement replayStatement, revision int, previous transactionState) (response string, _ []transactionState) {
	next, search := previous, parseRowSearch(statement)
	before := reference.loadRows(revision, previous.writes)
	next.writes, next.minRevision = maps.Clone(previous.writes), max(revision, previous.minRevision)
	if search.condition != "" && strings.TrimSpace(reference.getResponse(search.idQuery)) != "" {
		next.lastSearch = searchRecord{search.condition, revision}
	}
	response = reference.getResponse(statement)
	after := reference.readRows()
	for _, rows := range []ticketRows{before, after} {
		for id := range rows {
			if before[id] != after[id] {
				next.writes[id] = after[id]
			}
		}
	}
	if search.hasLimit {
		// Whether a search ends at its LIMIT, and so cannot be repeated, depends on the indexes.
		incomplete := next
		incomplete.lastSearch = previous.lastSearch
		return response, []transactionState{next, incomplete}
	}
	return response, []transactionState{next}
}

// listNextStates returns the states in which statement has its recorded response, and MySQL's other responses.
func (reference *tenantReference) listNextStates(statement replayStatement, snapshotRevision int, state transactionState) (next []transactionState, mismatches map[int]string) {
	switch {
	case strings.HasPrefix(statement.text, "SAVEPOINT"):
		state.savepointWrites = state.writes
		return []transactionState{state}, nil
	case strings.HasPrefix(statement.text, "ROLLBACK TO"):
		state.writes, state.lastSearch = state.savepointWrites, searchRecord{}
		return []transactionState{state}, nil
	}
	mismatches = map[int]string{}
	for _, view := range reference.listViews(statement, snapshotRevision, state) {
		if response, states := reference.runInView(statement, view, state); response == statement.response {
			next = append(next, states...)
		} else {
			mismatches[view] = response
		}
	}
	return next, mismatches
}

// replayAcrossRevisions returns an error unless some choice of views gives every response of request.
func (reference *tenantReference) replayAcrossRevisions(request replayRequest) error {
	reference.getResponse(makeStatement("BEGIN"))
	defer reference.getResponse(makeStatement("COMMIT"))
	states := []transactionState{{writes: ticketRows{}, minRevision: request.revision}}
	for index, statement := range request.statements {
		previousStates, expectedByView := states, map[int]string{}
		states = nil
		for _, state := range previousStates {
			next, mismatches := reference.listNextStates(statement, request.revision, state)
			maps.Copy(expectedByView, mismatches)
			for _, added := range next {
				if !slices.ContainsFunc(states, added.isCoveredBy) {
					states = append(states, added)
				}
			}
		}
		if len(states) == 0 {
			return fmt.Errorf("tenant=%d revision=%d: response=%q, expected one of %#v:%s",
				reference.tenantNumber, request.revision, statement.response, expectedByView, formatTranscript(request.statements[:index+1]))
		}
	}
	return nil
}

func (state transactionState) isCoveredBy(other transactionState) bool {
	return other.minRevision <= state.minRevision && state.lastSearch == other.lastSearch &&
		maps.Equal(state.writes, other.writes) && maps.Equal(state.savepointWrites, other.savepointWrites)
}

func formatTranscript(statements []replayStatement) string {
	var transcript strings.Builder
	for _, statement := range statements {
		fmt.Fprintf(&transcript, "\nrevisions %d to %d: %s %.40q", statement.minRevision, statement.maxRevision, statement.text, statement.arguments)
	}
	return transcript.String()
}

// TestReplayRejectsStaleReads gives the model locking reads of three revisions, in which each row's score is the revision.
func TestReplayRejectsStaleReads(t *testing.T) {
	requireFullRun(t)
	config := mysqltest.StartServer(t)
	config.InterpolateParams = true
	session, err := history.OpenConfiguredSession(t.Context(), config)
	require.NoError(t, err)
	defer session.Close()
	reference := &tenantReference{cluster: &testCluster{t: t, ctx: t.Context()}, connection: &replayConnection{Session: session}}
	for _, text := range slices.Concat(ticketSchema, []string{"USE support", duplicateColumnChange,
		"INSERT INTO tickets (tenant, id, code, token) VALUES ('tenant-0', 'a', 'e1', 'a'), ('tenant-0', 'b', 'e2', 'b')"}) {
		reference.getResponse(makeStatement(text))
	}
	for revision := range 3 {
		reference.getResponse(makeStatement("UPDATE tickets SET score = ?", revision))
		reference.rowsByRevision = append(reference.rowsByRevision, reference.readRows())
	}
	makeRead := func(column string, value any, minRevision, maxRevision int, score string) replayStatement {
		return replayStatement{"SELECT score FROM tickets WHERE tenant = ? AND " + column + " = ? FOR UPDATE", []any{"tenant-0", value}, score, minRevision, maxRevision}
	}
	staleUpdate := replayStatement{"UPDATE tickets SET score = ? WHERE tenant = ? AND code = ?", []any{0, "tenant-0", "e1"}, "affected_rows=0", 1, 1}
	for name, testCase := range map[string]struct {
		isStale    bool
		statements []replayStatement
	}{
		"latest revision":             {false, []replayStatement{makeRead("code", "e1", 0, 0, "0"), makeRead("code", "e2", 1, 1, "1")}},
		"repeated condition":          {false, []replayStatement{makeRead("code", "e1", 0, 1, "1"), makeRead("code", "e1", 2, 2, "1")}},
		"locked row":                  {true, []replayStatement{makeRead("id", "a", 0, 1, "1"), makeRead("id", "A", 2, 2, "1")}},
		"value of another column":     {true, []replayStatement{makeRead("score", 0, 0, 0, "0\n0"), staleUpdate}},
		"older than the first search": {true, []replayStatement{makeRead("code", "e1", 0, 1, "1"), makeRead("code", "e1", 2, 2, "0")}},
		"older than the lock":         {true, []replayStatement{makeRead("id", "a", 0, 1, "1"), makeRead("id", "a", 2, 2, "0")}},
		"intermediate revision":       {true, []replayStatement{makeRead("code", "e1", 0, 0, "0"), makeRead("code", "e1", 2, 2, "1")}},
		"condition without a match":   {true, []replayStatement{makeRead("score", 1, 0, 0, ""), makeRead("score", 1, 1, 1, "")}},
		"condition before the last":   {true, []replayStatement{makeRead("code", "e1", 0, 0, "0"), makeRead("code", "e2", 1, 1, "1"), makeRead("code", "e1", 1, 1, "0")}},
	} {
		if err := reference.replayAcrossRevisions(replayRequest{statements: testCase.statements}); (err != nil) != testCase.isStale {
			t.Errorf("%s: err=%v, expected is_stale=%t", name, err, testCase.isStale)
		}
	}
}
