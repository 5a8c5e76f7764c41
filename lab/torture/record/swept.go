package record

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"kedge.dev/kedge/lab/torture/history"
	"kedge.dev/kedge/lab/wire"
)

// A swept project is more than sockets and reading ahead hold. Each of its pushes has a version of
// files of these sizes: of less than a block, of a few, and of more than one read brings.
var sweptFileBytes = []int{100 << 10, 600 << 10, 3 << 20, 5 << 20}

const sweptPushes, sweptCommits = 5, 40

// SweptBlocks stops clones and fetches when their packs begin, has every pack replaced and swept, and lets
// them go on. Meanwhile peers' answers are spoiled, and some servers have next to no cache.
func (r *Recorder) SweptBlocks(ctx context.Context, cluster Cluster, d time.Duration) error {
	for i := range uint64(2) {
		if err := cluster.Strike(ctx, "tiny-cache", r.Seed+i, 0); err != nil {
			return err
		}
	}
	during, stop := context.WithCancel(ctx)
	spoiled := make(chan error)
	go func() { spoiled <- cluster.SpoilBlocks(during) }()
	rounds := 0
	run := func(round int) error {
		rounds++
		return r.newScript(ctx, "swept-", round).sweepUnderReaders(cluster, round%2 == 1)
	}
	err := inRounds(ctx, d, run)
	if err == nil && ctx.Err() == nil && rounds == 1 { // On a slow machine no round would have had its packs collected.
		err = run(1)
	}
	stop()
	return errors.Join(err, <-spoiled, cluster.CountOutlastedSweeps(ctx))
}

// sweepUnderReaders is one round. If the project's detour has expired the packs are collected, and otherwise merged.
func (s *script) sweepUnderReaders(cluster Cluster, expire bool) error {
	early := s.develop(s.firstCommit(), sweptCommits)
	detour := s.withLargeFiles(early)
	s.moveMainTo(detour, nil)
	tip := early
	for range sweptPushes {
		next := s.withLargeFiles(tip)
		s.moveMainTo(next, tip)
		tip = next
	}
	if expire {
		rest(s.ctx, s.Retain+2*time.Second)
	}
	reads := map[string]projectFetch{
		"swept-full":        {},
		"swept-depth-1":     {wantDepth: 1},
		"swept-far-fetch":   {have: early},
		"swept-deepen":      {have: tip, haveDepth: 1, wantDepth: (sweptPushes - 1) * sweptCommits},
		"swept-from-detour": {have: detour},
	}
	var begun, readers sync.WaitGroup
	swept, resume := context.WithCancel(s.ctx)
	for i, how := range slices.Sorted(maps.Keys(reads)) {
		for k := range 2 {
			reader, server := s.helper(2*i+k), s.URLs[(2*i+k)%len(s.URLs)]
			begun.Add(1)
			readers.Go(func() { reader.fetchAcross(swept, server, how, tip, reads[how], sync.OnceFunc(begun.Done)) })
		}
	}
	begun.Wait()
	err := cluster.CollectUnderClones(s.ctx, s.repo) // The readers want only what is live, so they must do without their packs.
	resume()
	readers.Wait()
	return err
}

// withLargeFiles returns a later commit, in which the last of the large files is new and the others are edited.
func (s *script) withLargeFiles(c *node) *node {
	for i, size := range sweptFileBytes {
		body := slices.Clone(c.file(i).small)
		if len(body) != size || i == len(sweptFileBytes)-1 {
			body = object{seed: [32]byte([]byte(s.newFile().id.String())), seedBytes: size}.body()
		}
		copy(body, c.id[:])
		c = s.commitNode(c.with(i, &node{object: newObject(wire.Blob, body)}), c)
	}
	return s.develop(c, sweptCommits)
}

// fetchAcross stops reading when the pack begins, until swept ends. No fault strikes its server, so
// an answer that has begun must be completed.
func (s *script) fetchAcross(swept context.Context, server, how string, tip *node, f projectFetch, begun func()) {
	defer begun()
	to, e := route{server: server, repo: s.repo}, &history.Event{Kind: history.Call, How: how, Promise: history.Exact}
	f.beforePack = func() {
		begun()
		rest(swept, maxDawdle)
		e.Resumed = history.Now()
	}
	fetch := s.fetchOf(tip, f)
	s.perform(to, e, func() error {
		err := fetch(to)
		if err != nil && e.Resumed != 0 {
			return wrong("%v", err)
		}
		return err
	})
}
