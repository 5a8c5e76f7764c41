package server

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
)

type ruled struct {
	*buckettest.Memory
	rules func() bucket.Rules
}

func (r ruled) Rules(context.Context) (bucket.Rules, error) { return r.rules(), nil }

func TestLifecycleRuleThatIsAddedLaterIsSeen(t *testing.T) {
	var isAdded, isSeen atomic.Bool
	atSite(t, func(s *site) {
		s.rules = func() bucket.Rules {
			if !isAdded.Load() {
				return bucket.Rules{}
			}
			isSeen.Store(true)
			return bucket.Rules{Lifecycle: []bucket.LifecycleRule{{ID: "tidy", Expires: true}}}
		}
		s.start().create(openRepo)
		isAdded.Store(true)
		time.Sleep(time.Hour)
	})
	knownbug.ShowsIf(t, "completed-upload-is-not-looked-for", !isSeen.Load(), "no server has read the rule after an hour")
}
