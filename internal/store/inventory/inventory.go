// Package inventory detects a Pebble directory that has later writes without earlier ones. Pebble opens
// without an error if an older write-ahead log is missing or short, or if its manifest has lost
// records. An applied index then covers rows that do not exist, which Raft cannot repair.
//
// The inventory is the name of an empty file in Pebble's directory, so one rename replaces it
// atomically. See journal/pebble-inventory.md.
//
// Invariants:
//   - Before a log gets its first byte, the durable inventory has the checksums of all unremoved logs before it.
//   - Before a log or a manifest is removed, the durable inventory has the checksum of the manifest records that replace it.
package inventory

import (
	"fmt"
	"hash/crc32"
	"strconv"
	"strings"
)

const (
	// nameFormat is part of the format of the data directory.
	nameFormat     = "inventory.logs-%d-%d-%08x.manifest-%d-%d-%08x"
	logSuffix      = ".log"
	manifestPrefix = "MANIFEST-"
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// digest describes the first sizeBytes of the file with a number.
type digest struct {
	number    uint64
	sizeBytes int64
	checksum  uint32
}

// Write implements io.Writer.
func (digest *digest) Write(data []byte) (int, error) {
	digest.sizeBytes += int64(len(data))
	digest.checksum = crc32.Update(digest.checksum, checksumTable, data)
	return len(data), nil
}

func combineChecksums(digests []digest) uint32 {
	var combined digest
	for _, part := range digests {
		_, _ = fmt.Fprintln(&combined, part.number, part.sizeBytes, part.checksum)
	}
	return combined.checksum
}

// inventory covers the closed logs with numbers in [firstLogNumber, activeLogNumber), and a synced
// prefix of a manifest. The active log may be short or missing, since that loses only the latest writes.
type inventory struct {
	firstLogNumber, activeLogNumber uint64
	closedLogsChecksum              uint32
	manifest                        digest
}

func (inventory inventory) formatName() string {
	return fmt.Sprintf(nameFormat, inventory.firstLogNumber, inventory.activeLogNumber, inventory.closedLogsChecksum,
		inventory.manifest.number, inventory.manifest.sizeBytes, inventory.manifest.checksum)
}

func parseInventory(name string) (parsed inventory, isInventory bool) {
	_, err := fmt.Sscanf(name, nameFormat, &parsed.firstLogNumber, &parsed.activeLogNumber, &parsed.closedLogsChecksum,
		&parsed.manifest.number, &parsed.manifest.sizeBytes, &parsed.manifest.checksum)
	return parsed, err == nil && name == parsed.formatName()
}

func parseLogName(name string) (number uint64, isLog bool) {
	digits, hasSuffix := strings.CutSuffix(name, logSuffix)
	number, err := strconv.ParseUint(digits, 10, 64)
	return number, hasSuffix && err == nil
}

func parseManifestName(name string) (number uint64, isManifest bool) {
	digits, hasPrefix := strings.CutPrefix(name, manifestPrefix)
	number, err := strconv.ParseUint(digits, 10, 64)
	return number, hasPrefix && err == nil
}
