package pb

import (
	"bytes"
	"slices"
)

// FindPair returns the index at which sortedPairs has key, or would have it.
func FindPair(sortedPairs []*KeyValue, key []byte) (index int, isFound bool) {
	return slices.BinarySearchFunc(sortedPairs, key, func(pair *KeyValue, key []byte) int { return bytes.Compare(pair.Key, key) })
}
