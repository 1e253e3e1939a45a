package sqlexec

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAbortedTransactionExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var session Session
		session.settings.isAutocommit = true
		session.requireRollback()
		time.Sleep(rollbackTimeout - time.Millisecond)
		require.True(t, session.NeedsRollback())
		time.Sleep(time.Millisecond)
		require.False(t, session.NeedsRollback())
	})
}
