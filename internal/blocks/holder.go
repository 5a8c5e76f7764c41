package blocks

import (
	"context"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/cluster"
)

// RememberOwn is [Store.Remember] for a file whose start this server will be sent, as news. It does not count as having had that.
func (s *Store) RememberOwn(key string, data []byte) { s.recent.putOwn(key, data) }

// Ask returns some linked bytes, checked, if this server or a holder has them in memory. It never reads the bucket, and keeps nothing.
func (s *Store) Ask(ctx context.Context, link bucket.Link, holder cluster.Member) (data []byte, ok bool) {
	data = make([]byte, link.Size)
	if kept, ok := s.recent.get(link); ok && link.Check(kept) == nil {
		copy(data, kept)
		return data, true
	}
	if ctx.Err() != nil || holder.Name == "" {
		return nil, false
	}
	leave, err := s.awaitRoom(ctx, forRequest, link.Size)
	if err != nil {
		return nil, false
	}
	defer leave()
	if !s.askPeer(ctx, call{Piece: link}, forLog, Route{Holder: holder}, data) {
		return nil, false
	}
	s.fromPeers.Add(float64(len(data)))
	return data, true
}
