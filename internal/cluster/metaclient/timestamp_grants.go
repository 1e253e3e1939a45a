package metaclient

import (
	"math/bits"
	"slices"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/faults"
)

// grant is an issuer's answer to one request: the timestamps from firstTimestamp on, after which its counter is endTimestamp.
type grant struct {
	generationID, firstTimestamp, endTimestamp uint64
	issuerCount                                int
}

// getSlotBit identifies the issuer, which a client may know by several addresses.
func (granted grant) getSlotBit() uint {
	return 1 << (granted.firstTimestamp % keys.TimestampStride)
}

// findCandidate returns the lowest grant that no other in some majority exceeds. It is above every timestamp that was returned
// before the request, since each majority includes an issuer that had passed that timestamp. grants must ascend.
func findCandidate(grants []grant) (_ grant, exists bool) {
	for index, candidate := range grants {
		if countIssuers(grants[:index+1], candidate.generationID, 0) > candidate.issuerCount/2 || faults.IsDisabled(faults.TimestampQuorum) {
			return candidate, true
		}
	}
	return grant{}, false
}

// isPassed reports whether every majority includes an issuer that has passed candidate. latestGrants has each issuer's highest.
func isPassed(candidate grant, latestGrants []grant) bool {
	return countIssuers(latestGrants, candidate.generationID, candidate.endTimestamp) >= (candidate.issuerCount+1)/2 || faults.IsDisabled(faults.TimestampPropagation)
}

func countIssuers(grants []grant, generationID, minEndTimestamp uint64) int {
	var slots uint
	for _, granted := range grants {
		if granted.generationID == generationID && granted.endTimestamp >= minEndTimestamp {
			slots |= granted.getSlotBit()
		}
	}
	return bits.OnesCount(slots)
}

// insertGrant keeps grants ascending.
func insertGrant(grants []grant, added grant) []grant {
	index := 0
	for index < len(grants) && grants[index].firstTimestamp < added.firstTimestamp {
		index++
	}
	return slices.Insert(grants, index, added)
}
