package sqlexec

import (
	"context"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/txn"
	"rangefill/internal/gateway/accounts"
	"rangefill/internal/gateway/sqltable"
	"rangefill/internal/sqlengine/sqlerror"
)

func TestAutocommitWriteThatIsKilledAtConflictReturnsInterruption(t *testing.T) {
	session := newHarness(t).executor.NewSession(1000, sql.Client{User: "root", Address: accounts.AnyHost}, sql.Services{})
	defer session.Close()
	parent, kill := context.WithCancel(t.Context())
	defer kill()
	ctx := sql.NewContext(parent, sql.WithSession(session))
	err := session.runInTransaction(ctx, sqltable.StatementKind{IsWrite: true}, nil, func() (types.OkResult, error) {
		kill()
		return types.OkResult{}, &txn.ConflictError{Reason: "another transaction has changed the row"}
	})
	err = convertError(ctx, err)
	require.True(t, hasErrorCode(err, sqlerror.Interrupted), "%v", err)
}
