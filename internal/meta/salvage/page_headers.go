package salvage

// bbolt itself reads the root bucket and the buckets without records, which have no checksums. The header of
// such a page is redundant: the page's position gives its id, and its elements give its type and count.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"syscall"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

const (
	bucketElementFlag = 1
	// checkedHeaderBytes omits the number of overflow pages, which no read uses.
	checkedHeaderBytes = pageCountOffset + 2
)

// headerChecker collects the correct headers of the damaged pages by their offsets.
type headerChecker struct {
	contents        []byte
	pageBytes       uint64
	isReadByID      map[uint64]bool
	headersByOffset map[int64][]byte
}

// checkPage checks a page, its descendants and their buckets. It skips a page whose elements are inconsistent.
func (checker *headerChecker) checkPage(pageID uint64) {
	if pageID >= uint64(len(checker.contents))/checker.pageBytes || checker.isReadByID[pageID] {
		return
	}
	checker.isReadByID[pageID] = true
	page := checker.contents[pageID*checker.pageBytes:]
	elements := page[pageHeaderBytes:]
	first, second := pageElement(elements), pageElement(elements[elementBytes:])
	flags, keyOffset, isConfirmed := uint16(branchPageFlag), first.getField(0), first.getField(0)+first.getField(1) == elementBytes+second.getField(0)
	if first.getField(0) <= bucketElementFlag {
		flags, keyOffset = leafPageFlag, first.getField(1)
		// Only the stored count can show that an offset which implies one element is the damaged field.
		storedOffset := elementBytes * uint64(binary.NativeEndian.Uint16(page[pageCountOffset:]))
		isSingle := keyOffset == elementBytes && first.replaceKeyOffset(storedOffset).computeNextKeyOffset() != second.getField(1)
		isConfirmed = isSingle || first.computeNextKeyOffset() == second.getField(1)
	}
	if !isConfirmed || keyOffset > uint64(len(elements)) {
		return
	}
	header := binary.NativeEndian.AppendUint16(binary.NativeEndian.AppendUint16(binary.NativeEndian.AppendUint64(nil, pageID), flags), uint16(keyOffset/elementBytes))
	if !bytes.Equal(header, page[:checkedHeaderBytes]) {
		checker.headersByOffset[int64(pageID*checker.pageBytes)] = header
	}
	for index := range keyOffset / elementBytes {
		contents := elements[index*elementBytes:]
		if element := pageElement(contents); flags == branchPageFlag {
			checker.checkPage(binary.NativeEndian.Uint64(contents[elementBytes/2:]))
		} else if bucket := element.sliceRecord(contents); element.getField(0) == bucketElementFlag && len(bucket.value) >= 8 && !bytes.Equal(bucket.key, schema.Key.Name()) {
			// The value starts with the bucket's root page, or with 0 if it holds the bucket.
			if rootPageID := binary.NativeEndian.Uint64(bucket.value); rootPageID != 0 {
				checker.checkPage(rootPageID)
			}
		}
	}
}

// findDamagedHeaders returns headerChecker.headersByOffset for the database at path.
func findDamagedHeaders(path string) (map[int64][]byte, error) {
	database, err := bbolt.Open(path, 0, &bbolt.Options{ReadOnly: true, Timeout: time.Second})
	if err != nil {
		return nil, err
	}
	defer database.Close()
	contents, err := mapFile(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = syscall.Munmap(contents) }()
	checker := headerChecker{contents, uint64(database.Info().PageSize), map[uint64]bool{}, map[int64][]byte{}}
	return checker.headersByOffset, database.View(func(transaction *bbolt.Tx) error {
		checker.checkPage(uint64(transaction.Cursor().Bucket().Root()))
		return nil
	})
}

// copyWithHeaders copies the file at sourcePath, with a result of findDamagedHeaders.
func copyWithHeaders(sourcePath, targetPath string, headersByOffset map[int64][]byte) error {
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.OpenFile(targetPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	for offset, header := range headersByOffset {
		_, writeError := target.WriteAt(header, offset)
		err = errors.Join(err, writeError)
	}
	return errors.Join(err, target.Close())
}
