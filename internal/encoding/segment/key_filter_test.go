package segment

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/packedrow"
)

func makeRandomKeys(seed uint64, count int) (sortedKeys [][]byte) {
	random := rand.New(rand.NewPCG(seed, 0))
	for range count {
		sortedKeys = append(sortedKeys, makeKey(random.Int()))
	}
	slices.SortFunc(sortedKeys, bytes.Compare)
	return sortedKeys
}

func writeKeys(t *testing.T, sortedKeys [][]byte, fieldBytes int) []byte {
	var writer Writer
	random, field := rand.NewChaCha8([32]byte{}), make([]byte, fieldBytes)
	for _, key := range sortedKeys {
		_, _ = random.Read(field)
		require.NoError(t, writer.Add(key, [][]byte{field}))
	}
	return writer.Finish()
}

// uncachedFile is a DiskFile that counts the reads of more than a bucket.
type uncachedFile struct {
	data           []byte
	blockReadCount int
}

func (file *uncachedFile) ReadAt(destination []byte, offset int64) (int, error) {
	if len(destination) > bucketBytes {
		file.blockReadCount++
	}
	return file.ReadBulkAt(destination, offset)
}

func (file *uncachedFile) ReadBulkAt(destination []byte, offset int64) (int, error) {
	return bytes.NewReader(file.data).ReadAt(destination, offset)
}

func (*uncachedFile) ReadCachedAt([]byte, int64) (int, error) { return 0, ErrNotCached }

func hasKey(reader *Reader, key []byte) (bool, error) {
	cursor := reader.SelectFields(nil).OpenCursor()
	defer cursor.Close()
	var row packedrow.Row
	row.SetProjection(nil)
	err := cursor.MergeKey(&row, key)
	return row.Kind == packedrow.Whole, err
}

func TestKeyFilterFindsAllKeysAndSparesReadsOfAbsentOnes(t *testing.T) {
	const keyCount = 3000
	for _, fieldBytes := range []int{8, 200} {
		presentKeys := makeRandomKeys(1, keyCount)
		file := &uncachedFile{data: writeKeys(t, presentKeys, fieldBytes)}
		reader, err := Open(file, int64(len(file.data)))
		require.NoError(t, err)
		require.NoError(t, reader.VerifyChecksums())
		requirePresence := func(soughtKeys [][]byte, isExpected bool) {
			for _, key := range soughtKeys {
				isFound, err := hasKey(reader, key)
				require.NoError(t, err)
				require.Equal(t, isExpected, isFound, "key=%x", key)
			}
		}
		requirePresence(makeRandomKeys(2, keyCount), false)
		require.Less(t, file.blockReadCount, keyCount/50)
		requirePresence(presentKeys, true)
	}
}

func TestDamagedKeyFilterHidesNoKey(t *testing.T) {
	presentKeys := makeRandomKeys(1, 2*keysPerBucket)
	for name, damageFilter := range map[string]func(filter []byte){
		"zeroed bits":    func(filter []byte) { clear(filter[:bucketBitBytes]) },
		"zeroed bucket":  func(filter []byte) { clear(filter[:bucketBytes]) },
		"another bucket": func(filter []byte) { copy(filter[:bucketBytes], filter[bucketBytes:]) },
	} {
		data := writeKeys(t, presentKeys, 8)
		reader, err := Open(bytes.NewReader(data), int64(len(data)))
		require.NoError(t, err)
		damageFilter(data[reader.keyFilter.offset:])
		require.ErrorIs(t, reader.VerifyChecksums(), block.ErrCorrupt, name)
		for _, key := range presentKeys {
			if isFound, err := hasKey(reader, key); !isFound {
				require.ErrorIs(t, err, block.ErrCorrupt, name)
			}
		}
	}
}

func TestDenseKeysGetNoFilter(t *testing.T) {
	var denseKeys [][]byte
	for row := range 1000 {
		denseKeys = append(denseKeys, makeKey(3*row))
	}
	data := writeKeys(t, denseKeys, 8)
	reader, err := Open(bytes.NewReader(data), int64(len(data)))
	require.NoError(t, err)
	require.Zero(t, reader.keyFilter.bucketCount)
}

// Stored filters depend on these values.
func TestKeyLocationIsFrozen(t *testing.T) {
	bucketIndex, bitIndexes := locateKey([]byte("a key of more than sixteen bytes"), 1000)
	require.Equal(t, []uint64{152, 438, 438, 20, 476, 360, 269}, append([]uint64{uint64(bucketIndex)}, bitIndexes[:]...))
}
