package sqlexec

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// readHookContext calls beforeRead before each read of metadata.
type readHookContext struct {
	context.Context
	beforeRead func()
}

func (ctx readHookContext) Value(key any) any {
	if key == (readCounterKey{}) {
		ctx.beforeRead()
	}
	return ctx.Context.Value(key)
}

// The DDL runs before each of the listing's metadata reads in turn.
func TestTableListingSurvivesUnrelatedDDL(t *testing.T) {
	harness := newHarness(t)
	reader, writer := harness.NewSession(), harness.NewSession()
	require.Empty(t, harness.run(writer, "CREATE DATABASE d", "USE d", "CREATE TABLE dumped (id INT PRIMARY KEY)",
		"CREATE TABLE unrelated (id INT AUTO_INCREMENT PRIMARY KEY)"))
	for readIndex := int64(0); ; readIndex++ {
		expectedCount := fmt.Sprintf("[[%d]]", readIndex)
		require.Empty(t, harness.run(reader, "START TRANSACTION WITH CONSISTENT SNAPSHOT"))
		require.Empty(t, harness.run(writer, fmt.Sprintf("INSERT INTO dumped VALUES (%d)", readIndex)))
		var readCount atomic.Int64
		ddlDone := make(chan struct{})
		hooked := reader.WithContext(readHookContext{t.Context(), func() {
			if readCount.Add(1) != readIndex+1 {
				return
			}
			go func() {
				defer close(ddlDone)
				assert.Empty(t, harness.run(writer, "TRUNCATE TABLE unrelated"))
			}()
			select {
			case <-ddlDone:
			case <-time.After(time.Second): // The DDL may wait for a lease of the listing.
			}
		}})
		result := harness.run(hooked, "SELECT engine FROM information_schema.tables WHERE table_name = 'dumped'")
		if readCount.Load() <= readIndex {
			require.Positive(t, readIndex)
			return
		}
		<-ddlDone
		require.Equal(t, "[[InnoDB]]", result, "readIndex=%d", readIndex)
		require.Equal(t, expectedCount, harness.run(reader, "SELECT COUNT(*) FROM d.dumped"))
	}
}
