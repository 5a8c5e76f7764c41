package record

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/torture/history"
)

// mistakenRetain is the window that one server is given, where the others have a long one.
const mistakenRetain = time.Second

// WaysBack undeletes, fetches what was forced away, exports and imports. Meanwhile a committer is killed, the
// store gives wrong dates, and then a server comes back with too short a retention. The others' must outlast the drill.
func (r *Recorder) WaysBack(ctx context.Context, cluster Cluster, d time.Duration) error {
	var scripts sync.WaitGroup
	scripts.Go(func() {
		r.complete(ctx, d, map[string]func(*script) bool{
			"undelete":    (*script).undeleteAfterAPush,
			"busy-server": func(s *script) bool { return s.copyBusy(cluster, s.anyServer()) },
			"busy-bucket": func(s *script) bool { return s.copyBusy(cluster, "") },
			"there":       func(s *script) bool { return s.copyThereAndBack(cluster) },
		})
	})
	var killErr, conditionsErr error
	scripts.Go(func() { killErr = cluster.Strike(ctx, "kill-committer", r.Seed, time.Second) })
	scripts.Go(func() {
		if r.newScript(ctx, "unconditional").awaitBusy() {
			conditionsErr = cluster.CollectWithoutConditions(ctx, r.Repos[0])
		}
	})
	forceAway := func(name string, collect func(*script) bool) {
		r.complete(ctx, d/2, map[string]func(*script) bool{name: func(s *script) bool { return s.fetchForcedAway(collect) }})
	}
	forceAway("misdated", func(s *script) bool { return cluster.Misdate(ctx, func() { s.collect() }) == nil })
	err := cluster.ShortenRetention(ctx, r.Seed, mistakenRetain)
	forceAway("shortened", func(s *script) bool {
		s.collect()
		return s.persist("collect-in-bucket", "", func(route) error { return cluster.Command(ctx, "", "repo", "gc", s.repo) })
	})
	scripts.Wait()
	return errors.Join(err, killErr, conditionsErr)
}

// awaitBusy waits until the mixed load has created the busiest repository.
func (s *script) awaitBusy() bool {
	for len(s.list(s.anywhere(s.Repos[0]), newFamily(s.Repos[0], mainRef), mainRef).Refs) == 0 {
		if !rest(s.ctx, turnGap) {
			return false
		}
	}
	return true
}

// undeleteAfterAPush lets a push begin another repository under a deleted one's name, and collects before it undeletes.
func (s *script) undeleteAfterAPush() bool {
	l, content := newLedger(s), []byte(s.name)
	deletion, ok := l.deletion()
	ok = ok && insist(s.ctx, func() *history.Event { return s.uploadLFS(s.repo, content) }) &&
		insist(s.ctx, func() *history.Event { return l.deleteRepository(s.anyServer()) }) &&
		insist(s.ctx, func() *history.Event { return l.move(s.anyServer(), anchorRef, nil, l.b) })
	if !ok {
		return false
	}
	rest(s.ctx, (deletedWindows+1)*mistakenRetain)
	s.collect()
	back := &ledger{script: &script{s.actor, s.ctx, s.repo + "-back"}, family: newFamily(s.repo+"-back", anchorRef, topicRef)}
	ok = insist(s.ctx, func() *history.Event {
		// It is recorded as a push of all that was deleted.
		to, e := s.anywhere(back.repo), &history.Event{Kind: history.Push, How: "undelete", Promise: history.Undeleted}
		for _, u := range deletion.Updates {
			e.Updates = append(e.Updates, history.Update{Ref: u.Ref, New: u.Old})
		}
		s.perform(to, e, func() error {
			return s.api(route{server: to.server, repo: s.repo}, http.MethodPost, "/undelete", fields{"name": back.repo}, nil)
		})
		return e
	})
	back.listEverywhere()
	l.listEverywhere()
	return ok && back.expect("undeleted-lfs", history.Undeleted, func(to route) error { return s.checkLFS(to, content) })
}

// fetchForcedAway collects after the short window has passed. The rule whole holds the fetches to the long one.
func (s *script) fetchForcedAway(collect func(*script) bool) bool {
	l := newLedger(s)
	if l.move(s.anyServer(), topicRef, l.a, l.b).Outcome != history.OK || l.move(s.anyServer(), topicRef, l.b, l.c).Outcome != history.OK {
		return false
	}
	for range 2 { // The log learns the time from reads and changes.
		rest(s.ctx, 3*mistakenRetain/2)
		l.createRefs(fmt.Sprint("later-", s.random.Uint32(), "-"), 1)
	}
	ok := collect(s)
	for _, server := range s.URLs {
		s.fetch(route{server: server, repo: s.repo}, "forced-away", l.b)
	}
	return ok
}

// inFolder runs f in an empty repository.
func inFolder(ctx context.Context, f func(client.Git) error) error {
	dir, err := os.MkdirTemp("", "kedge-torture-git")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	git, err := client.InitBare(ctx, dir)
	if err != nil {
		return err
	}
	return f(git)
}

// inFolder reports what f does. If Git cannot run, the drill fails for want of f's requests.
func (s *script) inFolder(f func(client.Git) bool) (ok bool) {
	_ = inFolder(s.ctx, func(git client.Git) error { ok = f(git); return nil })
	return ok
}

func below(git client.Git, name string) client.Git {
	return client.Git{Dir: filepath.Join(git.Dir, name)}
}

// copyBusy exports the busiest repository, which counts as a listing of it, and imports that.
func (s *script) copyBusy(cluster Cluster, server string) bool {
	return s.awaitBusy() && s.inFolder(func(git client.Git) bool {
		exported := below(git, "export")
		e := &history.Event{Kind: history.List, How: "export-busy", Prefixes: []string{everything}}
		s.perform(route{server: server, repo: s.Repos[0]}, e, func() error {
			err := cluster.Command(s.ctx, server, "export", s.Repos[0], exported.Dir)
			e.End = history.Now()
			if err != nil {
				return err
			}
			if _, err := exported.Run(s.ctx, "fsck", "--strict", "--no-dangling"); err != nil {
				return fmt.Errorf("%w: %w", errWrong, err)
			}
			return collect(e, func(visit client.Visitor) error { return visitLocalRefs(s.ctx, exported, visit) })
		})
		return e.Outcome == history.OK && s.importFrom(cluster, exported) &&
			s.persist("compare-busy", history.Copied, func(to route) error { return s.compareClone(to, exported, below(git, "clone")) })
	})
}

func (s *script) importFrom(cluster Cluster, source client.Git) bool {
	return s.persist("import", "", func(to route) error { return cluster.Command(s.ctx, to.server, "import", s.repo, source.Dir) })
}

// git runs a command that asks a server.
func (s *script) git(git client.Git, args ...string) error {
	if _, err := git.Run(s.ctx, args...); err != nil {
		return readFailure(err)
	}
	return nil
}

func (s *script) compareClone(to route, source, clone client.Git) error {
	if err := os.RemoveAll(clone.Dir); err != nil {
		return err
	}
	if err := s.git(source, "clone", "--quiet", "--mirror", "--template=", s.remote(to).WithPassword(), clone.Dir); err != nil {
		return err
	}
	return s.compare(source, clone, "for-each-ref")
}

// compare fails unless a copy is sound, and each command says of it what it says of the source.
func (s *script) compare(source, copied client.Git, commands ...string) error {
	if _, err := copied.Run(s.ctx, "fsck", "--strict", "--no-dangling"); err != nil {
		return fmt.Errorf("%w: %w", errWrong, err)
	}
	for _, command := range commands {
		want, err := source.Run(s.ctx, strings.Fields(command)...)
		got, copyErr := copied.Run(s.ctx, strings.Fields(command)...)
		if err := errors.Join(err, copyErr); err != nil {
			return err
		}
		if got != want {
			return wrong("git %s says %.500q of the copy, and %.500q of its source", command, got, want)
		}
	}
	return nil
}

// pointerForms are ways to write a pointer, all of which git-lfs reads.
var pointerForms = []string{
	"version https://git-lfs.github.com/spec/v1\noid sha256:%x\nsize %d\n",
	"version https://git-lfs.github.com/spec/v1\r\noid sha256:%x\r\nsize %d\r\n",
	"\nversion https://git-lfs.github.com/spec/v1\noid sha256:%x\nsize %d\n",
	"version https://hawser.github.com/spec/v1\noid sha256:%x\nsize %d\n",
}

func lfsPath(git client.Git, content []byte) string {
	oid := fmt.Sprintf("%x", sha256.Sum256(content))
	return filepath.Join(git.Dir, "lfs", "objects", oid[:2], oid[2:4], oid)
}

// buildOddSource makes a repository with an LFS object for each form of pointer, an annotated tag,
// a symbolic branch, and a default branch that has no commit.
func (s *script) buildOddSource(git client.Git) (contents [][]byte, err error) {
	const who = "T <t@example.com> 1700000000 +0000"
	stream := "commit refs/heads/work\ncommitter " + who + "\ndata 0\n"
	for i, form := range pointerForms {
		content := fmt.Append(nil, s.name, " ", i)
		pointer, path := fmt.Sprintf(form, sha256.Sum256(content), len(content)), lfsPath(git, content)
		stream += fmt.Sprintf("M 100644 inline %d.bin\ndata %d\n%s\n", i, len(pointer), pointer)
		contents, err = append(contents, content), errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, content, 0o644))
	}
	stream += "tag v1\nfrom refs/heads/work\ntagger " + who + "\ndata 0\n"
	err = errors.Join(err, git.Feed(s.ctx, writes([]byte(stream)), "fast-import", "--quiet"))
	_, aliasErr := git.Run(s.ctx, "symbolic-ref", "refs/heads/alias", "refs/heads/work")
	_, headErr := git.Run(s.ctx, "symbolic-ref", "HEAD", "refs/heads/unborn")
	return contents, errors.Join(err, aliasErr, headErr)
}

// copyThereAndBack imports an odd repository and exports it. A command that succeeds must have left nothing out.
func (s *script) copyThereAndBack(cluster Cluster) bool {
	return s.inFolder(func(source client.Git) bool {
		contents, err := s.buildOddSource(source)
		if err != nil || !s.importFrom(cluster, source) {
			return false
		}
		imported := s.persist("compare-import", history.Copied, func(to route) error {
			for _, content := range contents {
				if err := s.checkLFS(to, content); err != nil {
					return err
				}
			}
			return s.compareClone(to, source, below(source, "clone"))
		})
		s.collect()
		exported := below(source, "export")
		export := func(to route) error {
			return errors.Join(os.RemoveAll(exported.Dir), cluster.Command(s.ctx, to.server, "export", s.repo, exported.Dir))
		}
		return s.persist("export", "", export) && s.expect("compare-export", history.Copied, func(route) error {
			for i, content := range contents {
				if got, _ := os.ReadFile(lfsPath(exported, content)); !bytes.Equal(got, content) {
					return wrong("the export lacks the LFS object of %q", pointerForms[i])
				}
			}
			return s.compare(source, exported, "for-each-ref", "symbolic-ref HEAD")
		}) && imported
	})
}
