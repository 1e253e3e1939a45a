package catalog

import "context"

type connectionContextKey struct{}

// WithCompletedPublications returns a context whose end interrupts neither a publication that has been sent, nor the wait
// for the gateways in a rename or an UpdateTable. Only the end of connectionContext does.
func WithCompletedPublications(ctx, connectionContext context.Context) context.Context {
	return context.WithValue(ctx, connectionContextKey{}, connectionContext)
}

// ignoreInterruption returns ctx itself, unless that is from WithCompletedPublications.
func ignoreInterruption(ctx context.Context) (_ context.Context, release func()) {
	connectionContext, isSet := ctx.Value(connectionContextKey{}).(context.Context)
	if !isSet {
		return ctx, func() {}
	}
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	stop := context.AfterFunc(connectionContext, cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}
