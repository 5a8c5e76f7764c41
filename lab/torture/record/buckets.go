package record

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/lab/torture/history"
)

const (
	// sharedNames are so many that a stranger who joined would commit for some.
	sharedNames = 16
	// Each of them gets at least leastTurns pushes beside each stranger, with turnGap between.
	leastTurns, turnGap = 3, 200 * time.Millisecond
	// partedBytes is more than goes to the store in one call.
	partedBytes = 17 << 20
)

// OtherBuckets pushes beside a server that was started on a copy of the bucket, where the same repositories are
// changed and deleted. Then one server's address for the bucket leads to another cluster's, and one's to an empty store.
func (r *Recorder) OtherBuckets(ctx context.Context, cluster Cluster, d time.Duration) error {
	return inRounds(ctx, d, func(round int) error {
		repos, seed := make([]*ledger, sharedNames), r.Seed+uint64(2*round)
		var prepared sync.WaitGroup
		for i := range repos {
			prepared.Go(func() { repos[i] = newLedger(r.newScript(ctx, "shared-", round, "-", i)) })
		}
		prepared.Wait()
		copied, another, empty := fmt.Sprint("copy-", round), fmt.Sprint("another-", round), fmt.Sprint("empty-", round)
		if err := cluster.CopyBucket(copied); err != nil {
			return err
		}
		copyErr := cluster.Stranger(ctx, copied, func(stranger string) {
			together(repos, func(l *ledger) {
				l.pushForAWhile("beside-copy", l.repo)
				l.change(stranger, "commit-in-copy", http.MethodPost, "/commits", writing("copy", "x", "a"))
				l.change(stranger, "delete-in-copy", http.MethodDelete, "", nil)
			})
		})
		together(repos, (*ledger).listEverywhere)
		anotherErr := cluster.Stranger(ctx, another, func(stranger string) {
			together(repos, func(l *ledger) {
				l.change(stranger, "prepare", http.MethodPut, "", fields{})
				l.change(stranger, "namesake", http.MethodPost, "/commits", writing("another", "x", "a"))
			})
		})
		toAnotherErr := cluster.Misdirect(ctx, seed, another, func() {
			together(repos, func(l *ledger) { l.pushForAWhile("to-another", l.repo) })
		})
		toEmptyErr := cluster.Misdirect(ctx, seed+1, empty, func() {
			together(repos, func(l *ledger) { l.pushForAWhile("to-empty", l.repo+"-new") })
		})
		together(repos, (*ledger).listEverywhere)
		return errors.Join(copyErr, anotherErr, toAnotherErr, toEmptyErr)
	})
}

// change makes a request of a stranger, which promises nothing. So a rejection is not recorded.
func (s *script) change(stranger, how, method, path string, body any) {
	s.ask(stranger, how, "", func(to route) error {
		if err := s.api(to, method, path, body, nil); rejection(err) == nil {
			return err
		}
		return errUnsent
	})
}

// pushForAWhile pushes to a new branch, and reads it.
func (s *script) pushForAWhile(branch, repo string) {
	f := newFamily(repo, "refs/heads/"+branch)
	for turn, end := 0, time.Now().Add(busyTime); (turn < leastTurns || time.Now().Before(end)) && rest(s.ctx, turnGap); turn++ {
		s.advance(s.anywhere(repo), f, 0)
		s.visit(f)
	}
}

// FalseAnswers pushes, uploads and lists while a gateway passes off other answers as the store's
// successes. Then every server is lost, and all that was acknowledged must be in the bucket.
func (r *Recorder) FalseAnswers(ctx context.Context, cluster Cluster, d time.Duration) error {
	var mu sync.Mutex
	uploads := map[*script][]byte{}
	upload := func(s *script, size int) bool {
		content := s.newCommit(nil, nil, size).large.body()
		ok := insist(ctx, func() *history.Event { return s.uploadLFS(s.repo, content) })
		if ok {
			mu.Lock()
			defer mu.Unlock()
			uploads[s] = content
		}
		return ok
	}
	err := cluster.FalsifyAnswers(ctx, func() {
		var large sync.WaitGroup
		defer large.Wait()
		large.Go(func() {
			r.complete(ctx, 0, map[string]func(*script) bool{
				"parted-lfs":  func(s *script) bool { return upload(s, partedBytes) },
				"parted-push": func(s *script) bool { return s.pushLarge("push-in-parts", partedBytes) },
			})
		})
		r.complete(ctx, d, map[string]func(*script) bool{
			"small-lfs":  func(s *script) bool { return upload(s, 1000) },
			"whole-push": func(s *script) bool { return s.pushLarge("push-whole", lineCommitBytes) },
			"listed":     (*script).findInListing,
		})
	})
	if err := errors.Join(err, cluster.Strike(ctx, "lose-every-server", r.Seed, 0)); err != nil {
		return err
	}
	var downloads errgroup.Group
	for s, content := range uploads {
		downloads.Go(func() error {
			if !s.persist("download-afterwards", history.Intact, func(to route) error { return s.checkLFS(to, content) }) {
				return fmt.Errorf("no server sends the LFS object that %s accepted", s.repo)
			}
			return nil
		})
	}
	return downloads.Wait()
}

// pushLarge begins a repository with one large file. The audit clones it.
func (s *script) pushLarge(how string, size int) bool {
	p := &proposal{family: newFamily(s.repo, mainRef)}
	p.setNew(how, mainRef, s.newCommit(nil, nil, size), nil)
	return insist(s.ctx, func() *history.Event { return s.pushBlind(s.anywhere(s.repo), p) })
}

// findInListing creates a repository, and looks for it in the list of repositories.
func (s *script) findInListing() bool {
	_, ok := s.begin(nil)
	return ok && s.expect("list-repositories", history.Listed, func(to route) error {
		for after := ""; ; {
			var page struct {
				Repos []struct{ Name string }
				Next  string
			}
			if err := exchange(http.MethodGet, to.server+"/api/v1/repos?prefix="+s.repo+after, s.Token, nil, &page); err != nil {
				return err
			}
			if slices.Contains(page.Repos, struct{ Name string }{s.repo}) {
				return nil
			}
			if page.Next == "" {
				return wrong("%s is not listed", s.repo)
			}
			after = "&after=" + page.Next
		}
	})
}
