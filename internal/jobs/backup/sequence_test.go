package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/jobs/backupformat"
	"rangefill/internal/platform/objectstore"
	"rangefill/internal/rpc/pb"
)

// Release 23a1ea9f wrote such a sequence if backup 3 started while the full backup 2 ran.
func TestIncrementalBackupReusesNothingBeforeLastFullOne(t *testing.T) {
	ctx, collection := t.Context(), backupformat.Collection{URL: objectstore.MakeFileURL(t.TempDir())}
	makeManifest := func(previousName string, filePaths ...string) *pb.BackupManifest {
		table := &pb.BackupTable{Definition: &pb.Table{Name: "t"}}
		for _, filePath := range filePaths {
			table.Extents = append(table.Extents, &pb.BackupExtent{FilePath: filePath, Digest: []byte("digest")})
		}
		return &pb.BackupManifest{PreviousName: previousName, Tables: []*pb.BackupTable{table}}
	}
	for name, manifest := range map[string]*pb.BackupManifest{
		"1": makeManifest("", "1/a.data"), "2": makeManifest("", "2/a.data"), "3": makeManifest("1", "1/a.data", "3/a.data"), "4": makeManifest("3", "1/a.data", "3/a.data", "4/a.data"),
	} {
		require.NoError(t, collection.WriteManifest(ctx, backupformat.MakeManifestPath(name), manifest))
	}
	listReusableFiles := func() (filePaths []string) {
		others, err := joinSequence(ctx, collection, "5")
		require.NoError(t, err)
		previous, err := readPreviousBackup(ctx, collection, others)
		require.NoError(t, err)
		plan := makeManifest("")
		previous.addExtents(plan)
		require.Equal(t, "4", plan.PreviousName)
		for _, extent := range plan.Tables[0].Extents {
			if extent.Digest != nil {
				filePaths = append(filePaths, extent.FilePath)
			}
		}
		return filePaths
	}
	require.Equal(t, []string{"3/a.data", "4/a.data"}, listReusableFiles())
	require.NoError(t, collection.WriteFile(ctx, backupformat.MakeManifestPath("3a"), []byte("damaged")))
	require.Equal(t, []string{"4/a.data"}, listReusableFiles())
}
