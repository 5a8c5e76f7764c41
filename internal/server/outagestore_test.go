package server

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/bucket/retry"
)

// A failure is what a store does with a request.
type failure string

const (
	// A silent store holds a write, and applies it once the outage is over.
	silent    failure = "silent"
	erring    failure = "erring"
	throttled failure = "throttled"
	overQuota failure = "full"
	// A mute store applies a write, and never answers.
	mute failure = "mute"
)

// A storePart is the reads or the writes of the keys that have a prefix.
type storePart struct {
	prefix string
	writes bool
}

func (p storePart) String() string {
	return map[bool]string{false: "reads", true: "writes"}[p.writes] + " of " + strings.TrimSuffix(p.prefix, "/") + "*"
}

// An outage is the failure of some requests.
type outage struct {
	failure
	strikes func(key string, writes bool) bool
}

func (p storePart) failing(how failure) *outage {
	return &outage{how, func(key string, writes bool) bool { return writes == p.writes && strings.HasPrefix(key, p.prefix) }}
}

// A failingDriver is a store across a network, so that the server's own retries and timeouts run. It takes no upload in parts.
type failingDriver struct {
	retry.Driver
	store *buckettest.Memory

	mu     sync.Mutex
	outage *outage
	held   []func() error
	// used has the parts for which requests were sent.
	used map[storePart]bool
}

func newFailingDriver(store *buckettest.Memory) *failingDriver {
	return &failingDriver{store: store, used: map[storePart]bool{}}
}

// suffer begins an outage, or ends it if that is nil. It returns the parts that were used since it was last called.
func (d *failingDriver) suffer(o *outage) (used map[storePart]bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, write := range d.held {
		_ = write() // Nobody is waiting for it.
	}
	used = d.used
	d.outage, d.held, d.used = o, nil, map[storePart]bool{}
	return used
}

func (d *failingDriver) request(ctx context.Context, a *retry.Attempt, key string, writes bool, apply func() error) error {
	if a != nil {
		var finish func()
		ctx, finish = a.Watch(ctx, func() (time.Duration, bool) { return 0, false })
		defer finish()
	}
	if !clock.Sleep(ctx, 10*time.Millisecond) {
		return context.Cause(ctx)
	}
	var how failure
	d.mu.Lock()
	top, _, _ := strings.Cut(key, "/")
	d.used[storePart{"", writes}], d.used[storePart{top + "/", writes}] = true, true
	if d.outage != nil && d.outage.strikes(key, writes) {
		how = d.outage.failure
	}
	if how == silent && writes {
		d.held = append(d.held, apply)
	}
	d.mu.Unlock()
	switch how {
	case erring:
		return errors.New("500 InternalError")
	case throttled:
		return fmt.Errorf("%w: 503 SlowDown", retry.ErrNotNow)
	case overQuota:
		return retry.Final(fmt.Errorf("%w: 403 QuotaExceeded", bucket.ErrNoWrites))
	case mute:
		_ = apply() // The answer is lost.
		fallthrough
	case silent:
		<-ctx.Done()
		return context.Cause(ctx)
	}
	if err := apply(); err != nil {
		return retry.Final(err)
	}
	return nil
}

func (d *failingDriver) Get(ctx context.Context, a *retry.Attempt, key string, known bucket.Version, firstBytes int) (data []byte, info bucket.Info, _ bucket.Tag, err error) {
	err = d.request(ctx, a, key, false, func() (err error) {
		data, info, err = d.store.Get(ctx, key, known, bucket.FirstBytes(firstBytes))
		return err
	})
	return data, info, "", err
}

func (d *failingDriver) ReadAt(ctx context.Context, a *retry.Attempt, key string, dst []byte, offset int64) (bucket.Tag, error) {
	return "", d.request(ctx, a, key, false, func() error { return d.store.ReadAt(ctx, key, dst, offset) })
}

func (d *failingDriver) List(ctx context.Context, a *retry.Attempt, prefix, after, _ string, limit int) (page []bucket.Info, _ string, err error) {
	err = d.request(ctx, a, prefix, false, func() (err error) {
		page, err = d.store.List(ctx, prefix, after, limit)
		return err
	})
	return page, "", err
}

func (d *failingDriver) Uploads(ctx context.Context, a *retry.Attempt, prefix string, _ bucket.Upload) ([]bucket.Upload, bucket.Upload, error) {
	return nil, bucket.Upload{}, d.request(ctx, a, prefix, false, func() error { return nil })
}

func (d *failingDriver) Put(ctx context.Context, a *retry.Attempt, key string, body *io.SectionReader, _ bucket.Tag) error {
	data := must(io.ReadAll(io.NewSectionReader(body, 0, body.Size())))
	return d.request(ctx, a, key, true, func() error {
		_, err := bucket.Write(context.WithoutCancel(ctx), d.store, key, data)
		return err
	})
}

func (d *failingDriver) PutIf(ctx context.Context, a *retry.Attempt, key string, old bucket.Version, body *io.SectionReader, _ bucket.Tag) error {
	_, err := d.swap(ctx, a, key, old, must(io.ReadAll(io.NewSectionReader(body, 0, body.Size()))))
	return err
}

func (d *failingDriver) Swap(ctx context.Context, key string, old bucket.Version, body []byte) (bucket.Version, error) {
	return d.swap(ctx, nil, key, old, body)
}

func (d *failingDriver) swap(ctx context.Context, a *retry.Attempt, key string, old bucket.Version, body []byte) (bucket.Version, error) {
	landed := make(chan bucket.Version, 1)
	err := d.request(ctx, a, key, true, func() error {
		version, err := d.store.Swap(context.WithoutCancel(ctx), key, old, body)
		landed <- version
		return err
	})
	if err != nil {
		return bucket.Absent, err
	}
	return <-landed, nil
}

func (d *failingDriver) Delete(ctx context.Context, a *retry.Attempt, keys []string) error {
	return d.request(ctx, a, keys[0], true, func() error { return d.store.Delete(context.WithoutCancel(ctx), keys...) })
}

func (d *failingDriver) Rules(context.Context, *retry.Attempt) (bucket.Rules, error) {
	return bucket.Rules{}, nil
}

func (d *failingDriver) Address() string { return "memory" }
func (d *failingDriver) Close()          {}
