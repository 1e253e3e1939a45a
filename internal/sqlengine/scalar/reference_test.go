package scalar

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"

	"rangefill/internal/operator/localcluster/mysqltest"
)

// startReference starts MySQL with the table edge_values, whose one row has a column for each value.
func startReference(t *testing.T, edgeValues *[len(kindNames)][]testOperand) *sql.DB {
	config := mysqltest.StartServer(t)
	config.Collation = defaultCollation.Name()
	config.Params = map[string]string{"timestamp": fmt.Sprintf("%.2f", float64(statementTime.UnixMilli())/1000)}
	database := requireResult(sql.Open("mysql", config.FormatDSN()))
	t.Cleanup(func() { _ = database.Close() })
	var columns, values []string
	for _, input := range slices.Concat(edgeValues[:]...) {
		if input.form == asColumn {
			columns, values = append(columns, input.columnName+" "+input.columnType), append(values, input.literal)
		}
	}
	requireResult(database.Exec("CREATE DATABASE matrix"))
	requireResult(database.Exec("CREATE TABLE matrix.edge_values (" + strings.Join(columns, ", ") + ")"))
	requireResult(database.Exec("INSERT INTO matrix.edge_values VALUES (" + strings.Join(values, ", ") + ")"))
	return database
}

// referenceEvaluator evaluates the cells of one template with MySQL.
type referenceEvaluator struct {
	*template
	t          *testing.T
	connection *sql.Conn
}

func newReferenceEvaluator(t *testing.T, database *sql.DB, current *template) *referenceEvaluator {
	connection := requireResult(database.Conn(t.Context()))
	t.Cleanup(func() { _ = connection.Close() })
	if current.columnType != "" {
		requireResult(connection.ExecContext(t.Context(), "DROP TEMPORARY TABLE IF EXISTS matrix.assigned"))
		requireResult(connection.ExecContext(t.Context(), "CREATE TEMPORARY TABLE matrix.assigned (id SERIAL, target "+current.columnType+")"))
	}
	return &referenceEvaluator{current, t, connection}
}

var kindsByTypeName = map[string]kind{
	"ENUM": kindEnum, "SET": kindSet, "YEAR": kindYear, "BIT": kindBit, "DECIMAL": kindDecimal, "FLOAT": kindFloat, "DOUBLE": kindDouble,
	"DATE": kindDate, "DATETIME": kindDatetime, "TIMESTAMP": kindDatetime, "TIME": kindTime, "JSON": kindJSON,
}

func findKind(typeName string) kind {
	for suffix, group := range map[string]kind{"INT": kindSigned, "CHAR": kindText, "TEXT": kindText, "BINARY": kindBinary, "BLOB": kindBinary} {
		if strings.HasSuffix(typeName, suffix) {
			return group
		}
	}
	return kindsByTypeName[typeName]
}

// evaluateCell asks for warnings only if needsWarnings is set.
func (reference *referenceEvaluator) evaluateCell(cell []testOperand, needsWarnings bool) outcome {
	query := "SELECT " + reference.text + " FROM matrix.edge_values"
	var parameters []any
	for index, input := range cell {
		text := [...]string{selectValue(strings.HasSuffix(input.literal, "'"), input.literal, "("+input.literal+")"), input.columnName, "COALESCE(" + input.columnName + ")", "?"}[input.form]
		if query = strings.ReplaceAll(query, fmt.Sprint("@", index+1), text); input.form == asParameter {
			parameters = append(parameters, input.getParameterValue())
		}
	}
	result, err := reference.runQuery(query, parameters)
	if failure, isSQLError := errors.AsType[*mysql.MySQLError](err); isSQLError {
		return outcome{errorCode: int(failure.Number)}
	} else if err != nil {
		reference.t.Fatalf("%s: %v", query, err)
	}
	if needsWarnings && reference.columnType == "" {
		warnings := requireResult(reference.connection.QueryContext(context.Background(), "SHOW WARNINGS"))
		defer warnings.Close()
		for warnings.Next() {
			var level, code, message string
			err = errors.Join(err, warnings.Scan(&level, &code, &message))
			result.hasWarning = result.hasWarning || level == "Warning" && !strings.Contains(message, "deprecated") && code != "1235"
		}
		if err = errors.Join(err, warnings.Err()); err != nil {
			reference.t.Fatal(err)
		}
	}
	return result
}

func (reference *referenceEvaluator) runQuery(query string, parameters []any) (outcome, error) {
	if reference.columnType != "" {
		insert := selectValue(reference.isStrict, "INSERT", "INSERT IGNORE") + " INTO matrix.assigned (target) " + query
		if _, err := reference.connection.ExecContext(context.Background(), insert, parameters...); err != nil {
			return outcome{}, err
		}
		query, parameters = "SELECT target FROM matrix.assigned ORDER BY id DESC LIMIT 1", nil
	}
	rows, err := reference.connection.QueryContext(context.Background(), query, parameters...)
	if err != nil {
		return outcome{}, err
	}
	defer rows.Close()
	group := findKind(requireResult(rows.ColumnTypes())[0].DatabaseTypeName())
	var value sql.NullString
	for rows.Next() {
		err = rows.Scan(&value)
	}
	return reference.makeOutcome(selectValue(value.Valid, group, kindNull), value.String), errors.Join(err, rows.Err())
}
