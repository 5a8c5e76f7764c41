package blocks

import (
	"bytes"
	"context"
	"errors"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/cluster"
)

// RememberOwn is [Store.Remember] for a file whose start this server will be sent, as news. It does not count as having had that.
func (s *Store) RememberOwn(key string, data []byte) { s.recent.putOwn(key, data) }

// Ask returns some linked bytes, checked, if this server or their writer has them in memory. It never reads the bucket, and keeps nothing.
//
// A writer that is only busy is given as long as an owner, since every other way to those bytes costs the fleet more.
func (s *Store) Ask(ctx context.Context, link bucket.Link, writer cluster.Member) (data []byte, ok bool) {
	if kept, ok := s.recent.get(link); ok && link.Check(kept) == nil {
		return bytes.Clone(kept), true
	}
	if ctx.Err() != nil || writer.Name == "" || writer == s.config.Peers.Self() || s.wasSlow(writer) || s.config.Watchdog.Late(writer) {
		return nil, false
	}
	leave, err := s.awaitRoom(ctx, forRequest, link.Size)
	if err != nil {
		return nil, false
	}
	defer leave()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	giveUp := func() { cancel(errTooSlow) }
	defer time.AfterFunc(s.config.Watchdog.Stretch(ownerPatience), giveUp).Stop()
	defer s.config.Watchdog.Watch(writer, giveUp)()

	data = make([]byte, link.Size)
	err = s.call(ctx, writer, call{Piece: link}, data)
	if err != nil && errors.Is(context.Cause(ctx), errTooSlow) {
		s.slowOwners.Store(writer.Name, time.Now())
	}
	if err != nil || link.Check(data) != nil {
		return nil, false
	}
	s.countFetched(link.Key, forRequest, fromPeer, len(data))
	return data, true
}
