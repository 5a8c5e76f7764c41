package bucketcopy

import (
	"context"
	"errors"
	"sync"

	"kedge.dev/kedge/internal/log/level"
	"kedge.dev/kedge/internal/log/wal"
)

// A copiedLevel is a format level that the copy has, or that its source has been asked for in this pass.
type copiedLevel struct {
	mu     sync.Mutex
	format wal.Format
}

func (l *copiedLevel) set(format wal.Format) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.format = format
}

// copyLevelFor precedes the writing of an index of some format. The source may have been raised to that since the pass began,
// and servers on a copy of a lower level would not keep that format's rules.
func (c *Copier) copyLevelFor(ctx context.Context, format wal.Format) error {
	c.level.mu.Lock()
	defer c.level.mu.Unlock()
	if format <= c.level.format {
		return nil
	}
	for page, err := range c.pairs(ctx, span{prefix: level.Key}) {
		if err == nil && len(page) > 0 && page[0].from.Key == level.Key && !c.memo.meet(page[0]) {
			err = c.copyPlain(ctx, page[0])
		}
		if _, isHeld := errors.AsType[*heldError](err); err != nil && !isHeld { // Each pass reports the latter.
			return err
		}
	}
	c.level.format = format
	return nil
}
