package sqlexec

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	kinds "gopkg.in/src-d/go-errors.v1"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/txn"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/gateway/sqltable"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlerror"
)

// ErrOutcomeUnknown means that a statement may or may not have taken effect. No SQL error can say
// that, so the connection must be closed.
var ErrOutcomeUnknown = txn.ErrOutcomeUnknown

var clusterErrorCodes = []struct {
	cause error
	code  sqlerror.Code
}{
	{catalog.ErrDatabaseExists, sqlerror.DatabaseExists},
	{catalog.ErrDatabaseNotFound, mysql.ERBadDb},
	{catalog.ErrTableExists, sqlerror.TableExists},
	{catalog.ErrTableNotFound, sqlerror.NoSuchTable},
	{catalog.ErrTableNotLocked, sqlerror.TableNotLocked},
	{catalog.ErrTableReadLocked, sqlerror.TableNotWritable},
	{catalog.ErrTableBusy, sqlerror.LockWaitTimeout},
	{txn.ErrTooLarge, sqlerror.TransactionTooLarge},
	{context.DeadlineExceeded, sqlerror.LockWaitTimeout},
}

// engineErrorCodes lists the engine's errors that it would report as 1105.
var engineErrorCodes = []struct {
	kind *kinds.Kind
	code sqlerror.Code
}{
	{sql.ErrNoDatabaseSelected, mysql.ERNoDb},
	{sql.ErrColumnNotFound, mysql.ERBadFieldError},
	{sql.ErrTableColumnNotFound, mysql.ERBadFieldError},
	{sql.ErrValueOutOfRange, 1264},
	{types.ErrConvertToDecimalLimit, 1264},
	{types.ErrLengthBeyondLimit, mysql.ERDataTooLong},
	{sql.ErrInsertIntoNonNullableDefaultNullColumn, 1364},
	{sql.ErrCheckConstraintViolated, 3819},
	{sql.ErrSystemVariableGlobalOnly, 1229},
	{sql.ErrSystemVariableReadOnly, mysql.ERIncorrectGlobalLocalVar},
	{sql.ErrInvalidSystemVariableValue, sqlerror.WrongVariableValue},
	{sql.ErrInvalidIdentifier, sqlerror.IdentifierTooLong},
	{sql.ErrDuplicateColumn, sqlerror.DuplicateColumn},
	{sql.ErrInvalidTimeZone, sqlerror.UnknownTimeZone},
	{sql.ErrUnknownSystemVariable, mysql.ERUnknownSystemVariable},
	{sql.ErrPrivilegeCheckFailed, 1142},
	{sql.ErrTableAccessDeniedForUser, 1142},
	{sql.ErrDatabaseAccessDeniedForUser, mysql.ERDBAccessDenied},
	{sql.ErrUnsupportedFeature, sqlerror.NotSupported},
	{sql.ErrUnsupportedSyntax, sqlerror.NotSupported},
}

var failureCodes = map[pb.FailureKind]sqlerror.Code{
	pb.FailureKind_FAILURE_KIND_CANCELLED:           sqlerror.Interrupted,
	pb.FailureKind_FAILURE_KIND_DUPLICATE_KEY:       sqlerror.DuplicateEntry,
	pb.FailureKind_FAILURE_KIND_INDEX_EXISTS:        sqlerror.DuplicateKeyName,
	pb.FailureKind_FAILURE_KIND_INDEX_NOT_FOUND:     sqlerror.KeyNotDropped,
	pb.FailureKind_FAILURE_KIND_TABLE_CHANGED:       sqlerror.Interrupted,
	pb.FailureKind_FAILURE_KIND_OUTDATED_DEFINITION: sqlerror.Interrupted,
	pb.FailureKind_FAILURE_KIND_INSUFFICIENT_SPACE:  mysql.ERRecordFileFull,
	pb.FailureKind_FAILURE_KIND_INVALID_ENTRY:       sqlerror.KeyTooLong,
	pb.FailureKind_FAILURE_KIND_TOO_MANY_INDEXES:    sqlerror.TooManyKeys,
	pb.FailureKind_FAILURE_KIND_INDEX_REQUIRED:      mysql.ERWrongAutoKey,
	pb.FailureKind_FAILURE_KIND_UNSUPPORTED_VALUE:   sqlerror.NotSupported,
}

// convertError returns the MySQL error for err, or err itself if the outcome is unknown.
func convertError(ctx context.Context, err error) error {
	if err == nil || errors.Is(err, ErrOutcomeUnknown) {
		return err
	}
	err = sql.UnwrapError(err)
	if sqlError, ok := errors.AsType[*mysql.SQLError](err); ok {
		return sqlError
	}
	if errors.Is(err, txn.ErrLockTimeout) {
		return sqlerror.LockWaitTimeout.New("Lock wait timeout exceeded; try restarting transaction")
	}
	if errors.Is(err, txn.ErrRowLocked) {
		return sqlerror.LockNowait.New("Statement aborted because lock(s) could not be acquired immediately and NOWAIT is set.")
	}
	if sqltable.IsRetryable(err) {
		return sqlerror.Conflict.New("%v; try restarting transaction", err)
	}
	if failure, ok := errors.AsType[*pb.JobFailure](err); ok && (failure.ErrorCode != 0 || failureCodes[failure.Kind] != 0) {
		return cmp.Or(sqlerror.Code(failure.ErrorCode), failureCodes[failure.Kind]).New("%s", failure.Message)
	}
	if tooLarge, ok := errors.AsType[*rowcodec.SizeError](err); ok {
		return tooLarge.GetCode().New("%v", err)
	}
	if cause, ok := errors.AsType[*mysql.SQLError](context.Cause(ctx)); ok {
		return cause
	}
	if ctx.Err() != nil {
		return sqlerror.Interrupted.New("Query execution was interrupted")
	}
	for _, known := range clusterErrorCodes {
		if errors.Is(err, known.cause) {
			return known.code.New("%v", err)
		}
	}
	if sql.ErrDatabaseNotFound.Is(err) {
		// Clients such as go-tpc match MySQL's wording, and then create the database.
		return sqlerror.Code(mysql.ERBadDb).New("Unknown database '%s'", strings.TrimPrefix(err.Error(), sql.ErrDatabaseNotFound.New("").Error()))
	}
	if sql.ErrAsOfNotSupported.Is(err) {
		// sqlparse.TableOptions reach the engine as an AS OF value.
		return sqlerror.NewNotSupported("FOR UPDATE, FOR SHARE, index hints and SHOW INDEX on a system table")
	}
	for _, known := range engineErrorCodes {
		if known.kind.Is(err) {
			return known.code.New("%v", err)
		}
	}
	return sql.CastSQLError(err)
}
