package sqlexec

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAbortedTransactionNeverAdmitsWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var session Session
		session.settings.isAutocommit = true
		session.requireRollback()
		time.Sleep(time.Hour)
		require.ErrorIs(t, session.aborted.rejectWrite(), errNeedsRollback)
		time.Sleep(rollbackTimeout - time.Millisecond)
		require.ErrorIs(t, session.aborted.rejectWrite(), errNeedsRollback)
		time.Sleep(time.Millisecond)
		require.True(t, session.NeedsRollback())
		require.ErrorIs(t, session.aborted.rejectWrite(), ErrOutcomeUnknown, "only this error closes the connection")
	})
}
