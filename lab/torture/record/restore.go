package record

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/torture/history"
)

// Each restore strikes idleRestores repositories that nobody is using, and busyRestores that are being pushed to.
const idleRestores, busyRestores = 12, 2

// pushStep is less than one write to storage takes.
const pushStep = 15 * time.Millisecond

// RestoreIndexes puts the indexes of some repositories back, under warm copies.
func (r *Recorder) RestoreIndexes(ctx context.Context, cluster Cluster, d time.Duration) error {
	return r.keepRestoring(ctx, cluster, d, func(repos []*ledger) (func() error, error) {
		var restores []func() error
		for _, l := range repos {
			restore, err := cluster.BackUpIndex(ctx, l.repo)
			if err != nil {
				return nil, err
			}
			restores = append(restores, restore)
		}
		return func() (err error) {
			for _, restore := range restores {
				err = errors.Join(err, restore())
			}
			return err
		}, nil
	})
}

// RestoreBucket puts the whole bucket back, under warm copies. No other load may run beside it.
func (r *Recorder) RestoreBucket(ctx context.Context, cluster Cluster, d time.Duration) error {
	for _, repo := range r.Repos {
		r.createMain(ctx, repo)
	}
	return r.keepRestoring(ctx, cluster, d, func(repos []*ledger) (func() error, error) {
		moved := []string{repos[0].repo + "-unborn"}
		for _, l := range repos {
			moved = append(moved, l.repo)
		}
		restore, err := cluster.BackUpBucket(ctx, moved...)
		// The restore undoes a repository's creation and a collection too.
		unborn := newLedger(&script{repos[0].actor, ctx, moved[0]})
		repos[len(repos)-1].collect()
		return func() error {
			unborn.listEverywhere()
			defer unborn.listEverywhere()
			defer unborn.moveThrough(anchorRef, nil, unborn.b)
			return restore()
		}, err
	})
}

// RestoreInMidPush puts the bucket back at each step of a repository's first push
// since the backup. Its index is then as the push found it, but its files are gone.
func (r *Recorder) RestoreInMidPush(ctx context.Context, cluster Cluster, d time.Duration) error {
	for _, repo := range r.Repos {
		r.createMain(ctx, repo)
	}
	return inRounds(ctx, d, func(round int) error {
		repos := r.newLedgers(ctx, round, idleRestores)
		restore, err := cluster.BackUpBucket(ctx)
		if err != nil {
			return err
		}
		together(repos, (*ledger).listEverywhere)
		var pushes sync.WaitGroup
		for _, l := range repos {
			pushes.Go(func() { l.createRefs("during", 1) })
			rest(ctx, pushStep)
		}
		err = restore()
		pushes.Wait()
		together(repos, func(l *ledger) {
			l.move(l.anyServer(), topicRef, l.a, l.c)
			l.collect()
			l.listEverywhere()
		})
		return err
	})
}

// RestoreParents puts back the indexes of repositories that have been forked since, and collects them.
func (r *Recorder) RestoreParents(ctx context.Context, cluster Cluster, d time.Duration) error {
	return inRounds(ctx, d, func(round int) error {
		parent := r.newLedgers(ctx, round, 1)[0]
		restore, err := cluster.BackUpIndex(ctx, parent.repo)
		if err != nil {
			return err
		}
		parent.moveThrough(topicRef, parent.a, parent.b)
		p := &proposal{family: newFamily(parent.repo+"-fork", anchorRef, topicRef)}
		p.setStored("fork", anchorRef, parent.a)
		p.setStored("fork", topicRef, parent.b)
		parent.changeRepository(p, func(server string) error {
			return parent.api(route{server: server, repo: parent.repo}, http.MethodPost, "/forks", fields{"name": p.family.repo}, nil)
		})
		if err := restore(); err != nil {
			return err
		}
		parent.moveThrough(topicRef, parent.a, parent.c)
		parent.collect()
		rest(ctx, r.Retain+time.Second)
		parent.collect() // The audit reads the fork.
		return nil
	})
}

func (r *Recorder) newLedgers(ctx context.Context, round, count int) (repos []*ledger) {
	for i := range count {
		repos = append(repos, newLedger(r.newScript(ctx, "restored-", round, "-", i)))
	}
	return repos
}

// backUp returns a function that restores the repositories.
type backUp func([]*ledger) (restore func() error, err error)

func (r *Recorder) keepRestoring(ctx context.Context, cluster Cluster, d time.Duration, backUp backUp) error {
	return inRounds(ctx, d, func(round int) error { return r.restoreOnce(ctx, cluster, round, backUp) })
}

func (r *Recorder) restoreOnce(ctx context.Context, cluster Cluster, round int, backUp backUp) error {
	repos := r.newLedgers(ctx, round, idleRestores+busyRestores)
	busy, stop := context.WithCancel(ctx)
	var pushers sync.WaitGroup
	defer pushers.Wait()
	defer stop()
	for _, l := range repos[idleRestores:] {
		pushers.Go(func() { l.keepBusy(busy, pusher) })
	}
	rest(ctx, busyTime)
	restore, err := backUp(repos)
	if err != nil {
		return err
	}
	together(repos, (*ledger).pushInVain)
	if err := restore(); err != nil {
		return err
	}
	if round%2 == 1 { // One copy is then warm only on its disk.
		if err := cluster.Strike(ctx, "kill", r.Seed+uint64(round), time.Second); err != nil {
			return err
		}
	}
	together(repos, (*ledger).pushOn)
	return nil
}

// pushInVain makes the changes that a restore will undo, and shows them to every server.
func (l *ledger) pushInVain() {
	l.moveThrough(topicRef, l.a, l.b)
	l.createRefs("before", l.random.IntN(3))
	l.uploadLFS(l.repo, l.b.text.body())
	for _, server := range l.URLs {
		l.fetch(route{server: server, repo: l.repo}, "just-listed", l.b)
	}
	l.listEverywhere()
	if l.chance(0.2) {
		l.moveThrough(topicRef, l.b, nil)
	}
}

// pushOn takes the restored log short of, up to or beyond the position that the
// copies had. It does so through one server, so that the others need not notice.
func (l *ledger) pushOn() {
	l.createRefs("after", l.random.IntN(7))
	l.listEverywhere()
	for _, server := range l.URLs {
		l.fetch(route{server: server, repo: l.repo}, "abandoned", l.b)
	}
	l.expect("revive-abandoned", history.Abandoned, func(to route) error {
		ctx, cancel := requestContext()
		defer cancel()
		return mustLack(history.Push, l.remote(to).PushOnArrival(ctx, []client.Update{{Ref: "refs/heads/revived", New: l.b.id}}, writes(pack(nil, nil))))
	})
	l.moveThrough(topicRef, l.a, l.c)
	uploaded := insist(l.ctx, func() *history.Event { return l.uploadLFS(l.repo, l.b.text.body()) })
	l.collect()
	l.listEverywhere()
	if uploaded {
		l.downloadLFS(l.repo, l.b.text.body())
	}
}

func (l *ledger) createRefs(name string, count int) {
	server := l.anyServer()
	for i := range count {
		// Some are too large to travel inside a record of the log.
		c := l.newCommit(nil, nil, l.random.IntN(3)/2*lineCommitBytes)
		insist(l.ctx, func() *history.Event { return l.move(server, fmt.Sprint(l.family.name, name, i), nil, c) })
	}
}

// collect returns how many objects a collection dropped. It is not recorded,
// since faults may rightly stop one, and it has no limit of time.
func (s *script) collect() (objects int) {
	lines, _ := transfer(http.MethodPost, s.anyServer()+"/api/v1/repos/"+s.repo+"/gc", s.Token, []byte("{}"))
	for line := range bytes.Lines(lines) {
		var result struct {
			Report struct {
				Garbage int `json:"garbage_objects"`
			}
		}
		if json.Unmarshal(line, &result) == nil {
			objects = result.Report.Garbage
		}
	}
	return objects
}

func writes(data []byte) func(io.Writer) error {
	return func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	}
}
