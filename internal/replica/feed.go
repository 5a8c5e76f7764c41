package replica

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"kedge.dev/kedge/internal/blocks"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
)

// A feed is a stream of messages about one repository, from a server to one of
// its children. Each message is a field whose first byte says what it holds.
// Nothing rests on a feed: a record is only used if an index names its hash, and
// a head is only served from once the bucket has confirmed it.
const (
	feedCall = "feed"

	messageRecord  = 'R'
	messageHead    = 'H'
	messagePreview = 'P'

	// maxQueuedMessages is how far a child may fall behind before it is cut off.
	maxQueuedMessages = 256
	maxMessageBytes   = 2 * blocks.MaxRecentFileBytes

	// With over manyReplicas, each gets so few requests that following is most of
	// its work. It is then sent one head in each headGap, and applies several
	// records in a step. A request reads the latest head for itself in any case.
	manyReplicas = 32
	headGap      = 100 * time.Millisecond
)

// feeds is the children that this server feeds.
type feeds struct {
	mu       sync.Mutex
	children map[wal.Repo][]chan []byte
	// swaps tells the latest head that each repository's children were sent.
	swaps map[wal.Repo]uint64
	// withheld is the heads that will be sent when their headGap ends.
	withheld sync.Map
}

// news reports whether a head should be passed on, which it is only once. Servers
// that disagree about the ranking can feed each other in a circle.
func (f *feeds) news(repo wal.Repo, head commit.Head) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.children[repo]) == 0 || !head.Known() || head.Index.Swaps <= f.swaps[repo] {
		return false
	}
	f.swaps[repo] = head.Index.Swaps
	return true
}

func (f *feeds) sendHead(repo wal.Repo, head commit.Head) {
	if f.news(repo, head) {
		f.send(repo, func() []byte { return head.AppendTo([]byte{messageHead}) })
	}
}

// withhold sends a head, or one that comes after it, within headGap.
func (f *feeds) withhold(repo wal.Repo, head commit.Head) {
	if _, waiting := f.withheld.Swap(repo, head); !waiting {
		time.AfterFunc(headGap, func() {
			latest, _ := f.withheld.LoadAndDelete(repo)
			f.sendHead(repo, latest.(commit.Head))
		})
	}
}

func (f *feeds) fed(repo wal.Repo) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.children[repo]) > 0
}

func (f *feeds) join(repo wal.Repo) chan []byte {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.children == nil {
		f.children, f.swaps = map[wal.Repo][]chan []byte{}, map[wal.Repo]uint64{}
	}
	child := make(chan []byte, maxQueuedMessages)
	f.children[repo] = append(f.children[repo], child)
	return child
}

func (f *feeds) leave(repo wal.Repo, child chan []byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.keepIfLocked(repo, func(other chan []byte) bool { return other != child })
}

// send never blocks. It calls build only if there is someone to send to.
func (f *feeds) send(repo wal.Repo, build func() []byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.children[repo]) == 0 {
		return
	}
	message := wal.AppendField(nil, build())
	f.keepIfLocked(repo, func(child chan []byte) bool {
		select {
		case child <- message:
			return true
		default:
			close(child)
			return false
		}
	})
}

func (f *feeds) keepIfLocked(repo wal.Repo, keep func(chan []byte) bool) {
	f.children[repo] = slices.DeleteFunc(f.children[repo], func(child chan []byte) bool { return !keep(child) })
	if len(f.children[repo]) == 0 {
		delete(f.children, repo)
		delete(f.swaps, repo)
	}
}

// SpreadRecord passes on a record that may soon be committed.
func (s *Set) SpreadRecord(repo wal.Repo, key string, data []byte) {
	if s.blocks.Remember(key, data) {
		s.feeds.send(repo, func() []byte {
			return append(wal.AppendField([]byte{messageRecord}, []byte(key)), data...)
		})
		if r := s.peek(repo); r != nil {
			r.log.index.NoteRecord(key, data)
		}
	}
}

// KeepRecord keeps the file of a record that this server is writing, for the peers who will need its packs.
func (s *Set) KeepRecord(key string, file []byte) { s.blocks.RememberOwn(key, file) }

// spreadHead passes on a head that has been committed.
func (s *Set) spreadHead(repo wal.Repo, head commit.Head) {
	s.feeds.sendHead(repo, head)
	s.learn(repo, head)
}

// SpreadOwnHead tells the replica and the peers of a head that this server has written, or read as their committer.
func (s *Set) SpreadOwnHead(repo wal.Repo, head commit.Head) {
	if s.feeds.fed(repo) && s.hasManyReplicas(repo) {
		s.feeds.withhold(repo, head)
	} else {
		s.feeds.sendHead(repo, head)
	}
	s.learn(repo, head)
	s.config.Peers.Hint(string(repo), uint64(head.Index.Position))
}

func (s *Set) hasManyReplicas(repo wal.Repo) bool {
	return len(s.config.Peers.WarmPeers(string(repo))) > manyReplicas
}

func (s *Set) learn(repo wal.Repo, head commit.Head) {
	if r := s.peek(repo); r != nil {
		r.log.learn(head)
		r.log.stayConfirmed()
	}
}

func (s *Set) serveFeed(ctx context.Context, _ cluster.Member, body []byte, w io.Writer) error {
	repo, err := wal.ParseRepo(string(body))
	if err != nil {
		return err
	}
	child := s.feeds.join(repo)
	s.chooseParent(repo)
	defer s.chooseParent(repo)
	defer s.feeds.leave(repo, child)
	for {
		select {
		case message, ok := <-child:
			if !ok {
				return errors.New("fell too far behind")
			}
			if _, err := w.Write(message); err != nil {
				return err
			}
		case <-ctx.Done():
			return nil
		case <-s.feeding.Done():
			return nil
		}
	}
}

func (s *Set) chooseParent(repo wal.Repo) {
	if r := s.peek(repo); r != nil {
		r.log.feed.chooseParent()
	}
}

// StopFeeding ends the streams to peers, which would otherwise never end.
func (s *Set) StopFeeding() { s.stopFeeding() }

// readFeed takes in a parent's messages, and passes them on, until it fails.
func (s *Set) readFeed(ctx context.Context, repo wal.Repo, parent cluster.Member) error {
	stream, err := s.config.Peers.Stream(ctx, parent, feedCall, []byte(repo))
	if err != nil {
		return err
	}
	defer stream.Close()
	heard, stop := s.watchdog.WatchStream(func() { s.findStopped(ctx, repo, parent) })
	defer stop()
	for r := bufio.NewReader(stream); ; {
		size, err := binary.ReadUvarint(r)
		if err != nil {
			return err
		}
		if size == 0 || size > maxMessageBytes {
			return fmt.Errorf("message of %d bytes", size)
		}
		message := make([]byte, size)
		if _, err := io.ReadFull(r, message); err != nil {
			return err
		}
		heard()
		if err := s.receive(repo, message[0], message[1:]); err != nil {
			return err
		}
	}
}

// findStopped pings those who can have stalled a feed. Otherwise each server of a fleet
// would make one of its own pushes wait to find out that the committer has stopped.
func (s *Set) findStopped(ctx context.Context, repo wal.Repo, parent cluster.Member) {
	var pings sync.WaitGroup
	pings.Go(func() { s.watchdog.Alive(parent) })
	peers := s.config.Peers
	for tried := (cluster.Member{}); ctx.Err() == nil; {
		ranked := peers.Rank(string(repo))
		if len(ranked) == 0 || ranked[0] == tried || ranked[0] == peers.Self() || s.watchdog.Alive(ranked[0]) {
			break
		}
		tried = ranked[0]
	}
	pings.Wait()
	s.chooseParent(repo)
}

func (s *Set) receive(repo wal.Repo, kind byte, body []byte) error {
	switch kind {
	case messageRecord:
		key, data, err := wal.CutField(body)
		if err == nil {
			s.SpreadRecord(repo, string(key), data)
		}
		return err
	case messageHead:
		head, err := commit.ParseHead(body)
		if err == nil {
			s.spreadHead(repo, head)
		}
		return err
	case messagePreview:
		return s.spreadPreview(repo, body)
	}
	return fmt.Errorf("message of unknown kind %d", kind)
}
