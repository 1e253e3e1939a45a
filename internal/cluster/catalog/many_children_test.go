package catalog

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParentOfManyTablesIsChanged(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		ctx := WithOrphanPolicy(fixture.ctx, true)
		var renames []Rename
		for index := range 520 {
			name := fmt.Sprint("child_", index)
			child, err := fixture.createChild(ctx, name, "parent", name)
			require.NoError(t, err)
			renames = append(renames, Rename{child, "shop", name})
		}
		parent, err := fixture.createChild(ctx, "parent", "absent", "up")
		require.NoError(t, err)
		require.NoError(t, fixture.RenameTables(ctx, append(renames, Rename{parent, "shop", "renamed"}), new(Pause)))
		renamed, err := fixture.GetTable(ctx, "shop", "renamed")
		require.NoError(t, err)
		children, err := fixture.ListChildTables(ctx, renamed.Table)
		require.NoError(t, err)
		require.Len(t, children, len(renames))
	})
}
