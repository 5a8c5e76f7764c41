package commit

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/fence"
	"kedge.dev/kedge/internal/log/wal"
)

// A swap proves only that the index was unchanged. A store that is rolled back between a file's write and that swap may have the same
// index, and not the file. So whoever has written a record or a page reads it back once it is linked, and keeps its bytes until then.
// If the log needs the file and the store does not have it, the writer stores it again and holds the repository.
//
// No push waits for a look, unless that has missed. A carried record needs none before its answer, since the index has its bytes.
const (
	lookTimeout = 10 * time.Second
	// maxLookBytes bounds the files that one server is looking for. If reads hang, later ones get no look.
	maxLookBytes = 2 * wal.MaxProposalBytes
)

// A file is one whose write the store has confirmed to this server.
type file struct {
	key  string
	data []byte
}

// filesOf leaves out stored records, which their senders look for.
func filesOf(repo wal.Repo, batches []*batch, p *page) (files []file) {
	for _, b := range batches {
		if !b.stored() {
			files = append(files, file{b.record.Link(repo).Key, b.data})
		}
	}
	if p != nil {
		files = append(files, file{p.link.Key, p.Encode()})
	}
	return files
}

// missing returns the files that the store lacks, has damaged, or will not show because of a stop. Any other failure proves nothing.
func (s store) missing(ctx context.Context, files []file) (missed []file) {
	ctx, cancel := context.WithTimeout(ctx, lookTimeout)
	defer cancel()
	isMissed := make([]bool, len(files))
	inParallel(len(files), func(i int) {
		f := files[i]
		if !s.looking.TryAcquire(int64(len(f.data))) {
			return
		}
		defer s.looking.Release(int64(len(f.data)))
		stored := make([]byte, len(f.data))
		err := s.config.Bucket.ReadAt(ctx, f.key, stored, 0)
		isMissed[i] = (err == nil && !bytes.Equal(stored, f.data)) ||
			errors.Is(err, bucket.ErrNotFound) || errors.Is(err, bucket.ErrMismatch) || fence.MayBeStop(err)
	})
	for i, f := range files {
		if isMissed[i] {
			missed = append(missed, f)
		}
	}
	return missed
}

// judge fails if files that a look has missed are lost. It has then tried to store them again, and to hold the repository.
//
// One wrong answer holds nothing, so it looks again. Nor does a miss by itself: this server may have been paused while the
// file was swept. But a file that has left the log never returns, so one that a later index leads to was needed at the miss.
func (s store) judge(ctx context.Context, missed []file) error {
	if missed = s.missing(ctx, missed); len(missed) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, lookTimeout)
	defer cancel()
	f := fence.Of(s.config.Bucket)
	index, lost, err := s.needed(ctx, missed)
	if err == nil && len(lost) > 0 {
		s.config.Log.Error("the store has dropped or damaged a write that it had confirmed", "repo", s.repo, "key", lost[0].key)
		for _, l := range lost {
			err = errors.Join(err, s.config.Bucket.Put(ctx, l.key, bytes.NewReader(l.data), int64(len(l.data))))
		}
		err = cmp.Or(f.HoldForLoss(ctx, s.repo, index, lost[0].key), err)
		missed = lost
	} else if !errors.Is(err, wal.ErrHeld) && !fence.MayBeStop(err) {
		return nil
	}
	for _, m := range missed {
		_ = f.PutBack(ctx, s.repo, err, m.key, bytes.NewReader(m.data), int64(len(m.data))) // If this fails, the file is reported as lost.
	}
	return err
}

// needed reads the index, and returns those of the files that a cold start from it would read.
func (s store) needed(ctx context.Context, files []file) (*wal.Index, []file, error) {
	head, err := s.readHead(ctx, Head{})
	if err != nil {
		return nil, nil, err
	}
	records, links, err := head.Index.RecordsAfter(ctx, head.Index.Checkpoint.Fingerprint(), func(ctx context.Context, page bucket.Link) ([]byte, error) {
		if i := slices.IndexFunc(files, func(f file) bool { return f.key == page.Key }); i >= 0 {
			return files[i].data, nil
		}
		return bucket.Read(ctx, s.config.Bucket, page)
	})
	for _, record := range records {
		links = append(links, record.Link(s.repo))
	}
	return head.Index, slices.DeleteFunc(slices.Clone(files), func(f file) bool {
		return !slices.ContainsFunc(links, func(l bucket.Link) bool { return l.Key == f.key })
	}), err
}

// lookFor is missing and judge.
func (s store) lookFor(ctx context.Context, files []file) error {
	return s.judge(ctx, s.missing(ctx, files))
}

// lookForStored looks for a record that this server has sent a committer the link of.
func (s *Service) lookForStored(repo wal.Repo, record file) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() == nil {
		s.work.Go(func() {
			_ = guard.Run(func() error { return s.storeOf(repo, bucket.HedgeIf(false)).lookFor(s.ctx, []file{record}) }) // It is logged.
		})
	}
}

// A look runs beside the next swap, if there is one.
type look struct {
	files, missed []file
}

func (m *machine) look(files []file) {
	if len(files) > 0 {
		m.looks++
		m.start(&look{files: files})
	}
}

// lookBeforeLettingGo is for a swap that drops the bytes of this committer's last record, whose look may be seconds old.
func (m *machine) lookBeforeLettingGo() {
	record, carried := m.head.Index.Carried()
	if carried && m.head.Index.Nonce == m.lastNonce && m.looks == 0 {
		m.look([]file{{record.Link(m.repo).Key, record.Carried}})
	}
}

func (l *look) run(ctx context.Context, s store) { l.missed = s.missing(ctx, l.files) }

func (l *look) apply(m *machine) {
	m.looks--
	if len(l.missed) > 0 {
		m.judging++
		m.start(&judgement{missed: l.missed})
	}
}

// Until a judgement ends, no swap begins and none is answered.
type judgement struct {
	missed []file
	err    error
}

func (j *judgement) run(ctx context.Context, s store) { j.err = s.judge(ctx, j.missed) }

func (j *judgement) apply(m *machine) {
	m.judging--
	m.stale = m.stale || j.err != nil
	if w := m.unanswered; w != nil {
		m.unanswered = nil
		w.err = cmp.Or(w.err, j.err)
		w.apply(m)
	}
}
