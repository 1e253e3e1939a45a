package concurrency

import "context"

type waitHandlerKey struct{}

// WithWaitHandler returns a context under which BeginWait calls beginWait, on any goroutine.
func WithWaitHandler(ctx context.Context, beginWait func() (endWait func())) context.Context {
	return context.WithValue(ctx, waitHandlerKey{}, beginWait)
}

// BeginWait announces a wait whose duration a client controls, such as one for a lock.
func BeginWait(ctx context.Context) (endWait func()) {
	if beginWait, isSet := ctx.Value(waitHandlerKey{}).(func() func()); isSet {
		return beginWait()
	}
	return func() {}
}
