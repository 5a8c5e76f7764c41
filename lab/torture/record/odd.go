package record

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/torture/history"
	"kedge.dev/kedge/lab/wire"
)

const (
	// manyBranches is more than a trimmed listing shows.
	manyBranches = 10_050
	// A clone with deepBranches of deepCommits each has more commits than Git names to a server.
	deepBranches, deepCommits = 40, 30
)

// OddRequests makes requests that are lawful but seldom seen, while a committer is killed and a cache is wiped.
func (r *Recorder) OddRequests(ctx context.Context, cluster Cluster, d time.Duration) error {
	gone, err := cluster.ShareBucket()
	if err != nil {
		return err
	}
	scripts := map[string]func(*script) bool{
		"sweep":     func(s *script) bool { return s.sweepSharedBucket(cluster, gone) },
		"mirror":    (*script).mirrorOverManyRefs,
		"deepen-v0": func(s *script) bool { return s.deepenMany("0") },
		"deepen-v2": func(s *script) bool { return s.deepenMany("2") },
	}
	for name, odd := range oddPacks {
		scripts[name] = func(s *script) bool { return s.pushOddPack(odd) }
	}
	var all sync.WaitGroup
	defer all.Wait()
	all.Go(func() { r.complete(ctx, d, scripts) })
	return errors.Join(cluster.Strike(ctx, "kill-committer", r.Seed, time.Second), cluster.Strike(ctx, "wipe-running", r.Seed, time.Second))
}

// sweepSharedBucket sweeps before and after a retention window, which is what the files of no repository last.
func (s *script) sweepSharedBucket(cluster Cluster, gone func() []string) bool {
	sweep := func(to route) error { return cluster.Command(s.ctx, to.server, "repo", "sweep") }
	swept := s.persist("sweep", "", sweep) && rest(s.ctx, s.Retain+time.Second) && s.persist("sweep", "", sweep)
	return swept && s.expect("after-sweeps", history.OwnKeys, func(route) error {
		if keys := gone(); len(keys) > 0 {
			return wrong("%v have gone", keys)
		}
		return nil
	})
}

// An oddPack holds a file in a form that a client could not read, if a server kept it and sent it on.
type oddPack func(stored object) (file object, pack []byte)

var oddPacks = map[string]oddPack{
	"empty-delta": func(stored object) (object, []byte) {
		empty := newObject(wire.Blob, nil)
		return empty, pack([]object{empty}, map[wire.ID]object{empty.id: stored})
	},
	"delta-of-itself": func(stored object) (object, []byte) {
		return stored, pack([]object{stored}, map[wire.ID]object{stored.id: stored})
	},
	"sent-twice": func(stored object) (object, []byte) {
		file := newObject(wire.Blob, append(stored.body(), '!'))
		return file, pack([]object{file, file}, map[wire.ID]object{file.id: stored})
	},
}

// pushOddPack sends a file that no ref reaches, which may be refused. Then main gains that
// file by an honest push, and must still be cloned and checked out, before a collection and after it.
func (s *script) pushOddPack(odd oddPack) bool {
	main, first := newFamily(s.repo, mainRef), s.newCommit(nil, nil, 20_000)
	push := func(how string, c *commit) bool {
		p := &proposal{family: main}
		p.setNew(how, mainRef, c, nil)
		return insist(s.ctx, func() *history.Event { return s.pushBlind(s.anywhere(s.repo), p) })
	}
	if !push("prepare", first) {
		return false
	}
	file, sent := odd(first.large)
	const ref = "refs/heads/odd"
	var e *history.Event
	insist(s.ctx, func() *history.Event {
		to := s.anywhere(s.repo)
		e = &history.Event{Kind: history.Push, How: "odd-pack", Updates: []history.Update{{Ref: ref, New: first.id.String()}}}
		s.perform(to, e, func() error {
			err := s.remote(to).PushOnArrival(s.ctx, []client.Update{{Ref: ref, New: first.id}}, writes(sent))
			if verdict := outcome(history.Push, err); verdict == history.Conflict || verdict == history.Missing {
				return errUnsent // It was refused for the pack's form, which no rule judges.
			}
			return err
		})
		return e
	})
	if e == nil || e.Outcome == history.Unknown {
		return false
	}
	next := &commit{parent: first, depth: 1}
	tree := newObject(wire.Tree, slices.Concat([]byte("100644 file\x00"), file.id[:], []byte("100644 large\x00"), first.large.id[:]))
	next.objects = []object{file, tree, next.seal(tree, s.name)}
	if !push("after-odd-pack", next) {
		return false
	}
	checkOut := func(to route) error {
		return inFolder(s.ctx, func(git client.Git) error {
			return s.git(git, "clone", "--quiet", "--template=", s.remote(to).WithPassword(), "clone")
		})
	}
	ok := s.persist("check-out", "", checkOut)
	s.collect()
	return s.persist("check-out", "", checkOut) && ok
}

// mirrorOverManyRefs makes the pushes in which Git acts on what it is shown. One that succeeds must have done it all.
func (s *script) mirrorOverManyRefs() bool {
	old := s.newCommit(nil, nil, 0)
	next := s.newCommit(old, nil, 0)
	const matching = "refs/heads/matching"
	updates := []client.Update{{Ref: matching, New: old.id}, {Ref: "refs/heads/pruned/one", New: old.id}, {Ref: "refs/heads/stale", New: old.id}}
	// The client has most of the refs too, since the git program takes minutes to delete so many.
	local := fmt.Appendf(nil, "%v %s\n%v %s\n", old.id, mainRef, next.id, matching)
	for i := range manyBranches {
		ref := fmt.Sprint("refs/heads/many/", i)
		updates, local = append(updates, client.Update{Ref: ref, New: old.id}), fmt.Appendf(local, "%v %s\n", old.id, ref)
	}
	create := func(updates ...client.Update) bool {
		return s.expect("prepare", "", func(to route) error {
			return s.remote(to).PushOnArrival(s.ctx, updates, writes(pack(old.objects, nil)))
		})
	}
	return create(client.Update{Ref: mainRef, New: old.id}) && create(updates...) && s.inFolder(func(git client.Git) bool {
		err := git.Feed(s.ctx, writes(pack(next.since(nil), nil)), "unpack-objects", "-q")
		if errors.Join(err, os.WriteFile(filepath.Join(git.Dir, "packed-refs"), local, 0o644)) != nil {
			return false
		}
		for _, push := range []struct {
			how  string
			args []string
			left int
		}{
			{"matching", []string{":"}, manyBranches + 4},
			{"prune", []string{"--prune", "refs/heads/pruned/*:refs/heads/pruned/*"}, manyBranches + 3},
			{"mirror", []string{"--mirror"}, manyBranches + 2},
		} {
			pushed := s.persist("push-"+push.how, "", func(to route) error {
				return s.git(git, append([]string{"push", "--quiet", s.remote(to).WithPassword()}, push.args...)...)
			})
			done := pushed && s.persist("after-"+push.how, history.Mirrored, func(to route) error {
				refs, err := s.remote(to).Refs(s.ctx, everything)
				if err == nil && (len(refs) != push.left || refs[matching] != next.id) {
					return wrong("there are %d refs for %d, and %s is %v for %v", len(refs), push.left, matching, refs[matching], next.id)
				}
				return err
			})
			if !done {
				return false
			}
		}
		return true
	})
}

// deepenMany deepens a shallow clone of many branches, all but one of which a later fetch has made long.
func (s *script) deepenMany(protocol string) bool {
	return s.inFolder(func(source client.Git) bool {
		date, clone := 1700000000, below(source, "clone")
		grow := func(branches, commits int, first bool) bool {
			var stream bytes.Buffer
			for b := range branches {
				for c := range commits {
					date++
					fmt.Fprintf(&stream, "commit refs/heads/b%d\ncommitter T <t@example.com> %d +0000\ndata 0\n", b, date)
					if c == 0 && !first {
						fmt.Fprintf(&stream, "from refs/heads/b%d^0\n", b)
					}
				}
			}
			return source.Feed(s.ctx, writes(stream.Bytes()), "fast-import", "--quiet") == nil &&
				s.persist("prepare", "", func(to route) error { return s.git(source, "push", "--quiet", "--all", s.remote(to).WithPassword()) })
		}
		fetch := func(to route, flags ...string) error {
			return s.git(clone, slices.Concat([]string{"-c", "protocol.version=" + protocol, "fetch", "--quiet", s.remote(to).WithPassword(), "refs/*:refs/*"}, flags)...)
		}
		if _, err := client.InitBare(s.ctx, clone.Dir); err != nil {
			return false
		}
		ok := grow(deepBranches+1, deepCommits/3, true) && s.expect("prepare", "", func(to route) error { return fetch(to, "--depth=3") }) &&
			grow(deepBranches, deepCommits, false) && s.expect("prepare", "", func(to route) error { return fetch(to) })
		return ok && s.expect("deepen-many-v"+protocol, history.Deepens, func(to route) error {
			before, beforeErr := clone.Run(s.ctx, "rev-list", "--all")
			fetchErr := fetch(to, "--deepen=1")
			after, afterErr := clone.Run(s.ctx, "rev-list", "--all")
			if err := errors.Join(beforeErr, fetchErr, afterErr); err != nil {
				return err
			}
			lost := slices.ContainsFunc(strings.Fields(before), func(id string) bool { return !strings.Contains(after, id) })
			if lost || len(after) <= len(before) {
				return wrong("the clone had %d commits, and has %d", len(strings.Fields(before)), len(strings.Fields(after)))
			}
			return nil
		})
	})
}
