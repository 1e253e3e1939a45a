package admin

import "rangefill/internal/cluster/catalog"

// UnverifiedIndex is an index that waits for a verification, or has failed one if IsMismatched.
type UnverifiedIndex struct {
	Table        string `json:"table"`
	Index        string `json:"index"`
	IsMismatched bool   `json:"is_mismatched"`
}

func listUnverifiedIndexes(tables []catalog.Table) []UnverifiedIndex {
	indexes := []UnverifiedIndex{}
	for _, table := range tables {
		for _, index := range table.Indexes {
			if mark := table.FindUnverifiedIndex(index); mark != nil {
				indexes = append(indexes, UnverifiedIndex{Table: table.GetQualifiedName(), Index: index.Name, IsMismatched: mark.IsMismatched})
			}
		}
	}
	return indexes
}
