package sqlexec

import (
	"context"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/stretchr/testify/require"

	"rangefill/internal/gateway/accounts"
	"rangefill/internal/gateway/sqltable"
)

func TestUseThatIsKilledAtItsEndKeepsDatabase(t *testing.T) {
	session := newHarness(t).executor.NewSession(1000, sql.Client{User: "root", Address: accounts.AnyHost}, sql.Services{})
	defer session.Close()
	session.SetCurrentDatabase("previous")
	parent, kill := context.WithCancel(t.Context())
	defer kill()
	err := session.runInTransaction(sql.NewContext(parent, sql.WithSession(session)), sqltable.StatementKind{IsMetadataOnly: true}, nil, func() (types.OkResult, error) {
		session.SetCurrentDatabase("next")
		kill()
		return types.OkResult{}, nil
	})
	require.ErrorIs(t, err, context.Canceled)
	require.Equal(t, "previous", session.GetCurrentDatabase())
}
