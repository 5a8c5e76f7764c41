package replica

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"kedge.dev/kedge/internal/base/random"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/wal"
)

// A server that can read the bucket but not write to it would look dead to a collector. So it has a peer write its marks.

const (
	// The body of markCall is a mark's key, a newline and its content. Its reply is the writer's tick. The body of unmarkCall is the key.
	markCall   = "mark"
	unmarkCall = "unmark"
	// Up to markHelpers peers are asked, each once the try before has failed or taken markPatience.
	markHelpers  = 3
	markPatience = time.Second
	// markTimeout bounds a peer's try. unmarkTimeout bounds the removal of a mark, which a server that is stopping waits for.
	markTimeout   = 10 * time.Second
	unmarkTimeout = 2 * time.Second
)

// A markWriter writes the marks of a server's long answers, and those that its peers ask for.
type markWriter struct {
	config *Config
	ctx    context.Context
	work   *sync.WaitGroup
	// heard is the tick of the last peer that wrote a mark for this server.
	heard atomic.Int64
}

func newMarkWriter(ctx context.Context, config *Config, work *sync.WaitGroup) *markWriter {
	w := &markWriter{config: config, ctx: ctx, work: work}
	config.Peers.Handle(markCall, func(ctx context.Context, from cluster.Member, body []byte) ([]byte, error) {
		_, err := w.serveMark(ctx, from, body)
		return strconv.AppendInt(nil, int64(config.Clock.Now().Tick()), 10), err
	})
	config.Peers.Handle(unmarkCall, w.serveUnmark)
	return w
}

func (w *markWriter) unmarkedTime() time.Duration {
	return min(w.config.Retain/markShare, maxUnmarkedTime)
}

func (w *markWriter) markGap() time.Duration {
	return max(tickInterval, min(w.config.Retain/markShare, maxMarkGap))
}

// tick dates a mark. A server that cannot read the bucket has only an old one of its own, by which each new mark would have lapsed.
func (w *markWriter) tick() wal.Tick {
	return max(w.config.Clock.Now().Tick(), wal.Tick(w.heard.Load()))
}

// mark reports whether the mark was written.
func (w *markWriter) mark(key, content string) bool {
	err := w.hereOrByPeer(w.ctx, markCall, key+"\n"+content, w.serveMark)
	if err != nil {
		w.config.Log.Debug("cannot mark a long answer", "key", key, "error", err)
	}
	return err == nil
}

// unmark does nothing if key is empty.
func (w *markWriter) unmark(key string) {
	if key == "" {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(w.ctx), unmarkTimeout)
	defer cancel()
	_ = w.hereOrByPeer(ctx, unmarkCall, key, w.serveUnmark) // A collection deletes those that have lapsed.
}

func (w *markWriter) serveMark(ctx context.Context, _ cluster.Member, body []byte) ([]byte, error) {
	key, content, _ := strings.Cut(string(body), "\n")
	if err := checkMark(key); err != nil {
		return nil, err
	}
	// An earlier build's list has no number, but begins with a key.
	if wal.OwnerOf(key).IsFileMark(key) && strings.HasPrefix(content, "0") {
		return nil, w.replaceList(ctx, key, content)
	}
	return nil, w.config.Bucket.Put(ctx, key, strings.NewReader(content), int64(len(content)))
}

// replaceList writes a mark of files unless a later one is there. It swaps, since a write that was given up can land at any time.
// Nothing else repeats a swap that has stalled.
func (w *markWriter) replaceList(ctx context.Context, key, content string) error {
	for patience := markPatience; ; patience *= 2 {
		present, info, err := w.config.Bucket.Get(ctx, key, bucket.Absent)
		if (err != nil && !errors.Is(err, bucket.ErrNotFound)) || string(present) >= content {
			return err
		}
		try, cancel := context.WithTimeout(ctx, patience)
		_, err = w.config.Bucket.Swap(try, key, info.Version, []byte(content))
		cancel()
		if err == nil || 2*patience > markTimeout {
			return err
		}
	}
}

func (w *markWriter) serveUnmark(ctx context.Context, _ cluster.Member, key []byte) ([]byte, error) {
	if err := checkMark(string(key)); err != nil {
		return nil, err
	}
	return nil, w.config.Bucket.Delete(ctx, string(key))
}

func checkMark(key string) error {
	if repo := wal.OwnerOf(key); repo == "" || !repo.IsMark(key) {
		return fmt.Errorf("%q is not the key of a mark", key)
	}
	return nil
}

// hereOrByPeer returns once this server or a peer has served a call, or all that were asked have failed.
func (w *markWriter) hereOrByPeer(ctx context.Context, call, body string, serve func(context.Context, cluster.Member, []byte) ([]byte, error)) (err error) {
	peers, self := w.config.Peers, w.config.Peers.Self()
	members := peers.Rank("")
	asked, first := []cluster.Member{self}, random.Below(max(1, len(members)))
	for i := 0; i < len(members) && len(asked) <= markHelpers; i++ {
		if m := members[(first+i)%len(members)]; m.Name != self.Name {
			asked = append(asked, m)
		}
	}
	var tries sync.WaitGroup
	defer tries.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ended := make(chan error, len(asked))
	try := func(m cluster.Member) (err error) {
		if m.Name == self.Name {
			_, err = serve(ctx, self, []byte(body))
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, markTimeout)
		defer cancel()
		reply, err := peers.Call(ctx, m, call, []byte(body))
		if tick, malformed := strconv.ParseInt(string(reply), 10, 64); malformed == nil {
			w.heard.Store(tick)
		}
		return err
	}
	for begun, failed := 0, 0; failed < len(asked); {
		var next <-chan time.Time
		if begun < len(asked) {
			m := asked[begun]
			tries.Go(func() { ended <- try(m) })
			begun, next = begun+1, time.After(markPatience)
		}
		select {
		case <-next:
		case errTry := <-ended:
			if errTry == nil {
				return nil
			}
			failed, err = failed+1, errors.Join(err, errTry)
		}
	}
	return err
}
