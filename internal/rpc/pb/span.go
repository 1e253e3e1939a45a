package pb

import (
	"bytes"
	"fmt"
)

// IsEmpty reports whether the span holds no key. A nil span is empty.
func (span *Span) IsEmpty() bool {
	return bytes.Compare(span.GetStartKey(), span.GetEndKey()) >= 0
}

// ContainsKey reports whether key is in the span.
func (span *Span) ContainsKey(key []byte) bool {
	return bytes.Compare(span.StartKey, key) <= 0 && bytes.Compare(key, span.EndKey) < 0
}

// ContainsSpan reports whether other lies within the span.
func (span *Span) ContainsSpan(other *Span) bool {
	return bytes.Compare(span.StartKey, other.StartKey) <= 0 && bytes.Compare(other.EndKey, span.EndKey) <= 0
}

// Overlaps reports whether the spans share a key.
func (span *Span) Overlaps(other *Span) bool {
	return bytes.Compare(span.StartKey, other.EndKey) < 0 && bytes.Compare(other.StartKey, span.EndKey) < 0
}

// Intersect returns the keys in both spans. The result may be empty and shares their key slices.
func (span *Span) Intersect(other *Span) *Span {
	result := &Span{StartKey: span.StartKey, EndKey: span.EndKey}
	if bytes.Compare(other.StartKey, result.StartKey) > 0 {
		result.StartKey = other.StartKey
	}
	if bytes.Compare(other.EndKey, result.EndKey) < 0 {
		result.EndKey = other.EndKey
	}
	return result
}

// FormatHex returns the span as "[start, end)" in hexadecimal.
func (span *Span) FormatHex() string {
	return fmt.Sprintf("[%x, %x)", span.GetStartKey(), span.GetEndKey())
}
