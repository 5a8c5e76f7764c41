package replica

import (
	"time"

	"github.com/fxamacker/cbor/v2"

	"kedge.dev/kedge/internal/blocks"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

// A receiver's record is linked two or three swaps after its committer hears of it. A replica that read it only then would spend half
// of its time waiting, and every request waits for the replica. So the link goes down the feeds first. It is only a hint.

// SpreadLink passes on the link of a receiver's record, once, and has the record read if this server is serving requests.
func (s *Set) SpreadLink(repo wal.Repo, link bucket.Link) {
	if _, known := s.feeds.links.LoadOrStore(link.Key, nil); known {
		return
	}
	time.AfterFunc(previewLife, func() { s.feeds.links.Delete(link.Key) })
	s.feeds.send(repo, func() []byte {
		message, _ := cbor.Marshal(link) // It has only strings and numbers.
		return append([]byte{messageLink}, message...)
	})
	if r := s.peek(repo); r != nil && link.Size <= blocks.MaxRecentFileBytes && r.log.readsAhead() {
		r.tasks.Go(func() { _, _ = s.blocks.Read(r.Context(), link, blocks.Route{Shared: true}) }) // Whoever needs it will meet any error.
	}
}

// A replica that is behind by one part in lagShare of the memory would lose a record before its turn. Reading each twice, it might never catch up.
const lagShare = 64

func (f *follower) readsAhead() bool {
	p := f.observe()
	if f.index.SinceSent() >= servingGap || p.current == nil {
		return false
	}
	var bytes, entries float64
	for _, record := range p.head.Index.Tail {
		bytes += float64(record.Size)
		entries += float64(record.Entries)
	}
	behind := float64(p.head.Index.Position) - float64(p.current.state.Position)
	return behind*bytes <= entries*float64(f.set.config.MemoryBytes/lagShare)
}

func (s *Set) receiveLink(repo wal.Repo, message []byte) error {
	var link bucket.Link
	err := cbor.Unmarshal(message, &link)
	if err == nil {
		s.SpreadLink(repo, link)
	}
	return err
}
