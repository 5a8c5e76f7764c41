package access

import (
	"context"

	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// A Confirmed is a snapshot that has every push that was acknowledged before its request arrived, or its [Listing] did,
// and that the caller may see. Only this package can make one, so code that takes one cannot be given a stale snapshot.
type Confirmed struct{ *confirmedSnapshot }

// The alias keeps the embedded field from being exported.
type confirmedSnapshot = replica.Snapshot

// Serve is [Caller.WithSnapshot] with [Caller.Read], for an answer of refs or objects.
func (c *Caller) Serve(ctx context.Context, answering func() bool, answer func(Confirmed) error) error {
	return c.WithSnapshot(ctx, c.Read, answering, func(s *replica.Snapshot) error { return answer(Confirmed{s}) })
}

// ServeToUpload is Serve with [Caller.ReadToUpload].
func (c *Caller) ServeToUpload(ctx context.Context, answering func() bool, answer func(Confirmed) error) error {
	return c.WithSnapshot(ctx, c.ReadToUpload, answering, func(s *replica.Snapshot) error { return answer(Confirmed{s}) })
}

// Snapshot is for code that takes any snapshot.
func (s Confirmed) Snapshot() *replica.Snapshot { return s.confirmedSnapshot }

// Unborn returns what a push is shown where there is no living repository: no refs.
func (s Confirmed) Unborn() Confirmed {
	return Confirmed{&replica.Snapshot{State: wal.NewState(s.Repo)}}
}
