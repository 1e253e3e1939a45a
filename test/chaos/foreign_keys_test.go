package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/test/history"
)

const familyParentCount, familyChildCount = 12, 300

// family is a workload in which clients insert the children of parents that others delete and renumber.
type family struct {
	cluster *testCluster
	// isLateKeyPublic is set once the foreign key of table late has been acknowledged.
	isLateKeyPublic atomic.Bool
	mutex           sync.Mutex
	// outcomeCounts is indexed by error number, or by 0 for a statement that has changed a row.
	outcomeCounts map[sqlerror.Code]int
}

func TestNoOrphanUnderFaults(t *testing.T) {
	requireFullRun(t)
	runSeeds(t, func(t *testing.T, seed uint64) {
		cluster := startCluster(t, clusterOptions{storeCount: 4, rowCount: 1000, rangeCount: 1, seed: seed})
		cluster.executeAll(cluster.openSession(0, false), "CREATE DATABASE family",
			"CREATE TABLE family.parents (id INT PRIMARY KEY, code INT UNIQUE, n INT)",
			"CREATE TABLE family.cascaded (id INT PRIMARY KEY, parent INT, FOREIGN KEY (parent) REFERENCES parents (code) ON DELETE CASCADE ON UPDATE CASCADE)",
			"CREATE TABLE family.nulled (id INT PRIMARY KEY, parent INT, FOREIGN KEY (parent) REFERENCES parents (id) ON DELETE SET NULL)",
			"CREATE TABLE family.late (id INT PRIMARY KEY, parent INT)")
		workload, stopChurn := &family{cluster: cluster, outcomeCounts: map[sqlerror.Code]int{}}, cluster.startChurn(10)
		clientContext, stopClients := context.WithCancel(cluster.ctx)
		var clients, injections sync.WaitGroup
		for clientIndex := range uint64(12) {
			clients.Go(func() { workload.runClient(clientContext, rand.New(rand.NewPCG(seed, 3+clientIndex))) })
		}
		cluster.background.Go(clients.Wait)
		random := rand.New(rand.NewPCG(seed, 2))
		injections.Go(func() {
			for _, fault := range drawSchedule(random, ledgerFaultCount) {
				if fault.duration /= 2; cluster.sleep(drawDuration(random, 0, 8*time.Second)) {
					injections.Go(func() { cluster.runFault(fault) })
				}
			}
		})
		var haveFaultsEnded atomic.Bool
		cluster.background.Go(func() {
			injections.Wait()
			haveFaultsEnded.Store(true)
		})
		additionCount := 0
		for ; !haveFaultsEnded.Load(); additionCount++ {
			workload.addAndDropLateKey()
		}
		stopClients()
		clients.Wait()
		stopChurn()
		cluster.waitForAllNodes()
		require.NoError(t, workload.checkReferences(cluster.makeStepContext(), cluster.openSession(0, false), "cascaded", "nulled"))
		require.Equal(t, 1, cluster.checkReplicas("family.cascaded").IndexCount)
		t.Logf("addition_count=%d, statements by error number: %v", additionCount, workload.outcomeCounts)
		for _, code := range []sqlerror.Code{0, sqlerror.RowIsReferenced, sqlerror.NoReferencedRow} {
			require.Positive(t, workload.outcomeCounts[code], "error_number=%d", code)
		}
	})
}

// addAndDropLateKey deletes the orphans until a validation finds none, while the clients keep trying to make some.
func (workload *family) addAndDropLateKey() {
	cluster := workload.cluster
	ctx := cluster.makeStepContext()
	require.NoError(cluster.t, cluster.gateways.RunUntilSuccess(ctx, func(session *history.Session) error {
		_, _ = session.Execute(ctx, "DELETE FROM family.late WHERE parent NOT IN (SELECT id FROM family.parents)")
		_, err := session.Execute(ctx, "ALTER TABLE family.late ADD CONSTRAINT late_key FOREIGN KEY (parent) REFERENCES parents (id)")
		if history.GetErrorNumber(err) == uint16(sqlerror.DuplicateForeignKeyName) {
			return nil
		}
		return err
	}))
	workload.isLateKeyPublic.Store(true)
	for range 20 {
		require.NoError(cluster.t, cluster.gateways.RunUntilSuccess(ctx, func(session *history.Session) error { return workload.checkReferences(ctx, session, "late") }))
		cluster.sleep(50 * time.Millisecond)
	}
	workload.isLateKeyPublic.Store(false)
	cluster.executeSchemaChange("ALTER TABLE family.late DROP FOREIGN KEY late_key, DROP INDEX late_key", uint16(sqlerror.KeyNotDropped))
}

func (workload *family) checkReferences(ctx context.Context, session *history.Session, childTables ...string) error {
	for _, table := range childTables {
		column := map[bool]string{true: "code", false: "id"}[table == "cascaded"]
		orphans, err := session.QueryLines(ctx, fmt.Sprintf("SELECT * FROM family.%s WHERE parent IS NOT NULL AND parent NOT IN (SELECT %s FROM family.parents)", table, column))
		if err != nil {
			return err
		}
		assert.Empty(workload.cluster.t, orphans, "orphans in table %s", table)
	}
	return nil
}

func (workload *family) drawStatement(random *rand.Rand) string {
	parent, code, child := random.IntN(familyParentCount), random.IntN(2*familyParentCount), random.IntN(familyChildCount)
	if random.IntN(4) == 0 {
		// A hot row, whose writes are forwarded.
		child = 0
	}
	switch draw := random.IntN(100); {
	case draw < 20:
		return fmt.Sprintf("INSERT INTO family.parents VALUES (%d, %d, 0) ON DUPLICATE KEY UPDATE n = n + 1", parent, code)
	case draw < 26:
		return fmt.Sprintf("DELETE FROM family.parents WHERE id = %d", parent)
	case draw < 30:
		return fmt.Sprintf("UPDATE family.parents SET code = %d WHERE id = %d", code, parent)
	case draw < 55:
		return fmt.Sprintf("REPLACE INTO family.cascaded VALUES (%d, %d)", child, code)
	case draw < 80:
		return fmt.Sprintf("INSERT INTO family.nulled VALUES (%d, %d) ON DUPLICATE KEY UPDATE parent = %[2]d", child, parent)
	case draw < 82, draw < 90 && workload.isLateKeyPublic.Load():
		return fmt.Sprintf("INSERT INTO family.late VALUES (%d, %d)", child, parent)
	}
	return fmt.Sprintf("DELETE FROM family.late WHERE parent = %d", parent)
}

func (workload *family) runClient(clientContext context.Context, random *rand.Rand) {
	_ = workload.cluster.gateways.RunUntilSuccess(clientContext, func(session *history.Session) (err error) {
		for err == nil && clientContext.Err() == nil && workload.cluster.sleep(10*time.Millisecond) {
			ctx, cancel := context.WithTimeout(workload.cluster.ctx, 10*time.Second)
			switch draw := random.IntN(10); {
			case draw < 2:
				err = workload.checkReferences(ctx, session, "cascaded", "nulled")
			case draw < 5:
				err = workload.runStatements(ctx, session, "SET TRANSACTION ISOLATION LEVEL "+[]string{"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"}[draw-2],
					"BEGIN", workload.drawStatement(random), workload.drawStatement(random), "COMMIT")
			default:
				err = workload.runStatements(ctx, session, workload.drawStatement(random))
			}
			cancel()
		}
		return err
	})
}

// runStatements continues after a violated constraint, and rolls back after any other SQL error.
func (workload *family) runStatements(ctx context.Context, session *history.Session, statements ...string) error {
	for _, statement := range statements {
		rowCount, err := session.Execute(ctx, statement)
		code := sqlerror.Code(history.GetErrorNumber(err))
		if code != 0 || rowCount > 0 {
			workload.mutex.Lock()
			workload.outcomeCounts[code]++
			workload.mutex.Unlock()
		}
		if err != nil && !strings.HasPrefix(code.GetState(), "23") {
			_, err = session.Execute(ctx, "ROLLBACK")
			return err
		}
	}
	return nil
}
