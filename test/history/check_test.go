package history

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func makeStatement(call, end time.Duration, kind StatementKind, version Version, outcome Outcome) Statement {
	return Statement{Interval: Interval{call, end}, Kind: kind, RowID: 1, Version: version, Outcome: outcome}
}

func makeTransaction(call, end time.Duration, outcome Outcome, accesses ...Access) Transaction {
	return Transaction{Interval: Interval{call, end}, Outcome: outcome, Accesses: accesses}
}

func makeRead(rowID int64, version Version) Access { return Access{RowID: rowID, Version: version} }

func makeWrite(rowID int64, version Version) Access {
	return Access{RowID: rowID, Version: version, IsWrite: true}
}

// In every case, rows 1 and 2 start at versions 10 and 20.
var historyCases = map[string]struct {
	history       History
	finalVersions [2]Version
	expectedError error
}{
	"concurrent read sees either version": {History{Statements: []Statement{
		makeStatement(1, 9, Update, 11, Succeeded), makeStatement(2, 3, Select, 10, Succeeded), makeStatement(4, 5, Select, 11, Succeeded),
	}}, [2]Version{11, 20}, nil},
	"unknown write commits late": {History{Statements: []Statement{
		makeStatement(1, 2, Update, 11, Unknown), makeStatement(3, 4, Update, 12, Succeeded), makeStatement(5, 6, Select, 12, Succeeded),
	}}, [2]Version{11, 20}, nil},
	"unknown delete never commits": {History{Statements: []Statement{
		makeStatement(1, 2, Delete, Absent, Unknown),
	}}, [2]Version{10, 20}, nil},
	"stale read": {History{Statements: []Statement{
		makeStatement(1, 2, Update, 11, Succeeded), makeStatement(3, 4, Select, 10, Succeeded),
	}}, [2]Version{11, 20}, ErrNotLinearizable},
	"write applied twice": {History{Statements: []Statement{
		makeStatement(1, 2, Update, 11, Unknown), makeStatement(3, 4, Select, 11, Succeeded), makeStatement(5, 6, Update, 12, Succeeded),
	}}, [2]Version{11, 20}, ErrNotLinearizable},
	"insert over an existing row": {History{Statements: []Statement{
		makeStatement(1, 2, Insert, 11, Succeeded),
	}}, [2]Version{11, 20}, ErrNotLinearizable},
	"lost update statement": {History{Statements: []Statement{
		makeStatement(1, 2, Update, 11, Succeeded), makeStatement(3, 4, Update, 12, Succeeded),
	}}, [2]Version{11, 20}, ErrLostWrite},
	"resurrected row": {History{Statements: []Statement{
		makeStatement(1, 2, Delete, Absent, Succeeded),
	}}, [2]Version{10, 20}, ErrLostWrite},
	"lost bulk-loaded row": {History{InitialDigest: "2 rows", FinalDigest: "1 row"}, [2]Version{10, 20}, ErrLostWrite},
	"statement commits despite an error": {History{Statements: []Statement{
		makeStatement(1, 2, Update, 11, Failed),
	}}, [2]Version{11, 20}, ErrFailedWriteIsVisible},
	"delete commits despite an error": {History{Statements: []Statement{
		makeStatement(1, 2, Select, 10, Succeeded), makeStatement(3, 4, Delete, Absent, Failed),
	}}, [2]Version{Absent, 20}, ErrNotLinearizable},
	"corrupt row": {History{}, [2]Version{Corrupt, 20}, ErrUnwrittenVersion},

	"write skew is allowed": {History{Transactions: []Transaction{
		makeTransaction(1, 4, Succeeded, makeRead(1, 10), makeRead(2, 20), makeWrite(1, 11)),
		makeTransaction(2, 5, Succeeded, makeRead(1, 10), makeRead(2, 20), makeWrite(2, 21)),
	}}, [2]Version{11, 21}, nil},
	"unknown transaction loses a conflict": {History{Transactions: []Transaction{
		makeTransaction(1, 2, Unknown, makeRead(1, 10), makeWrite(1, 11)),
		makeTransaction(3, 4, Succeeded, makeRead(1, 10), makeWrite(1, 12)),
	}}, [2]Version{12, 20}, nil},
	"lost update": {History{Transactions: []Transaction{
		makeTransaction(1, 4, Succeeded, makeRead(1, 10), makeWrite(1, 11)),
		makeTransaction(2, 5, Succeeded, makeRead(1, 10), makeWrite(1, 12)),
	}}, [2]Version{12, 20}, ErrSnapshotIsolation},
	"read skew": {History{Transactions: []Transaction{
		makeTransaction(1, 4, Succeeded, makeRead(1, 10), makeRead(2, 20), makeWrite(1, 11), makeWrite(2, 21)),
		makeTransaction(2, 5, Failed, makeRead(1, 10), makeRead(2, 21)),
	}}, [2]Version{11, 21}, ErrSnapshotIsolation},
	"long fork": {History{Transactions: []Transaction{
		makeTransaction(1, 9, Succeeded, makeRead(1, 10), makeWrite(1, 11)),
		makeTransaction(1, 9, Succeeded, makeRead(2, 20), makeWrite(2, 21)),
		makeTransaction(1, 9, Succeeded, makeRead(1, 11), makeRead(2, 20)),
		makeTransaction(1, 9, Succeeded, makeRead(1, 10), makeRead(2, 21)),
	}}, [2]Version{11, 21}, ErrSnapshotIsolation},
	"stale snapshot": {History{Transactions: []Transaction{
		makeTransaction(1, 2, Succeeded, makeRead(1, 10), makeWrite(1, 11)),
		makeTransaction(3, 4, Succeeded, makeRead(1, 10)),
	}}, [2]Version{11, 20}, ErrSnapshotIsolation},
	"non-repeatable read": {History{Transactions: []Transaction{
		makeTransaction(1, 4, Succeeded, makeRead(1, 10), makeWrite(1, 11)),
		makeTransaction(2, 5, Succeeded, makeRead(1, 10), makeRead(1, 11)),
	}}, [2]Version{11, 20}, ErrSnapshotIsolation},
	"unknown transaction commits in part": {History{Transactions: []Transaction{
		makeTransaction(1, 2, Unknown, makeRead(1, 10), makeRead(2, 20), makeWrite(1, 11), makeWrite(2, 21)),
	}}, [2]Version{11, 20}, ErrSnapshotIsolation},
	"intermediate version": {History{Transactions: []Transaction{
		makeTransaction(1, 4, Succeeded, makeRead(1, 10), makeWrite(1, 11), makeWrite(1, 12)),
		makeTransaction(2, 5, Succeeded, makeRead(1, 11)),
	}}, [2]Version{12, 20}, ErrUnwrittenVersion},
	"transaction commits despite an error": {History{Transactions: []Transaction{
		makeTransaction(1, 2, Failed, makeRead(1, 10), makeWrite(1, 11)),
	}}, [2]Version{11, 20}, ErrFailedWriteIsVisible},
	"lost transaction": {History{Transactions: []Transaction{
		makeTransaction(1, 2, Succeeded, makeRead(1, 10), makeWrite(1, 11)),
	}}, [2]Version{10, 20}, ErrLostWrite},

	"index misses a row": {History{Comparisons: []QueryComparison{
		{Results: map[string][]string{"": {"1", "2"}, "IGNORE": {"1", "2"}, "FORCE": {"1"}}},
	}}, [2]Version{10, 20}, ErrQueryMismatch},
	"probe times out":              {History{ProbeErrors: []ProbeError{{Number: TimeoutErrorNumber}}}, [2]Version{10, 20}, nil},
	"probe gets an internal error": {History{ProbeErrors: []ProbeError{{Number: ConflictErrorNumber}, {Number: 1105}}}, [2]Version{10, 20}, ErrProbeFailed},
	"index exposed while public": {History{IndexEvents: []IndexEvent{
		{Interval: Interval{1, 4}, Kind: IndexNotYetPublic}, {Interval: Interval{2, 3}, Kind: IndexExposed}, {Interval: Interval{5, 6}, Kind: IndexDropped},
	}}, [2]Version{10, 20}, nil},
	"index exposed before public": {History{IndexEvents: []IndexEvent{
		{Interval: Interval{1, 2}, Kind: IndexExposed}, {Interval: Interval{3, 4}, Kind: IndexNotYetPublic},
	}}, [2]Version{10, 20}, ErrIndexNotPublic},
	"index exposed after drop": {History{IndexEvents: []IndexEvent{
		{Interval: Interval{1, 2}, Kind: IndexDropped}, {Interval: Interval{3, 4}, Kind: IndexExposed},
	}}, [2]Version{10, 20}, ErrIndexNotPublic},
}

func TestCheckAcceptsLegalAndRejectsPlantedHistories(t *testing.T) {
	for name, testCase := range historyCases {
		t.Run(name, func(t *testing.T) {
			history := testCase.history
			history.InitialVersions = map[int64]Version{1: 10, 2: 20}
			history.FinalVersions = map[int64]Version{1: testCase.finalVersions[0], 2: testCase.finalVersions[1]}
			history.FinalRead = Interval{100, 101}
			path := filepath.Join(t.TempDir(), "history.json")
			require.NoError(t, history.WriteFile(path))
			loaded, err := ReadFile(path)
			require.NoError(t, err)
			require.ErrorIs(t, Check(loaded), testCase.expectedError)
		})
	}
}
