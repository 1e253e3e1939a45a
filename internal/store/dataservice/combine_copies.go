package dataservice

import (
	"bytes"
	"context"
	"fmt"
	"math/bits"

	"rangefill/internal/encoding/segment"
	"rangefill/internal/rpc/pb"
)

// maxDifferenceCount bounds the exponent of the search in combineCopies.
const maxDifferenceCount = 24

// combineWithPeers repairs a file from the local copy and a peer's copy that is damaged at other offsets.
func (service *Service) combineWithPeers(ctx context.Context, request repairRequest) error {
	file := request.file
	local, err := service.files.ReadStoredBytes(file)
	if err != nil {
		return err
	}
	for _, storeID := range request.storeIDs {
		if storeID == service.config.StoreID {
			continue
		}
		remote, receivedBytes := bytes.Clone(local), 0
		// The bytes before a failure may suffice.
		_ = service.readPeerFile(ctx, storeID, makeFileRead(pb.FileKind_FILE_KIND_SEGMENT, 0, file), requestTimeout, func(data []byte) error {
			receivedBytes += copy(remote[receivedBytes:], data)
			return nil
		})
		if combined := combineCopies(local, remote, file.Checksum); combined != nil {
			return service.files.WriteFile(file, combined)
		}
	}
	return fmt.Errorf("no two copies of segment name=%s form an intact one", file.Name)
}

type byteInterval struct{ start, end int }

// findDifferences returns at most maxDifferenceCount intervals outside of which two slices of one length are equal.
func findDifferences(first, second []byte) (differences []byteInterval) {
	for maxGapBytes := 16; ; maxGapBytes *= 4 {
		differences = differences[:0]
		for offset := 0; offset < len(first) && len(differences) <= maxDifferenceCount; offset++ {
			switch lastIndex := len(differences) - 1; {
			case first[offset] == second[offset]:
			case lastIndex >= 0 && offset-differences[lastIndex].end <= maxGapBytes:
				differences[lastIndex].end = offset + 1
			default:
				differences = append(differences, byteInterval{offset, offset + 1})
			}
		}
		if len(differences) <= maxDifferenceCount {
			return differences
		}
	}
}

// combineCopies takes each difference from one of two copies, so that the result has the file's checksum and
// passes those of its blocks. It returns nil if there is no such choice. A CRC is linear, so each difference
// changes it by a fixed value, and the search reads no data.
func combineCopies(first, second []byte, checksum uint32) []byte {
	differences, firstChecksum := findDifferences(first, second), segment.Checksum(first)
	combined := bytes.Clone(first)
	applyChoice := func(secondMask uint32) {
		for index, interval := range differences {
			copy(combined[interval.start:interval.end], [][]byte{first, second}[secondMask>>index&1][interval.start:])
		}
	}
	changes := make([]uint32, len(differences))
	for index := range differences {
		applyChoice(1 << index)
		changes[index] = segment.Checksum(combined) ^ firstChecksum
	}
	// Consecutive Gray codes differ in one bit.
	for step, current := uint32(1), firstChecksum; step < 1<<len(differences); step++ {
		if current ^= changes[bits.TrailingZeros32(step)]; current != checksum {
			continue
		}
		applyChoice(step ^ step>>1)
		if reader, err := segment.Open(bytes.NewReader(combined), int64(len(combined))); err == nil && reader.VerifyChecksums() == nil {
			return combined
		}
	}
	return nil
}
