package wal

import (
	"fmt"
	"strings"
	"time"
)

// ExpiryPrefix is where each fork with a lifetime has an empty key, in the order in which they end. So none needs a timer.
const ExpiryPrefix = "expiring/"

// An ExpiryNote says when to look at a fork. Only its log says whether its lifetime has passed.
type ExpiryNote struct {
	Due  Tick
	Repo Repo
	// Generation is the one in which the fork was to be made.
	Generation Generation
}

// Key is the note's.
func (n ExpiryNote) Key() string {
	return fmt.Sprintf("%s%020d-%d/%s", ExpiryPrefix, n.Due, n.Generation, n.Repo)
}

// ParseExpiryKey undoes [ExpiryNote.Key]. It reports false for any other key.
func ParseExpiryKey(key string) (n ExpiryNote, ok bool) {
	numbers, name, _ := strings.Cut(strings.TrimPrefix(key, ExpiryPrefix), "/")
	_, errNumbers := fmt.Sscanf(numbers, "%d-%d", &n.Due, &n.Generation)
	repo, errRepo := ParseRepo(name)
	n.Repo = repo
	return n, errNumbers == nil && errRepo == nil && n.Key() == key
}

// MaxLifetimeSeconds is over a century, and fits in a duration.
const MaxLifetimeSeconds = 1 << 32

// Lifetime returns how long after its birth a fork is deleted, or zero.
func (f *Facts) Lifetime() time.Duration {
	return time.Duration(min(f.Descent.LifetimeSeconds, MaxLifetimeSeconds)) * time.Second
}
