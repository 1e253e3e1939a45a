package admin

import (
	"context"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

// PrimaryIndexName selects a table's rows where an index name is expected.
const PrimaryIndexName = "PRIMARY"

// Keyspace is the rows of a table, or one of its indexes in any state.
type Keyspace struct {
	ID    uint32
	Table string
	// Index is empty for the rows.
	Index string
}

// FindKeyspaces returns all keyspaces if tableName is empty. Otherwise it returns the table's index
// with the name, or its rows if indexName is empty.
func (client *Client) FindKeyspaces(ctx context.Context, tableName, indexName string) ([]Keyspace, error) {
	var tables []catalog.Table
	var err error
	if tableName == "" {
		tables, err = client.Catalog.ListTables(ctx, "")
	} else {
		tables = make([]catalog.Table, 1)
		tables[0], err = client.GetTable(ctx, tableName)
	}
	if err != nil {
		return nil, err
	}
	var keyspaces []Keyspace
	for _, table := range tables {
		if indexName == "" || strings.EqualFold(indexName, PrimaryIndexName) {
			keyspaces = append(keyspaces, Keyspace{ID: table.KeyspaceId, Table: table.GetQualifiedName()})
		}
		for _, index := range slices.Concat(table.Indexes, table.ListNewKeys()) {
			if (tableName == "" && indexName == "") || strings.EqualFold(indexName, index.Name) {
				keyspaces = append(keyspaces, Keyspace{ID: index.KeyspaceId, Table: table.GetQualifiedName(), Index: index.Name})
			}
		}
	}
	if len(keyspaces) == 0 && indexName != "" {
		return nil, fmt.Errorf("there is no index %q; SHOW INDEX in `rangefill sql` lists a table's indexes", indexName)
	}
	return keyspaces, nil
}

// RangeStatus is one element of the output of `range list`. Its keys are hexadecimal.
type RangeStatus struct {
	ID       uint64 `json:"id"`
	Table    string `json:"table"`
	Index    string `json:"index"`
	StartKey string `json:"start_key"`
	EndKey   string `json:"end_key"`
	Epoch    uint64 `json:"epoch"`
	// Replicas, Learners and Leader are names of stores. Leader is a hint and may be empty.
	Replicas  []string `json:"replicas"`
	Learners  []string `json:"learners,omitempty"`
	Leader    string   `json:"leader"`
	SizeBytes uint64   `json:"size_bytes"`
	RowCount  uint64   `json:"row_count"`
}

// ListRanges returns the directory's ranges of the keyspaces that FindKeyspaces selects, in key order.
func (client *Client) ListRanges(ctx context.Context, tableName, indexName string) ([]RangeStatus, error) {
	keyspaces, err := client.FindKeyspaces(ctx, tableName, indexName)
	if err != nil {
		return nil, err
	}
	stores, err := client.Meta.GetStores(ctx)
	if err != nil {
		return nil, err
	}
	storeNames := map[uint64]string{}
	for _, store := range stores {
		storeNames[store.StoreId] = store.Name
	}
	ranges := []RangeStatus{}
	for _, keyspace := range keyspaces {
		reports, err := client.Meta.ListRanges(ctx, keys.MakeKeyspaceSpan(keyspace.ID))
		if err != nil {
			return nil, err
		}
		for _, report := range reports {
			descriptor := report.Route.Range
			status := RangeStatus{
				ID: descriptor.RangeId, Table: keyspace.Table, Index: keyspace.Index,
				StartKey: hex.EncodeToString(descriptor.Span.StartKey), EndKey: hex.EncodeToString(descriptor.Span.EndKey),
				Epoch: descriptor.Epoch, Leader: storeNames[report.Route.LeaderStoreId], SizeBytes: report.SizeBytes, RowCount: report.RowCount,
			}
			for _, replica := range descriptor.Replicas {
				if replica.Role == pb.ReplicaRole_REPLICA_ROLE_LEARNER {
					status.Learners = append(status.Learners, storeNames[replica.StoreId])
				} else {
					status.Replicas = append(status.Replicas, storeNames[replica.StoreId])
				}
			}
			ranges = append(ranges, status)
		}
	}
	return ranges, nil
}

// FindStoreIDs returns the current ids of the stores with the names.
func (client *Client) FindStoreIDs(ctx context.Context, names []string) ([]uint64, error) {
	stores, err := client.Meta.GetStores(ctx)
	if err != nil {
		return nil, err
	}
	storeIDs := make([]uint64, len(names))
	for index, name := range names {
		for _, store := range stores {
			if store.Name == name && !store.IsLost {
				storeIDs[index] = store.StoreId
			}
		}
		if storeIDs[index] == 0 {
			return nil, fmt.Errorf("there is no store %q; `rangefill cluster status` lists the stores", name)
		}
	}
	return storeIDs, nil
}
