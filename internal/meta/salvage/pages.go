package salvage

// bbolt trusts the headers of its pages and elements, and panics or reads beyond its file if one is damaged.
// The recovery therefore reads the pages of etcd's records itself, with bounds checks.

import (
	"encoding/binary"
	"fmt"
)

// The layout of a page: a header, an array of elements, and then the elements' keys and values without gaps.
const (
	pageHeaderBytes, elementBytes    = 16, 16
	pageFlagsOffset, pageCountOffset = 8, 10
	branchPageFlag, leafPageFlag     = 1, 2
)

// pageElement is {flags, key offset, key length, value length} in a leaf, and {key offset, key length, 64-bit page id}
// in a branch. The key offset is relative to the element.
type pageElement [elementBytes]byte

func (element pageElement) getField(index int) uint64 {
	return uint64(binary.NativeEndian.Uint32(element[4*index:]))
}

func (element pageElement) replaceKeyOffset(keyOffset uint64) pageElement {
	binary.NativeEndian.PutUint32(element[4:], uint32(keyOffset))
	return element
}

// computeNextKeyOffset returns the key offset of the next element of a leaf.
func (element pageElement) computeNextKeyOffset() uint64 {
	return element.getField(1) + element.getField(2) + element.getField(3) - elementBytes
}

// sliceRecord takes the file's contents from the element on. It returns a zero entry if the record exceeds them or maxRecordBytes.
func (element pageElement) sliceRecord(contents []byte) bucketEntry {
	keyOffset := element.getField(1)
	valueOffset := keyOffset + element.getField(2)
	endOffset := valueOffset + element.getField(3)
	if endOffset > min(uint64(len(contents)), keyOffset+maxRecordBytes) {
		return bucketEntry{}
	}
	return bucketEntry{contents[keyOffset:valueOffset], contents[valueOffset:endOffset]}
}

// pageReader collects the records of a bucket without nested buckets, in the order of its pages.
type pageReader struct {
	contents                                []byte
	pageBytes                               int
	isReadByID                              map[uint64]bool
	records                                 []bucketEntry
	hasDamagedElement, hasDamagedPageHeader bool
	// hasDestroyedPage is true if the elements of a page with a damaged header do not give its count.
	hasDestroyedPage bool
}

// readPage adds the records of a page and its descendants.
func (reader *pageReader) readPage(pageID uint64) error {
	if pageID >= uint64(len(reader.contents)/reader.pageBytes) || reader.isReadByID[pageID] {
		return fmt.Errorf("%w: page_id=%d is beyond the file or has two parents", errUnreadablePage, pageID)
	}
	reader.isReadByID[pageID] = true
	page := reader.contents[int(pageID)*reader.pageBytes:]
	flags, storedCount := binary.NativeEndian.Uint16(page[pageFlagsOffset:]), uint64(binary.NativeEndian.Uint16(page[pageCountOffset:]))
	elements := page[pageHeaderBytes:]
	first, second := pageElement(elements), pageElement(elements[elementBytes:])
	isLeaf := flags == leafPageFlag || flags != branchPageFlag && first.getField(0) == 0
	// The first key follows the last element, so an offset that a checksum or the next element confirms gives the count.
	elementCount, isCountConfirmed := storedCount, false
	if isLeaf && isFirstKeyOffsetConfirmed(elements) {
		elementCount, isCountConfirmed = first.getField(1)/elementBytes, true
		if first.replaceKeyOffset(storedCount * elementBytes).sliceRecord(elements).isIntact() {
			elementCount = min(elementCount, storedCount) // The greater offset selects a later record of the same length.
		}
	} else if !isLeaf && first.getField(0)+first.getField(1) == elementBytes+second.getField(0) {
		elementCount, isCountConfirmed = first.getField(0)/elementBytes, true
	}
	if binary.NativeEndian.Uint64(page) != pageID || flags != leafPageFlag && flags != branchPageFlag || elementCount != storedCount {
		reader.hasDamagedPageHeader = true
		reader.hasDestroyedPage = reader.hasDestroyedPage || !isCountConfirmed
	}
	if elementCount == 0 { // bbolt writes no empty page.
		reader.hasDamagedElement = true
	}
	keyOffset := elementCount * elementBytes
	for index := range min(elementCount, uint64(len(elements)/elementBytes)) {
		if contents := elements[index*elementBytes:]; isLeaf {
			keyOffset = reader.readRecord(contents, keyOffset)
		} else if err := reader.readPage(binary.NativeEndian.Uint64(contents[elementBytes/2:])); err != nil {
			return err
		}
	}
	return nil
}

// isFirstKeyOffsetConfirmed takes the file's contents from the first element of a leaf on.
func isFirstKeyOffsetConfirmed(elements []byte) bool {
	first, second := pageElement(elements), pageElement(elements[elementBytes:])
	record, keyOffset := first.sliceRecord(elements), first.getField(1)
	if !record.lacksChecksum() {
		return record.isIntact()
	}
	_, isValid := parseRevision(record.key)
	return isValid && (keyOffset == elementBytes || first.computeNextKeyOffset() == second.getField(1))
}

// readRecord adds the record of the element at the start of contents. It takes the key offset that the previous
// element implies, and returns that of the next one.
func (reader *pageReader) readRecord(contents []byte, expectedKeyOffset uint64) (nextKeyOffset uint64) {
	element := pageElement(contents).replaceKeyOffset(expectedKeyOffset)
	// Only the checksum of the previous record confirms its lengths.
	if count := len(reader.records); count > 0 && !reader.records[count-1].isIntact() || !element.sliceRecord(contents).isIntact() {
		element = correctElement(contents)
	}
	if element != pageElement(contents) || element.getField(0) != 0 || element.getField(1) != expectedKeyOffset {
		reader.hasDamagedElement = true
	}
	record := element.sliceRecord(contents)
	reader.records = append(reader.records, record)
	return element.computeNextKeyOffset()
}

// correctElement corrects one flipped bit in the element at the start of contents, if its record then matches the checksum.
func correctElement(contents []byte) pageElement {
	stored := pageElement(contents)
	if stored.sliceRecord(contents).isIntact() {
		return stored
	}
	for bit := range 8 * elementBytes {
		element := stored
		element[bit/8] ^= 1 << (bit % 8)
		if element.sliceRecord(contents).isIntact() {
			return element
		}
	}
	return stored
}
