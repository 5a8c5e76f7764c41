package fitness

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"kedge.dev/kedge/internal/bucket"
)

// A trial is one run of a check, whose keys are all under its prefix. It remembers its
// first failure, and sends nothing after that.
type trial struct {
	ctx    context.Context
	bucket bucket.Bucket
	prefix string
	err    error
}

func (t *trial) require(ok bool, format string, args ...any) {
	if !ok && t.err == nil {
		t.err = fmt.Errorf(format, args...)
	}
}

// call sends a request, which must end with the error want, or succeed if that is nil.
func (t *trial) call(what string, want error, request func() error) {
	if t.err != nil {
		return
	}
	err := request()
	t.require(err != nil || want == nil, "%s succeeded, where the answer should be %q", what, want)
	t.require(errors.Is(err, want), "%w", err)
}

// together runs n parts of a check at once.
func (t *trial) together(n int, part func(t *trial, i int)) {
	parts := slices.Repeat([]trial{*t}, n)
	var running sync.WaitGroup
	for i := range parts {
		running.Go(func() { part(&parts[i], i) })
	}
	running.Wait()
	for _, p := range parts {
		t.require(p.err == nil, "%w", p.err)
	}
}

func (t *trial) put(key string, data []byte) {
	t.call("a write", nil, func() error { return t.bucket.Put(t.ctx, t.prefix+key, bytes.NewReader(data), int64(len(data))) })
}

func (t *trial) swap(key string, old bucket.Version, data []byte, want error) (version bucket.Version) {
	t.call("a swap", want, func() (err error) {
		version, err = t.bucket.Swap(t.ctx, t.prefix+key, old, data)
		return err
	})
	return version
}

func (t *trial) get(key string, known bucket.Version, want error) (data []byte, info bucket.Info) {
	t.call("a read", want, func() (err error) {
		data, info, err = t.bucket.Get(t.ctx, t.prefix+key, known)
		return err
	})
	return data, info
}

func (t *trial) readAt(key string, from, to int, want error) []byte {
	data := make([]byte, to-from)
	t.call("a read of a range", want, func() error { return t.bucket.ReadAt(t.ctx, t.prefix+key, data, int64(from)) })
	return data
}

func (t *trial) delete(keys ...string) {
	var full []string
	for _, key := range keys {
		full = append(full, t.prefix+key)
	}
	t.call("a deletion", nil, func() error { return t.bucket.Delete(t.ctx, full...) })
}

func (t *trial) wantContent(key string, want []byte) bucket.Info {
	data, info := t.get(key, bucket.Absent, nil)
	same := bytes.Equal(data, want) && info.Size == int64(len(want)) && info.Key == t.prefix+key
	t.require(same, "read %d bytes, %.20q, after writing %d, %.20q", info.Size, data, len(want), want)
	return info
}

func (t *trial) wantKeys(prefix, after string, limit int, want ...string) (found []bucket.Info) {
	if after != "" {
		after = t.prefix + after
	}
	t.call("a listing", nil, func() (err error) {
		found, err = t.bucket.List(t.ctx, t.prefix+prefix, after, limit)
		return err
	})
	var keys []string
	for _, o := range found {
		keys = append(keys, strings.TrimPrefix(o.Key, t.prefix))
	}
	t.require(slices.Equal(keys, want), "listed %d keys, %.100s, and not these %d: %.100s", len(keys), fmt.Sprint(keys), len(want), fmt.Sprint(want))
	return found
}

func randomBytes(n int) []byte {
	data := make([]byte, n)
	rand.Read(data)
	return data
}
