package standin

import (
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"kedge.dev/kedge/internal/dev/standin/control"
)

const (
	// prefixParts is the bucket and three parts of the key, as in
	// BUCKET/index/OWNER/NAME and BUCKET/data/OWNER/NAME.
	prefixParts = 4
	// burstBytes of a body move at once. At S3's rate that makes up for a timer
	// that fires a millisecond late.
	burstBytes = 128 << 10
)

// limits keeps requests within control.Limits.
type limits struct {
	mu      sync.Mutex
	current control.Limits
	// quotas has the prefixes that were used recently. One that is absent has a
	// second's worth of requests left.
	quotas map[quotaKey]*rate.Limiter
	pruned time.Time
}

type quotaKey struct {
	prefix string
	reads  bool
}

func (l *limits) get() control.Limits {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.current
}

func (l *limits) set(to control.Limits) error {
	if min(to.ConnectionBytes, to.PrefixReads, to.PrefixWrites) < 0 {
		return errors.New("limits must not be negative")
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.current, l.quotas = to, map[quotaKey]*rate.Limiter{}
	return nil
}

// admit reports whether req is within its prefix's limit, and if so counts it.
func (l *limits) admit(req *request) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	reads, perSecond := slices.Contains(control.Reads, req.op), l.current.PrefixWrites
	if reads {
		perSecond = l.current.PrefixReads
	}
	if perSecond == 0 || len(req.paths) == 0 {
		return true
	}
	now := time.Now()
	if now.Sub(l.pruned) > time.Second {
		maps.DeleteFunc(l.quotas, func(_ quotaKey, q *rate.Limiter) bool { return q.TokensAt(now) >= float64(q.Burst()) })
		l.pruned = now
	}
	parts := strings.Split(req.path(), "/")
	if l.current.Shards > 1 && strings.HasPrefix(req.path(), req.bucket+"/"+dataPrefix) {
		perSecond = max(1, perSecond/l.current.Shards)
	}
	key := quotaKey{strings.Join(parts[:min(len(parts), prefixParts)], "/"), reads}
	if l.quotas[key] == nil {
		l.quotas[key] = rate.NewLimiter(rate.Limit(perSecond), perSecond)
	}
	return l.quotas[key].AllowN(now, min(len(req.paths), perSecond))
}

// A pace slows the bodies of one exchange to a connection's rate.
type pace func(io.Reader) io.Reader

func (l *limits) newPace(ctx context.Context) pace {
	perSecond := l.get().ConnectionBytes
	if perSecond == 0 {
		return func(r io.Reader) io.Reader { return r }
	}
	limiter := rate.NewLimiter(rate.Limit(perSecond), burstBytes)
	return func(r io.Reader) io.Reader { return pacedReader{ctx, r, limiter} }
}

type pacedReader struct {
	ctx     context.Context
	reader  io.Reader
	limiter *rate.Limiter
}

// Read stops waiting once the client has left. What it sent still arrives.
func (p pacedReader) Read(buffer []byte) (int, error) {
	n, err := p.reader.Read(buffer[:min(len(buffer), burstBytes)])
	sleep(p.ctx, p.limiter.ReserveN(time.Now(), n).Delay())
	return n, err
}
