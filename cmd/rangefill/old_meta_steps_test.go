package main

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/gc"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/metakv/metakvtest"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// metaCopy holds all keys of etcd at one revision.
type metaCopy map[string]metakv.Entry

// metaRecorder takes a copy at each revision that changes a job, a table or a keyspace.
type metaRecorder struct {
	mutex    sync.Mutex
	copies   []metaCopy
	revision int64
	// seenSteps is indexed by the kind and the step of an unfinished job.
	seenSteps map[string]bool
}

func startMetaRecorder(t *testing.T, store metakv.Store) *metaRecorder {
	entries, revision, err := store.List(t.Context(), "")
	require.NoError(t, err)
	recorder, current := &metaRecorder{seenSteps: map[string]bool{}}, metaCopy{}
	for _, entry := range entries {
		current[entry.Key] = entry
	}
	go func() {
		_ = store.Watch(t.Context(), "", revision, func(changes []metakv.Entry) bool {
			recorder.mutex.Lock()
			defer recorder.mutex.Unlock()
			isRelevant := false
			for position, entry := range changes {
				if current[entry.Key] = entry; !entry.Exists() {
					delete(current, entry.Key)
				}
				if job := new(pb.Job); job.UnmarshalVT(entry.Value) == nil && entry.Key == queue.MakeJobKey(job.Id) {
					if job.IsDrop {
						job.Kind = pb.JobKind_JOB_KIND_INDEX_DROP
					}
					recorder.seenSteps[fmt.Sprint(job.Kind, " ", job.Step)], isRelevant = true, true
				}
				isRelevant = isRelevant || strings.Contains(entry.Key, "/tables/") || strings.HasPrefix(entry.Key, metakv.KeyspacePrefix)
				if isLast := position == len(changes)-1 || changes[position+1].ModRevision != entry.ModRevision; isLast && isRelevant {
					recorder.copies, isRelevant = append(recorder.copies, maps.Clone(current)), false
				}
				recorder.revision = entry.ModRevision
			}
			return true
		})
	}()
	return recorder
}

// acceptingClock continues after the forgotten timestamps.
type acceptingClock struct {
	catalog.AcceptingCluster
	startTime      time.Time
	firstTimestamp uint64
}

func (clock acceptingClock) GetTimestamp(context.Context) (uint64, error) {
	time.Sleep(time.Millisecond)
	return keys.AddDuration(clock.firstTimestamp, time.Since(clock.startTime)), nil
}

func (acceptingClock) RequireFeature(context.Context, clusterversion.Feature) error { return nil }

// loadCopy omits the keys with a lease, which has expired by the time of the acceptance.
func loadCopy(t *testing.T, copied metaCopy, forgottenTimestamp uint64) (metakv.Store, *catalog.Catalog) {
	store := metakvtest.NewMemory(concurrency.System)
	for key, entry := range copied {
		if entry.Lease == 0 {
			_, err := store.Commit(t.Context(), nil, metakv.Put(key, entry.Value))
			require.NoError(t, err)
		}
	}
	return store, catalog.New(concurrency.System, store, acceptingClock{startTime: time.Now(), firstTimestamp: keys.AddDuration(forgottenTimestamp, time.Hour)})
}

// laterState is what the cluster had when its meta nodes were replaced.
type laterState struct {
	keys       metaCopy
	tablesByID map[uint64]*pb.Table
	evidence   catalog.StoreEvidence
	timestamp  uint64
}

func deriveLaterState(t *testing.T, copied metaCopy, timestamp uint64) laterState {
	_, tables := loadCopy(t, copied, timestamp)
	later := laterState{copied, map[uint64]*pb.Table{}, catalog.StoreEvidence{IsDroppedByID: map[uint32]bool{}}, timestamp}
	listed, err := tables.ListTables(t.Context(), "")
	require.NoError(t, err)
	for _, table := range listed {
		later.tablesByID[table.TableId] = table.Table
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	tables.WatchReplacedTables(ctx, func(replaced []*pb.ReplacedTable, _ int64) {
		later.evidence.ReplacedTables = &pb.ReplacedTables{Timestamp: timestamp, Tables: replaced}
		cancel()
	})
	lastID, err := metakv.DecodeNumber(copied[metakv.KeyspaceCounterKey])
	require.NoError(t, err)
	for keyspaceID := uint32(1); keyspaceID <= uint32(lastID); keyspaceID++ {
		later.evidence.IsDroppedByID[keyspaceID] = !copied[metakv.MakeKeyspaceKey(keyspaceID)].Exists()
	}
	return later
}

func checkAcceptance(t *testing.T, copied metaCopy, later laterState) {
	ctx := t.Context()
	store, tables := loadCopy(t, copied, later.timestamp)
	jobs := queue.NewClient(concurrency.System, store)
	copiedTables, err := tables.ListTables(ctx, "")
	require.NoError(t, err)
	announced, err := tables.CompareWithStores(ctx, later.evidence)
	require.NoError(t, err)
	require.Empty(t, slices.Concat(announced.DroppedTables, announced.OrphanedTables, announced.RequiredIndexes))
	_, err = jobs.AbandonRestoredJobs(ctx, 0)
	require.NoError(t, err)
	require.NoError(t, tables.ReconcileWithStores(ctx, later.evidence))

	// Only a job deletes the files of a backup.
	unfinished, err := jobs.AbandonRestoredJobs(ctx, 0)
	require.NoError(t, err)
	require.Empty(t, unfinished)
	hasKey := func(key string) bool {
		entry, err := store.Get(ctx, key)
		require.NoError(t, err)
		return entry.Exists()
	}
	referencedIDs, err := tables.ListReferencedKeyspaces(ctx)
	require.NoError(t, err)
	for keyspaceID, isDropped := range later.evidence.IsDroppedByID {
		retirementKey := gc.RetireKeyspace(keyspaceID, 0).Key
		if isDropped {
			require.NotContains(t, referencedIDs, keyspaceID)
		} else if !hasKey(retirementKey) || !later.keys[retirementKey].Exists() {
			isReferenced := slices.Contains(referencedIDs, keyspaceID)
			require.False(t, hasKey(metakv.MakeTombstoneKey(keyspaceID)), "keyspace_id=%d may be deleted", keyspaceID)
			require.Equal(t, isReferenced, hasKey(metakv.MakeKeyspaceKey(keyspaceID)), "keyspace_id=%d", keyspaceID)
			require.Equal(t, !isReferenced, slices.Contains(announced.UnlistedKeyspaceIds, keyspaceID), "keyspace_id=%d", keyspaceID)
		}
	}
	for _, copiedTable := range copiedTables {
		accepted, err := tables.GetTable(ctx, copiedTable.Database, copiedTable.Name)
		require.NoError(t, err)
		expected := later.tablesByID[accepted.TableId]
		getLayout := func(table *pb.Table) string {
			return fmt.Sprint(table.KeyspaceId, table.Columns, table.FieldCount, table.PrimaryKey, table.Checks, table.IsOffline, table.Change)
		}
		require.Equal(t, getLayout(expected), getLayout(accepted.Table))
		for _, index := range accepted.Indexes {
			require.Equal(t, pb.IndexState_INDEX_STATE_PUBLIC, index.State)
			if position := slices.IndexFunc(expected.Indexes, index.HasSameKeyspace); position >= 0 {
				require.True(t, index.HasSameKey(expected.Indexes[position]), "index %s of %s", index.Name, accepted.Name)
			}
		}
		for _, index := range copiedTable.Indexes {
			isPublic, isKept := index.State == pb.IndexState_INDEX_STATE_PUBLIC, accepted.FindIndex(index.Name) != nil
			require.Equal(t, isPublic && !isKept, slices.Contains(announced.DroppedIndexes, accepted.GetQualifiedName()+"."+index.Name))
			require.True(t, !isPublic || isKept || expected.FindIndex(index.Name) == nil, "index %s of %s is lost", index.Name, accepted.Name)
		}
		require.Len(t, accepted.ForeignKeys, len(expected.ForeignKeys))
		for position, key := range accepted.ForeignKeys {
			parent, err := tables.GetTable(ctx, key.Parent.Database, key.Parent.Name)
			require.NoError(t, err)
			require.Equal(t, expected.ForeignKeys[position].ParentColumnNames, key.ParentColumnNames)
			require.True(t, slices.ContainsFunc(parent.ChildTables, accepted.GetTableName().EqualVT))
		}
	}
}

// The jobs run on real processes. Each copy of etcd is then accepted in memory, against each later state.
func TestCopyOfMetaAtEveryJobStepLosesNoData(t *testing.T) {
	cluster := startRecoveryCluster(t)
	runSQL := func(statements string) { cluster.run("sql", "-e", "USE d; "+statements) }
	tableNames := []string{"built", "rewritten", "validated", "imported", "truncated"}
	for _, name := range tableNames {
		runSQL("CREATE TABLE " + name + " (id INT PRIMARY KEY, code INT, note INT, UNIQUE KEY by_code (code), KEY by_note (note))")
	}
	runSQL("INSERT INTO built VALUES (1, 1, 1); INSERT INTO rewritten VALUES (1, 1, 1); INSERT INTO validated VALUES (1, 1, 1);" +
		"CREATE TABLE parent (id INT PRIMARY KEY); CREATE TABLE child (parent_id INT, FOREIGN KEY (parent_id) REFERENCES parent (id)); INSERT INTO parent VALUES (1)")
	path, backupURL := filepath.Join(t.TempDir(), "rows.csv"), "file://"+t.TempDir()
	require.NoError(t, os.WriteFile(path, []byte("id,code,note\n1,1,1\n"), 0o600))

	meta := clustertest.ConnectMeta(t, cluster.Cluster)
	recorder := startMetaRecorder(t, meta.KV)
	runSQL("CREATE UNIQUE INDEX by_both ON built (code, note); DROP INDEX by_note ON built; ALTER TABLE rewritten MODIFY code VARCHAR(9);" +
		"ALTER TABLE validated ADD CHECK (code > 0), ADD FOREIGN KEY (note) REFERENCES parent (id); TRUNCATE truncated; CREATE TABLE created (id INT PRIMARY KEY)")
	cluster.run("index", "verify", "d.built", "by_both")
	cluster.run("import", "--table", "d.imported", path)
	cluster.run("backup", "create", "--to", backupURL)
	cluster.run("backup", "restore", "--from", backupURL, "--table", "d.built", "--as", "d.restored")
	// The log stays enabled, so its keyspace is also in every later state.
	cluster.run("binlog", "enable")

	var copies []metaCopy
	for _, laterChange := range []string{"", "ALTER TABLE %s ADD added INT FIRST, MODIFY id BIGINT", "ALTER TABLE %s DROP added, FORCE", "TRUNCATE %s"} {
		for _, name := range append(tableNames, "restored", "created") {
			if laterChange != "" {
				runSQL(fmt.Sprintf(laterChange, name))
			}
		}
		if strings.HasPrefix(laterChange, "TRUNCATE") {
			runSQL("ALTER TABLE parent RENAME COLUMN id TO parent_key; RENAME TABLE parent TO renamed")
		}
		_, revision, err := meta.KV.List(t.Context(), metakv.KeyspaceCounterKey)
		require.NoError(t, err)
		var latest metaCopy
		waitUntil(t, "the watch", func() bool {
			recorder.mutex.Lock()
			defer recorder.mutex.Unlock()
			if latest = recorder.copies[len(recorder.copies)-1]; laterChange == "" {
				copies = slices.Clone(recorder.copies)
			}
			return recorder.revision >= revision
		})
		timestamp, err := meta.GetTimestamp(t.Context())
		require.NoError(t, err)
		synctest.Test(t, func(t *testing.T) {
			later := deriveLaterState(t, latest, timestamp)
			for _, copied := range copies {
				checkAcceptance(t, copied, later)
			}
		})
	}
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	seenSteps := strings.Join(slices.Sorted(maps.Keys(recorder.seenSteps)), "\n") + "\n"
	t.Logf("copy_count=%d\n%s", len(copies), seenSteps)
	for _, kindName := range pb.JobKind_name {
		require.Contains(t, seenSteps, kindName+" ")
	}
	for _, stepName := range pb.JobStep_name {
		if stepName != "JOB_STEP_COUNT" { // It precedes the keyspaces of an import, as its survey does.
			require.Contains(t, seenSteps, stepName+"\n")
		}
	}
}
