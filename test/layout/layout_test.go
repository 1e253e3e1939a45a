// Package layout tests that the imports between the directories of internal/ point one way, and that stored encodings are self-contained.
package layout

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const sourceRoot, transactionParts = "../../internal/", "cluster/txn/"

var (
	// layers lists the directories of internal/. Each may import only itself and those before it.
	layers = []string{"platform", "rpc", "sqlengine", "encoding", "cluster", "jobs", "meta", "store", "gateway", "operator", "tools"}
	roles  = []string{"jobs", "meta", "store", "gateway"}
)

func getLayer(path string) string {
	layer, _, _ := strings.Cut(path, "/")
	return layer
}

// isImportAllowed takes paths that are relative to internal/.
func isImportAllowed(filePath, importPath string) bool {
	if strings.HasPrefix(path.Dir(filePath), transactionParts) && strings.HasPrefix(importPath, transactionParts) {
		// Only package txn composes locks, isolation and commit.
		return slices.Contains([]string{"operation", "buffer"}, path.Base(importPath))
	}
	source, target := getLayer(filePath), getLayer(importPath)
	if source != target && slices.Contains(roles, source) && slices.Contains(roles, target) {
		// Roles communicate over the network, except that a gateway submits jobs with the queue's client.
		return source == "gateway" && importPath == "jobs/queue"
	}
	return slices.Index(layers, target) <= slices.Index(layers, source)
}

// Test files are exempt, because they assemble clusters from several roles.
func TestImportsPointOneWay(t *testing.T) {
	importCount := 0
	require.NoError(t, filepath.WalkDir(sourceRoot, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.ImportsOnly)
		if err != nil {
			return err
		}
		filePath := strings.TrimPrefix(filepath.ToSlash(path), sourceRoot)
		assert.Contains(t, layers, getLayer(filePath), "%s belongs to no layer", filePath)
		for _, spec := range file.Imports {
			if importPath, isInternal := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), "rangefill/internal/"); isInternal {
				importCount++
				assert.True(t, isImportAllowed(filePath, importPath), "%s must not import %s", filePath, importPath)
			}
		}
		return nil
	}))
	require.NotZero(t, importCount)
}

// An upgrade of go-mysql-server or its parser must not be able to change stored bytes.
func TestStoredEncodingsDoNotDependOnTheEngine(t *testing.T) {
	encodings, err := filepath.Glob(sourceRoot + "encoding/*")
	require.NoError(t, err)
	// rowcodec converts the engine's values, but only two of its files define bytes.
	const rowcodec = sourceRoot + "encoding/rowcodec"
	packages := append(slices.DeleteFunc(encodings, func(path string) bool { return path == rowcodec }), sourceRoot+"sqlengine/collation")
	for _, sources := range [][]string{packages, {rowcodec + "/field.go", rowcodec + "/decimal.go"}} {
		dependencies, err := exec.CommandContext(t.Context(), "go", append([]string{"list", "-deps"}, sources...)...).CombinedOutput()
		require.NoError(t, err, "%s", dependencies)
		require.Contains(t, string(dependencies), "encoding/binary\n")
		assert.NotContains(t, string(dependencies), "github.com/dolthub/", "sources=%v", sources)
	}
}
