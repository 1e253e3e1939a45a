package mysqlevent

import (
	"slices"

	"rangefill/internal/cluster/ddltext"
	"rangefill/internal/rpc/pb"
)

// The codes of the status variables of a query event.
const (
	statusFlags                   = 0
	statusSQLMode                 = 1
	statusCharacterSets           = 4
	statusTimeZone                = 5
	statusUpdatedDatabases        = 12
	statusExplicitTimestamps      = 16
	statusDefaultUTF8MB4Collation = 18
	statusRequiresPrimaryKey      = 19
)

const (
	optionNoForeignKeyChecks = 1 << 26
	// statementSQLMode is NO_AUTO_VALUE_ON_ZERO, STRICT_TRANS_TABLES and NO_ENGINE_SUBSTITUTION. Under it, MySQL accepts
	// every stored default, renumbers no row, and fails instead of changing a value that does not fit.
	statementSQLMode = 1<<19 | 1<<21 | 1<<30
	// anyDatabases makes a replica run a statement alone.
	anyDatabases     = 254
	utf8mb4Collation = 255
)

// beginStatusVariables set the time zone, in which all stored expressions and defaults are evaluated and printed.
var beginStatusVariables = appendPackedText([]byte{statusTimeZone}, "+00:00")

// Statement is a schema change in MySQL's syntax.
type Statement = ddltext.Statement

// ListStatements returns the statements that repeat a change on a replica. Each needs a GTID of its own.
func ListStatements(change *pb.SchemaChange) ([]Statement, error) {
	return ddltext.ListStatements(change)
}

// AppendStatement appends the events of a statement.
func AppendStatement(destination []byte, header Header, statement Statement) []byte {
	variables := appendLittleEndian([]byte{statusFlags}, optionNoForeignKeyChecks, 4)
	variables = appendLittleEndian(append(variables, statusSQLMode), statementSQLMode, 8)
	variables = append(variables, statusCharacterSets)
	for _, collation := range []uint64{utf8mb4Collation, uint64(statement.Collation), utf8mb4Collation} {
		variables = appendLittleEndian(variables, collation, 2)
	}
	variables = slices.Concat(variables, beginStatusVariables, []byte{
		statusUpdatedDatabases, anyDatabases, statusExplicitTimestamps, 1, statusDefaultUTF8MB4Collation, utf8mb4Collation, 0, statusRequiresPrimaryKey, 0,
	})
	writer, flags := newEventWriter(destination, header), uint16(0)
	if statement.IsAboutDatabase {
		flags = flagSuppressUse
	}
	writer.addGTID(header, true)
	writer.addQuery(flags, variables, statement.Database, statement.Text)
	writer.setTransactionLength(len(destination))
	return writer.buffer
}

func (writer *eventWriter) addQuery(flags uint16, statusVariables []byte, database, text string) {
	writer.startEvent(typeQuery, flags)
	// The thread id and the duration.
	writer.addInteger(0, 8)
	writer.addBytes(byte(len(database)))
	// The error code.
	writer.addInteger(0, 2)
	writer.addInteger(uint64(len(statusVariables)), 2)
	writer.addBytes(statusVariables...)
	writer.addText(database)
	writer.addBytes(0)
	writer.addText(text)
	writer.finishEvent()
}
