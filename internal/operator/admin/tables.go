package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/jobs/rowverify"
	"rangefill/internal/rpc/pb"
)

// faultyAlterVersion is the cluster version of 23a1ea9f, whose ALTER TABLE could damage a key or a SET without a trace.
const faultyAlterVersion clusterversion.Version = 6

// UnverifiedTable is a table whose rows wait for a verification, or violate its definition.
type UnverifiedTable struct {
	Table          string `json:"table"`
	IsPending      bool   `json:"is_pending"`
	ViolationCount int    `json:"violation_count"`
	// Violations holds the first few.
	Violations []string `json:"violations"`
}

// SuspectTable is a table from faultyAlterVersion. Only its owner knows whether it is as declared.
type SuspectTable struct {
	Table string `json:"table"`
	// IsAltered is false for a table that is damaged only if it is a copy of another, by CREATE TABLE ... LIKE, a backup or a dump. A copy leaves no trace.
	IsAltered bool `json:"is_altered"`
	// Keys holds each key's name and parts.
	Keys       []string `json:"keys"`
	SetColumns []string `json:"set_columns"`
}

func listUnverifiedTables(tables []catalog.Table, recordsByID map[uint64]rowverify.Record) []UnverifiedTable {
	unverified := []UnverifiedTable{}
	for _, table := range tables {
		if record, exists := recordsByID[table.TableId]; exists {
			unverified = append(unverified, UnverifiedTable{
				Table: table.GetQualifiedName(), IsPending: record.IsPending, ViolationCount: record.ViolationCount, Violations: append([]string{}, record.Violations...),
			})
		}
	}
	return unverified
}

// ListSuspectTables returns Status.SuspectTables.
func (client *Client) ListSuspectTables(ctx context.Context) ([]SuspectTable, error) {
	version, err := clusterversion.ReadVersion(ctx, client.Meta.KV)
	if err != nil {
		return nil, err
	}
	tables, err := client.Catalog.ListTables(ctx, "")
	return listSuspectTables(tables, version), err
}

// ListRestoredSuspects returns the tables that a restore with the final details has created from a backup of faultyAlterVersion.
func (client *Client) ListRestoredSuspects(ctx context.Context, details *pb.RestoreDetails) ([]SuspectTable, error) {
	if clusterversion.Version(details.BackupClusterVersion) != faultyAlterVersion {
		return []SuspectTable{}, nil
	}
	tables, err := client.Catalog.ListTables(ctx, "")
	if target := cmp.Or(details.TargetTable, details.SourceTable); target != nil {
		tables = slices.DeleteFunc(tables, func(table catalog.Table) bool {
			return !catalog.IsSameName(table.Database, target.Database) || !catalog.IsSameName(table.Name, target.Name)
		})
	}
	return listSuspectTables(tables, faultyAlterVersion), err
}

func listSuspectTables(tables []catalog.Table, version clusterversion.Version) []SuspectTable {
	suspects := []SuspectTable{}
	if version != faultyAlterVersion {
		return suspects
	}
	for _, table := range tables {
		suspect := SuspectTable{Table: table.GetQualifiedName(), IsAltered: table.SwitchTimestamp != 0, Keys: []string{}, SetColumns: []string{}}
		if !table.Columns[table.PrimaryKey[0].ColumnIndex].IsHidden {
			suspect.Keys = append(suspect.Keys, formatKey(table.Table, "PRIMARY", table.PrimaryKey))
		}
		for _, index := range table.Indexes {
			suspect.Keys = append(suspect.Keys, formatKey(table.Table, index.Name, index.Parts))
		}
		for _, column := range table.Columns {
			if strings.HasPrefix(column.SqlType, "set(") {
				suspect.SetColumns = append(suspect.SetColumns, column.Name)
			}
		}
		suspects = append(suspects, suspect)
	}
	return suspects
}

func formatKey(table *pb.Table, name string, parts []*pb.KeyPart) string {
	texts := make([]string, len(parts))
	for position, part := range parts {
		switch {
		case part.Expression != "":
			texts[position] = "(" + part.Expression + ")"
		case part.PrefixLength > 0:
			texts[position] = fmt.Sprintf("%s(%d)", table.Columns[part.ColumnIndex].Name, part.PrefixLength)
		default:
			texts[position] = table.Columns[part.ColumnIndex].Name
		}
	}
	return fmt.Sprintf("%s (%s)", name, strings.Join(texts, ", "))
}
