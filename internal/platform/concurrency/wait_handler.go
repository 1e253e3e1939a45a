package concurrency

import "context"

type waitHandlerKey struct{}

// WithWaitHandler returns a context under which BeginWait calls beginWait, on any goroutine.
func WithWaitHandler(ctx context.Context, beginWait func() (endWait func())) context.Context {
	return context.WithValue(ctx, waitHandlerKey{}, beginWait)
}

// BeginWait announces a wait that does not result from load, such as one for a lock or for the end of an outage.
func BeginWait(ctx context.Context) (endWait func()) {
	if beginWait, isSet := ctx.Value(waitHandlerKey{}).(func() func()); isSet {
		return beginWait()
	}
	return func() {}
}
