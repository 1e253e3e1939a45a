package admin

import (
	"context"
	"fmt"
	"slices"

	"rangefill/internal/rpc/pb"
)

// ReplaceRequiredIndexes queues two jobs for each DATABASE.TABLE.INDEX in qualifiedNames, which is the last index of an
// AUTO_INCREMENT column and has lost its ranges: the build of another index on that column, and its own drop.
func (client *Client) ReplaceRequiredIndexes(ctx context.Context, qualifiedNames []string) error {
	tables, err := client.Catalog.ListTables(ctx, "")
	for _, table := range tables {
		for _, index := range table.Indexes {
			if !slices.Contains(qualifiedNames, table.GetQualifiedName()+"."+index.Name) {
				continue
			}
			// It is not unique, since rows have been written without the dropped index.
			replacement := &pb.Index{Name: fmt.Sprint("auto_increment_", index.KeyspaceId), Parts: index.Parts[:1]}
			_, err := client.Jobs.Submit(ctx, table.Table, []*pb.Index{replacement})
			if err == nil {
				_, err = client.Jobs.SubmitDrop(ctx, table.Table, index)
			}
			if err != nil {
				return fmt.Errorf("queue the replacement of index %s of %s: %w", index.Name, table.GetQualifiedName(), err)
			}
		}
	}
	return err
}
