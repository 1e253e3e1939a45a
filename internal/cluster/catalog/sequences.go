package catalog

import (
	"context"
	"fmt"
	"slices"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/rpc/pb"
)

// MakeSequenceKey returns the etcd key of the first value of a column that no gateway has reserved.
func MakeSequenceKey(table *pb.Table, columnIndex int) string {
	return fmt.Sprint(MakeSequencePrefix(table.KeyspaceId), table.GetFieldIndex(columnIndex))
}

// makeAutoIncrementKey returns false if table has no AUTO_INCREMENT column.
func makeAutoIncrementKey(table *pb.Table) (key string, hasColumn bool) {
	columnIndex := slices.IndexFunc(table.Columns, (*pb.Column).GetIsAutoIncrement)
	if columnIndex < 0 {
		return "", false
	}
	return MakeSequenceKey(table, columnIndex), true
}

// GetAutoIncrement returns the counter of the table's AUTO_INCREMENT column, or 0 if there is none.
func (catalog *Catalog) GetAutoIncrement(ctx context.Context, table *pb.Table) (uint64, error) {
	if key, hasColumn := makeAutoIncrementKey(table); hasColumn {
		return metakv.GetNumber(ctx, catalog.store, key)
	}
	return 0, nil
}

// setAutoIncrement writes the counter of the table's AUTO_INCREMENT column, unless nextValue is 0.
func (pending *change) setAutoIncrement(table *pb.Table, nextValue uint64) {
	if key, hasColumn := makeAutoIncrementKey(table); hasColumn && nextValue != 0 {
		pending.operations = append(pending.operations, metakv.Put(key, metakv.EncodeNumber(nextValue)))
	}
}

// addCounterChanges moves the counters of current to the keys of next. If next has no SequenceId, it gets a new one,
// and its AUTO_INCREMENT counter starts again above its rows.
func (catalog *Catalog) addCounterChanges(ctx context.Context, pending *change, current, next *pb.Table) error {
	movedKinds := []func(*pb.Column) bool{(*pb.Column).GetIsHidden, (*pb.Column).GetIsAutoIncrement}
	if next.SequenceId == 0 {
		next.SequenceId, movedKinds = next.SwitchTimestamp, movedKinds[:1]
		if key, hasColumn := makeAutoIncrementKey(next); hasColumn {
			pending.operations = append(pending.operations, metakv.Delete(key))
		}
	}
	for _, hasCounter := range movedKinds {
		sourceIndex, targetIndex := slices.IndexFunc(current.Columns, hasCounter), slices.IndexFunc(next.Columns, hasCounter)
		if sourceIndex < 0 || targetIndex < 0 || current.KeyspaceId == next.KeyspaceId {
			continue
		}
		counter, err := catalog.store.Get(ctx, MakeSequenceKey(current, sourceIndex))
		if err != nil {
			return err
		}
		if counter.Exists() {
			pending.conditions = append(pending.conditions, metakv.RequireModifiedAt(counter.Key, counter.ModRevision))
			pending.operations = append(pending.operations, metakv.Put(MakeSequenceKey(next, targetIndex), counter.Value))
		}
	}
	return nil
}
