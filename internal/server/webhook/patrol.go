package webhook

import (
	"context"
	"hash/maphash"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/base/random"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
)

// A commit may wake nobody: its swap had no answer, or its server died, or it was made with the bucket alone.
// But it always changes the index. So one server lists the indexes of the repositories that have hooks, a
// thousand to a request, and has those looked at that it has not yet seen caught up in their present version.
const (
	// patrolRankKey chooses that server.
	patrolRankKey = "webhook patrol"
	// After a round it rests for patrolGap, or for listGap for each listing if that is longer.
	// So the rate of requests has a bound, however many repositories are idle.
	patrolGap = 15 * time.Second
	listGap   = 500 * time.Millisecond
	// patrolChecks bounds the repositories that are looked at at once, and maxUnchecked those that wait.
	patrolChecks = 16
	maxUnchecked = 65536

	checkCall    = "hooks-check"
	checkTimeout = 5 * time.Second
	// caughtUpAnswer is the answer to a checkCall if no hook is behind.
	caughtUpAnswer = "caught up"
)

// A patrol is one round.
type patrol struct {
	*Service
	seed      maphash.Seed
	listings  int
	unchecked []bucket.Info

	// before counts how often earlier rounds have seen each version of an index caught up, by its hash.
	before map[uint64]uint8
	// seenLock guards seen, which is the same for the next round.
	seenLock sync.Mutex
	seen     map[uint64]uint8
}

func (s *Service) keepPatrolling() {
	var seen map[uint64]uint8
	seed := maphash.MakeSeed()
	for pause := patrolGap; clock.Sleep(s.ctx, pause); {
		if s.config.Peers.Rank(patrolRankKey)[0] != s.config.Peers.Self() {
			seen, pause = nil, patrolGap
			continue
		}
		p := &patrol{Service: s, seed: seed, before: seen, seen: make(map[uint64]uint8)}
		if err := p.run(); err == nil {
			seen = p.seen
		} else if s.ctx.Err() == nil {
			s.config.Log.Warn("cannot look for undelivered events yet", "error", err)
		}
		pause = max(patrolGap, time.Duration(p.listings)*listGap)
	}
}

func (p *patrol) run() error {
	defer p.checkAll()
	shared, err := p.config.SharedHooks(p.ctx, maxPause)
	if err != nil {
		return err
	}
	var prefixes []string
	for _, hook := range shared {
		prefixes = append(prefixes, wal.IndexPrefix+strings.TrimSuffix(hook.Repos, "*"))
	}
	slices.Sort(prefixes)
	if len(prefixes) > 0 && prefixes[0] == wal.IndexPrefix {
		return p.visitAll(wal.IndexPrefix)
	}
	for _, prefix := range slices.Compact(prefixes) {
		if err := p.visitAll(prefix); err != nil {
			return err
		}
	}
	return p.visitMarked()
}

// visitAll is for shared hooks, which have no markers.
func (p *patrol) visitAll(prefix string) error {
	for after := ""; ; {
		page, err := p.list(prefix, after)
		for _, index := range page {
			p.note(index)
		}
		if err != nil || len(page) < listKeys {
			return err
		}
		after = page[len(page)-1].Key
	}
}

func (p *patrol) visitMarked() error {
	var last wal.Repo
	for after := ""; ; {
		markers, err := p.list(wal.HookPrefix, after)
		if err != nil {
			return err
		}
		var keys []string
		for _, marker := range markers {
			if repo, _, err := parseMarker(marker.Key); err == nil && repo != last {
				keys, last = append(keys, repo.IndexKey()), repo
			}
		}
		slices.Sort(keys)
		if err := p.visit(keys); err != nil || len(markers) < listKeys {
			return err
		}
		after = markers[len(markers)-1].Key
	}
}

func (p *patrol) list(prefix, after string) ([]bucket.Info, error) {
	p.listings++
	return p.config.Bucket.List(p.ctx, prefix, after, listKeys)
}

// visit lists the indexes with some keys, which are sorted, and skips what lies far between them.
func (p *patrol) visit(keys []string) error {
	for len(keys) > 0 {
		page, err := p.list(wal.IndexPrefix, justBefore(keys[0]))
		if err != nil {
			return err
		}
		for _, index := range page {
			if _, wanted := slices.BinarySearch(keys, index.Key); wanted {
				p.note(index)
			}
		}
		if len(page) < listKeys {
			return nil
		}
		end := max(keys[0], page[len(page)-1].Key)
		keys = slices.DeleteFunc(keys, func(key string) bool { return key <= end })
	}
	return nil
}

// justBefore returns a text that sorts between an index's key and all earlier ones.
func justBefore(key string) string {
	n := len(key) - 1
	return key[:n] + string(rune(key[n]-1)) + "~"
}

func (p *patrol) hash(index bucket.Info) uint64 {
	type version struct {
		key      string
		version  bucket.Version
		size, at int64
	}
	return maphash.Comparable(p.seed, version{index.Key, index.Version, index.Size, index.Modified.UnixNano()})
}

func (p *patrol) note(index bucket.Info) {
	// If a listing has no versions, two writes within one tick of the store's clock can look like one.
	hash := p.hash(index)
	if times := p.before[hash]; times > 1 || (times == 1 && index.Version != "") {
		p.seen[hash] = times
		return
	}
	p.unchecked = append(p.unchecked, index)
	if len(p.unchecked) == maxUnchecked {
		p.checkAll()
	}
}

// checkAll goes in a random order, so that the same hooks do not always get an owner's last places.
func (p *patrol) checkAll() {
	var checks errgroup.Group
	checks.SetLimit(patrolChecks)
	for left := p.unchecked; len(left) > 0; left = left[1:] {
		i := random.Below(len(left))
		index := left[i]
		left[i] = left[0]
		checks.Go(func() error {
			// The state is read after the listing, so it has all that the listed version has.
			if repo := wal.Repo(strings.TrimPrefix(index.Key, wal.IndexPrefix)); p.hasNoHook(repo) || p.caughtUp(repo) {
				p.seenLock.Lock()
				defer p.seenLock.Unlock()
				p.seen[p.hash(index)] = p.before[p.hash(index)] + 1
			}
			return nil
		})
	}
	_ = checks.Wait() // One that has failed is not among those seen, so the next round has it again.
	p.unchecked = nil
}

// hasNoHook spares opening a repository that has had no event since a shared hook was made.
func (s *Service) hasNoHook(repo wal.Repo) bool {
	head, err := commit.ReadHead(s.ctx, s.config.Bucket, repo, commit.Head{})
	return err == nil && !head.Index.MaybeHooksOrExpiry
}

// caughtUp has a repository's senders started, by its first-ranked server if that answers, and reports whether it needs none.
func (s *Service) caughtUp(repo wal.Repo) bool {
	if first := s.config.Peers.Rank(string(repo))[0]; first != s.config.Peers.Self() {
		ctx, cancel := context.WithTimeout(s.ctx, checkTimeout)
		defer cancel()
		if answer, err := s.config.Peers.Call(ctx, first, checkCall, []byte(repo)); err == nil {
			return string(answer) == caughtUpAnswer
		}
	}
	caughtUp, _ := s.startSenders(repo) // After a failure it is false.
	return caughtUp
}

func (s *Service) checkForPeer(_ context.Context, _ cluster.Member, body []byte) ([]byte, error) {
	repo, err := wal.ParseRepo(string(body))
	if err != nil {
		return nil, err
	}
	if caughtUp, err := s.startSenders(repo); !caughtUp {
		return nil, err
	}
	return []byte(caughtUpAnswer), nil
}
