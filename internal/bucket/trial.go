package bucket

import (
	"context"
	"crypto/rand"
	"time"
)

// TimeTrial returns how long a small write and a read of it take. A failure counts for the time that it took.
func TimeTrial(ctx context.Context, b Bucket) (took time.Duration, cleanUp func()) {
	p := probe{bucket: b, key: probePrefix + rand.Text()}
	begun := time.Now()
	if link, err := Write(ctx, b, p.key, []byte(p.key)); err == nil {
		_, _ = Read(ctx, b, link)
	}
	return time.Since(begun), func() { p.removeHastily(ctx, p.key) }
}
