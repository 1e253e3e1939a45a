package kvclient

import (
	"context"
	"errors"
)

// ErrResponseLimit asks the caller of Get to request fewer keys.
var ErrResponseLimit = errors.New("the requested values exceed the response limit")

type responseLimitKey struct{}

// WithResponseLimit returns a context in which a Get of several keys returns at most about maxBytes, or else
// ErrResponseLimit. Each range has a share of maxBytes in proportion to its keys.
func WithResponseLimit(ctx context.Context, maxBytes int) context.Context {
	return context.WithValue(ctx, responseLimitKey{}, maxBytes)
}

func getResponseLimit(ctx context.Context) int {
	maxBytes, _ := ctx.Value(responseLimitKey{}).(int)
	return maxBytes
}
