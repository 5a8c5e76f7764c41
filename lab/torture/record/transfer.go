package record

import (
	"context"
	"fmt"
	"io"
	"maps"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/torture/history"
	"kedge.dev/kedge/lab/wire"
)

const (
	// What is larger than spooledBytes passes through a server's disk.
	spooledBytes = 1 << 20
	// A push of longListRefs refs with names of longNameBytes is so large.
	longListRefs, longNameBytes = 5000, 180
	// longLists is how many such pushes go to one repository.
	longLists = 4
	// uploadPause is a client's rest before a push's last bytes, while the others lie on the disk.
	uploadPause = 100 * time.Millisecond
	// coldTime is long enough for every server to drop its copy.
	coldTime = 7 * time.Second
)

// Transfers sends what a server keeps on its disk before it acknowledges it, and reads that back.
func (r *Recorder) Transfers(ctx context.Context, _ Cluster, d time.Duration) error {
	var all sync.WaitGroup
	all.Go(func() { r.repeat(ctx, d, "lfs", 400*time.Millisecond, (*script).transferLFS) })
	all.Go(func() { r.repeat(ctx, d, "large", 600*time.Millisecond, (*script).transferPack) })
	all.Go(func() { r.repeat(ctx, d, "long", 3*time.Second, (*script).transferLongLists) })
	all.Wait()
	return nil
}

// TransfersAndRepairs adds LFS objects that are damaged in the bucket, and then pushed again.
func (r *Recorder) TransfersAndRepairs(ctx context.Context, cluster Cluster, d time.Duration) error {
	var all errgroup.Group
	all.Go(func() error { return r.Transfers(ctx, cluster, d) })
	r.repeat(ctx, d, "repair", time.Second, func(s *script) {
		all.Go(func() error { return s.repairLFS(cluster) })
	})
	return all.Wait()
}

func (s *script) repairLFS(cluster Cluster) error {
	content := s.newCommit(nil, nil, 1+s.random.IntN(spooledBytes)).large.body()
	upload := func() *history.Event { return s.uploadLFS(s.repo, content) }
	if !insist(s.ctx, upload) {
		return nil
	}
	if err := cluster.DamageLFS(s.ctx, s.repo); err != nil {
		return err
	}
	if insist(s.ctx, upload) {
		s.expect("lfs-repaired", history.Intact, func(to route) error { return s.checkLFS(to, content) })
	}
	return nil
}

func (s *script) spooledCommit() *commit {
	return s.newCommit(nil, nil, spooledBytes+s.random.IntN(4*spooledBytes))
}

func (s *script) transferLFS() {
	content := s.spooledCommit().large.body()
	if !insist(s.ctx, func() *history.Event { return s.uploadLFS(s.repo, content) }) {
		return
	}
	s.downloadLFS(s.repo, content)
	rest(s.ctx, coldTime)
	s.downloadLFS(s.repo, content)
}

func (s *script) transferPack() {
	l, c := newLedger(s), s.spooledCommit()
	if l.move(s.anyServer(), topicRef, l.a, c).Outcome == history.OK {
		s.fetch(s.anywhere(s.repo), "large", c)
		rest(s.ctx, coldTime)
		s.fetch(s.anywhere(s.repo), "large-and-cold", c)
	}
}

// transferLongLists pushes thousands of tags through servers that have no copy
// of a busy repository. That is too much for a history,
// so the script judges the listings itself.
func (s *script) transferLongLists() {
	c := s.newCommit(nil, nil, 0)
	push := func(to route, updates []client.Update, pause time.Duration) error {
		ctx, cancel := requestContext()
		defer cancel()
		return s.remote(to).PushOnArrival(ctx, updates, func(w io.Writer) error {
			time.Sleep(pause)
			return writes(pack(c.objects, nil))(w)
		})
	}
	warm := route{server: s.anyServer(), repo: s.repo}
	busy, stop := context.WithCancel(s.ctx)
	var others sync.WaitGroup
	defer others.Wait()
	defer stop()
	others.Go(func() {
		s.keepBusy(busy, func(s *script) func() {
			return func() {
				update := client.Update{Ref: fmt.Sprint("refs/heads/b", s.random.Uint64()), New: c.id}
				s.ask(warm.server, "keep-busy", "", func(to route) error { return push(to, []client.Update{update}, 0) })
			}
		})
	})
	rest(s.ctx, busyTime)
	// A push of unknown outcome is the last, so the tags must be one of two sets.
	acknowledged, sent := map[string]wire.ID{}, map[string]wire.ID{}
	for batch, server := range s.URLs[:min(len(s.URLs), longLists)] {
		var updates []client.Update
		for i := range longListRefs {
			name := fmt.Sprintf("refs/tags/%d/%s-%d", batch, strings.Repeat("n", longNameBytes), i)
			updates, sent[name] = append(updates, client.Update{Ref: name, New: c.id}), c.id
		}
		e := s.ask(server, "long-list", history.Intact, func(to route) error { return push(to, updates, uploadPause) })
		if e.Outcome == history.Unknown {
			break
		}
		if e.Outcome == history.OK {
			maps.Copy(acknowledged, sent)
		}
		sent = maps.Clone(acknowledged)
	}
	stop()
	s.expect("list-long", history.Intact, func(to route) error {
		ctx, cancel := requestContext()
		defer cancel()
		listed, err := s.remote(to).Refs(ctx, everything)
		if notFound(err) { // Every push may have been refused.
			err = nil
		}
		maps.DeleteFunc(listed, func(name string, _ wire.ID) bool { return strings.HasPrefix(name, "refs/heads/b") })
		if err == nil && !maps.Equal(listed, acknowledged) && !maps.Equal(listed, sent) {
			return wrong("the %d tags that are listed are not those that were pushed", len(listed))
		}
		return err
	})
}
