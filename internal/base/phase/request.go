package phase

import "context"

type requestIDKey struct{}

// WithRequestID returns the context of a request that its answer, its lines in the logs and its events call id.
func WithRequestID(ctx context.Context, id string) context.Context {
	return context.WithValue(ctx, requestIDKey{}, id)
}

// RequestID is empty for work that no client asked for.
func RequestID(ctx context.Context) string {
	id, _ := ctx.Value(requestIDKey{}).(string)
	return id
}
