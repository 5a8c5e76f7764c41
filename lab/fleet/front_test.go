package fleet

import (
	"context"
	"sync"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/dev/standin/control"
)

// A front stands for lab/front: each block of a file crosses to a machine once. It has a channel for each, closed when that has come.
type front struct{ blocks sync.Map }

type blockID struct {
	key    string
	number int64
}

func (s store) carryThroughFront(ctx context.Context, key string, offset int64, bytes int) {
	least := time.After(time.Duration(bytes) * time.Second / time.Duration(control.S3Limits.ConnectionBytes))
	var own, all []chan struct{}
	for n := offset / bucket.BlockBytes; n*bucket.BlockBytes < offset+int64(bytes); n++ {
		came, known := s.host.front.blocks.LoadOrStore(blockID{key, n}, make(chan struct{}))
		all = append(all, came.(chan struct{}))
		if !known {
			own = append(own, came.(chan struct{}))
		}
	}
	for range own {
		piece := min(bytes, bucket.BlockBytes)
		clock.Sleep(ctx, max(s.linkOf(key).take(int(float64(piece)*s.bill.setting.weight())), s.host.in.take(piece)))
	}
	for _, came := range own {
		close(came)
	}
	for _, came := range all {
		<-came
	}
	<-least
}
