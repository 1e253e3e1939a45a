package sqlexec

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlmemory"
	"rangefill/internal/sqlengine/sqlparse"
)

// namedStatement is a statement of PREPARE, with the default database and the collation of that time.
type namedStatement struct {
	*sqlparse.Statement
	database       string
	collation      sql.CollationID
	parameterCount int
	memoryBytes    int64
}

// namedStatementTextFactor estimates the memory of a statement per byte of a text that the parser does not charge.
const namedStatementTextFactor = 32

func (session *Session) deallocateNamed(name string) {
	session.process.sessionMemory.ReleaseBytes(session.namedStatements[strings.ToLower(name)].memoryBytes)
	delete(session.namedStatements, strings.ToLower(name))
}

// EnterCollation gives the literals of a prepared query or write the collation of its preparation.
func (session *Session) EnterCollation(statement *sqlparse.Statement, collation sql.CollationID) (restore func()) {
	if statement.Digest == 0 || collation == session.settings.collation {
		return func() {}
	}
	session.settings.collation = collation
	return func() { session.settings.collation = session.engineSession.GetCollation() }
}

// ResolveNamed returns the statement that an EXECUTE runs, and any other statement unchanged.
func (session *Session) ResolveNamed(statement *sqlparse.Statement) *sqlparse.Statement {
	if execute, isExecute := statement.Tree.(*ast.Execute); isExecute {
		if named, exists := session.namedStatements[strings.ToLower(execute.Name)]; exists {
			return named.Statement
		}
	}
	return statement
}

func (session *Session) prepareNamed(ctx *sql.Context, prepare *ast.Prepare) error {
	// As in MySQL, a failed PREPARE leaves no statement of that name.
	if session.deallocateNamed(prepare.Name); len(session.namedStatements) >= MaxPreparedStatementCount {
		return ErrTooManyPreparedStatements
	}
	text := prepare.Expr
	if name, isVariable := getUserVariableName(text); isVariable {
		_, value, err := session.GetUserVariable(ctx, name)
		if err != nil {
			return err
		}
		if encoded, isBinary := value.([]byte); isBinary {
			value = string(encoded)
		}
		text = fmt.Sprint(value)
	}
	statement, remainder, err := sqlparse.Parse(sqlmemory.WithAccount(ctx, session.GetMemoryAccount()), text, session.GetParserOptions())
	if errors.Is(err, sqlparse.ErrEmpty) || !sqlparse.IsBlank(remainder) {
		return sqlerror.Syntax.New("PREPARE needs exactly one statement")
	} else if err != nil {
		session.RecordRejectedPrepare(text, err)
		return err
	}
	if _, isExecute := statement.Tree.(*ast.Execute); isExecute {
		return sqlerror.NewNotSupported("preparing EXECUTE")
	}
	parameterCount, err := statement.CountParameters()
	if err != nil {
		return err
	}
	memoryBytes := 2*int64(len(text)) + cmp.Or(session.GetMemoryAccount().GetUsedBytes(), namedStatementTextFactor*int64(len(text)))
	session.GetMemoryAccount().ReleaseAll()
	if err := session.process.sessionMemory.AddBytes(memoryBytes); err != nil {
		return err
	}
	session.namedStatements[strings.ToLower(prepare.Name)] = namedStatement{statement, session.GetCurrentDatabase(), session.GetCollation(), parameterCount, memoryBytes}
	return nil
}

func (session *Session) executeNamed(ctx *sql.Context, execute *ast.Execute, writer ResultWriter) error {
	statement, ok := session.namedStatements[strings.ToLower(execute.Name)]
	if !ok {
		return sql.ErrUnknownPreparedStatement.New(execute.Name)
	}
	if len(execute.VarList) != statement.parameterCount {
		return sqlerror.WrongArguments.New("Incorrect arguments to EXECUTE: got %d parameters, expected %d", len(execute.VarList), statement.parameterCount)
	}
	defer session.EnterDatabase(statement.database)()
	defer session.EnterCollation(statement.Statement, statement.collation)()
	bindings := Bindings{}
	for position, variable := range execute.VarList {
		name, isUserVariable := getUserVariableName(variable)
		if !isUserVariable {
			return sqlerror.Syntax.New("EXECUTE ... USING %s: expected a user variable", variable)
		}
		valueType, value, err := session.GetUserVariable(ctx, name)
		if err != nil {
			return err
		}
		if valueType == nil {
			valueType = types.Null
		} else if types.IsTextOnly(valueType) {
			text, _ := value.(string)
			valueType = types.CreateLongText(scalar.SelectParameterCollation(statement.collation, scalar.GetTextCollation(valueType), text))
		}
		bindings[fmt.Sprint("v", position+1)] = expression.NewLiteral(value, valueType)
	}
	return session.dispatchStatement(ctx, statement.Statement, bindings, writer)
}
