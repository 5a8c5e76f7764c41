package lfs

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/server/reply"
)

// What a subject uploaded to a free name is hidden from the others. If it offers such an object to the repository, it may
// no longer have the content. So the server makes that upload for it, from the hidden key.

// keepAliveGap is well within the 30 s of silence after which a client gives a batch up.
const keepAliveGap = 5 * time.Second

// ownHidden returns the keys of those objects that the repository shows only to the caller.
func (x *exchange) ownHidden(ctx context.Context, s *replica.Snapshot, oids []string) (map[string]wal.LFSKey, error) {
	if s.Life != wal.Alive || len(s.LFS.Unclaimed) == 0 {
		return nil, nil
	}
	keys, err := s.FindLFS(ctx, replica.LFSReader{By: x.caller.LFS().Uploader(), Uploads: true}, validOIDs(oids))
	maps.DeleteFunc(keys, func(_ string, key wal.LFSKey) bool { return !s.LFS.Hides(key) })
	return keys, err
}

// answerAfterSharing sends an answer, less the uploads that hidden objects can stand for.
func (x *exchange) answerAfterSharing(answer batchAnswer, from store) error {
	x.w.Stream(mediaType)
	if err := x.shareAll(x.r.Context(), answer.Objects, from); err != nil {
		x.w.Retract()
		return err
	}
	_ = reply.WriteJSON(x.w, answer) // A client that has gone needs no answer.
	return nil
}

func (x *exchange) shareAll(ctx context.Context, answers []objectAnswer, from store) error {
	if err := x.caller.BeginUpload(ctx); err != nil {
		return err
	}
	defer x.keepAlive()()
	shared := map[pointer]bool{}
	for i, a := range answers {
		key, isHidden := from.hidden[a.OID]
		if _, tried := shared[a.pointer]; isHidden && a.Actions != nil && !tried {
			var err error
			if shared[a.pointer], err = x.share(ctx, key, a.Size); err != nil {
				return err
			}
		}
		if shared[a.pointer] {
			answers[i] = objectAnswer{pointer: a.pointer}
		}
	}
	return nil
}

// share stores a hidden object again for all readers, unless it is lost, damaged, or of another size.
func (x *exchange) share(ctx context.Context, key wal.LFSKey, size int64) (done bool, _ error) {
	o, err := x.stat(ctx, key)
	if o == nil || o.size != size {
		return false, err
	}
	space := scratch.NewSpaceFor(ctx, x.caller.TempDir, size+1)
	defer space.Close()
	spool := space.Spool()
	if err := o.copyTo(ctx, spool, 0); errors.Is(err, errDamaged) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	_, err = x.add(ctx, key.OID, spool)
	return err == nil, err
}

// keepAlive sends blanks, which may precede JSON, until it is stopped.
func (x *exchange) keepAlive() (stop func()) {
	var ticking sync.WaitGroup
	done := make(chan struct{})
	ticking.Go(func() {
		for {
			select {
			case <-done:
				return
			case <-time.After(keepAliveGap):
				_ = x.w.Send([]byte(" ")) // If the client has gone, the context ends.
			}
		}
	})
	return func() {
		close(done)
		ticking.Wait()
	}
}
