package fork

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

// reopenings bounds how often a pin is read again, because another has swapped it.
const reopenings = 8

// A pin is one version of a [wal.Pin]. One that is not in the bucket has no version, and no files.
type pin struct {
	wal.Pin
	name wal.PinName
	info bucket.Info
}

// vouched returns the files that no sweep can be on its way to.
func (p pin) vouched() wal.FileSet {
	if p.State == wal.PinUnchecked {
		return wal.FileSet{}
	}
	return p.Files
}

// readPin also returns the version of one that is damaged.
func (s *Service) readPin(ctx context.Context, name wal.PinName) (pin, error) {
	p := pin{name: name}
	data, info, err := s.reads.get(ctx, s.Bucket, name.Key())
	if errors.Is(err, bucket.ErrNotFound) {
		return p, nil
	}
	if err == nil {
		p.info = info
		p.Pin, err = wal.DecodePin(data)
	}
	if err != nil {
		return p, fmt.Errorf("read %s: %w", name.Key(), err)
	}
	return p, nil
}

func isDamage(err error) bool {
	return errors.Is(err, wal.ErrFormat) && !errors.Is(err, wal.ErrVersion)
}

// swap stores p in place of the version that it was made from. If that has been replaced, it returns errOvertaken.
func (s *Service) swap(ctx context.Context, p *pin, state wal.PinState) (err error) {
	p.State, p.Files = state, p.Files.In(s.Replicas.Format())
	sent := time.Now()
	p.info.Version, err = bucket.SwapSurely(ctx, s.Bucket, p.name.Key(), p.info.Version, p.Encode())
	if errors.Is(err, bucket.ErrUnavailable) {
		s.Replicas.DoubtWritable(p.name.Owner, sent)
	}
	switch {
	case err == nil:
		return nil
	case ctx.Err() != nil || errors.Is(err, bucket.ErrUnavailable):
		return fmt.Errorf("write %s: %w", p.name.Key(), err)
	}
	return fmt.Errorf("%w (write %s: %s)", errOvertaken, p.name.Key(), err.Error()) // Whether it has landed or not, the next reader can tell.
}

// enrol writes a new membership.
func (s *Service) enrol(ctx context.Context, m wal.Membership) error {
	_, err := bucket.Write(ctx, s.Bucket, m.Key(), nil)
	return err
}

// isEnrolled reports whether a membership is in the bucket, and nobody has begun to delete it.
func (s *Service) isEnrolled(ctx context.Context, m wal.Membership) (bool, error) {
	mark, _, err := s.reads.get(ctx, s.Bucket, m.Key())
	if errors.Is(err, bucket.ErrNotFound) {
		return false, nil
	}
	return err == nil && len(mark) == 0, err
}

// relyOn returns the files that a pin keeps for a member which was enrolled before the call, for as long as it uses them.
func (s *Service) relyOn(ctx context.Context, name wal.PinName) (wal.FileSet, error) {
	for range reopenings {
		p, err := s.readPin(ctx, name)
		if isDamage(err) {
			return wal.FileSet{}, nil
		}
		if err == nil && p.State == wal.PinClosing {
			err = s.swap(ctx, &p, wal.PinLive)
		}
		if !errors.Is(err, errOvertaken) {
			return p.vouched(), err
		}
	}
	return wal.FileSet{}, errOvertaken
}

// join is enrol and then relyOn.
func (s *Service) join(ctx context.Context, m wal.Membership) (wal.FileSet, error) {
	if err := s.enrol(ctx, m); err != nil {
		return wal.FileSet{}, err
	}
	return s.relyOn(ctx, m.Pin)
}

// withdraw deletes memberships that no entry names, or ever will. If that fails, a collection of their owner will.
func (s *Service) withdraw(ctx context.Context, unused ...wal.Membership) {
	var keys []string
	for _, m := range unused {
		keys = append(keys, m.Key())
	}
	if len(keys) > 0 {
		_ = s.Bucket.Delete(ctx, keys...)
	}
}

// sharedReads lets those who want one key share the next read of it that begins. Every fork of a template, and every push to one, reads its pin.
type sharedReads struct {
	mu    sync.Mutex
	byKey map[string]*sharedRead
}

type sharedRead struct {
	// users and begun, which counts reads, are under the lock.
	users, begun int
	// The rest belongs to whoever has the turn. It is the answer to the read with that number.
	turn   *bucket.Line
	number int
	data   []byte
	info   bucket.Info
	err    error
}

func (s *sharedReads) get(ctx context.Context, b bucket.Bucket, key string) (data []byte, info bucket.Info, _ error) {
	s.mu.Lock()
	r := s.byKey[key]
	if r == nil {
		r = &sharedRead{turn: bucket.NewLine()}
		s.byKey[key] = r
	}
	r.users++
	before := r.begun
	s.mu.Unlock()
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		r.users--
		if r.users == 0 {
			delete(s.byKey, key)
		}
	}()
	err := r.turn.Do(ctx, func() (err error) {
		if r.number > before {
			data, info = r.data, r.info
			return r.err
		}
		s.mu.Lock()
		r.begun++
		number := r.begun
		s.mu.Unlock()
		data, info, err = b.Get(ctx, key, bucket.Absent, bucket.Recognize(func([]byte) bool { return true })) // Each key has a nonce.
		if ctx.Err() == nil {
			r.number, r.data, r.info, r.err = number, data, info, err
		}
		return err
	})
	return data, info, err
}
