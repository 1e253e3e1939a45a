package pb

// CopyWithDefinition returns a shallow copy of the entry with definition, which may be nil.
func (table *ReplacedTable) CopyWithDefinition(definition *Table) *ReplacedTable {
	return &ReplacedTable{
		TableId: table.TableId, KeyspaceId: table.KeyspaceId, PrimaryKeyEncoding: table.PrimaryKeyEncoding, Indexes: table.Indexes,
		SwitchTimestamp: table.SwitchTimestamp, DefinitionHash: table.DefinitionHash, Definition: definition, ParentTableIds: table.ParentTableIds,
		EndTimestamps: table.EndTimestamps,
	}
}

// MapByID accepts a nil list.
func (list *ReplacedTables) MapByID() map[uint64]*ReplacedTable {
	tablesByID := make(map[uint64]*ReplacedTable, len(list.GetTables()))
	for _, table := range list.GetTables() {
		tablesByID[table.TableId] = table
	}
	return tablesByID
}
