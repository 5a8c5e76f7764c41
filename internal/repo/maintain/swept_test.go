package maintain

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	longest "kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/pktline"
	"kedge.dev/kedge/internal/git/upload"
	"kedge.dev/kedge/internal/git/upload/history"
	"kedge.dev/kedge/internal/git/upload/packer"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/derive"
	"kedge.dev/kedge/internal/repo/jobs"
	"kedge.dev/kedge/internal/repo/push"
)

// These tests sweep the packs from under a cold server, at each of its reads of the bucket.

// A checkout is a commit of folders of files. Its first folder has the files that take several blocks.
type checkout struct {
	id      git.ID
	folders [16][48]object
	trees   [17]object
	// unsent is what has been made since the last push, with each edit as a delta.
	unsent []object
}

// These files are large blobs.
const longFile, shortFile = 0, 45

func (c *checkout) set(folder, file int, o object) {
	c.folders[folder][file] = o
	c.unsent = append(slices.Clip(c.unsent), o)
}

func (c *checkout) edit(folder, file, seed, bytes int) {
	c.set(folder, file, c.folders[folder][file].edited(string(blob(seed, bytes).body)))
}

// resendLarge edits the large files and sends them whole, so that a merge could make deltas of the versions before.
func (c *checkout) resendLarge(line string) {
	for _, file := range []int{longFile, shortFile} {
		c.set(0, file, object{kind: git.TypeBlob, body: c.folders[0][file].edited(line).body})
	}
}

func (c *checkout) commit() {
	tree := func(i int, mode git.Mode, entries []object) {
		var body []byte
		for n, o := range entries {
			body = git.TreeEntry{Mode: mode, Name: fmt.Appendf(nil, "%02d", n), ID: o.id()}.Append(hashtest.Hash, body)
		}
		if old := c.trees[i]; !bytes.Equal(body, old.body) {
			c.trees[i] = object{kind: git.TypeTree, body: body}
			if old.body != nil {
				c.trees[i].base = &old
			}
			c.unsent = append(slices.Clip(c.unsent), c.trees[i])
		}
	}
	for i := range c.folders {
		tree(i, git.ModeFile, c.folders[i][:])
	}
	tree(len(c.folders), git.ModeTree, c.trees[:len(c.folders)])
	body := fmt.Appendf(nil, "tree %v\n", c.trees[len(c.folders)].id())
	if !c.id.IsZero() {
		body = fmt.Appendf(body, "parent %v\n", c.id)
	}
	made := object{kind: git.TypeCommit, body: append(body, "author A <a@example.com> 1 +0000\ncommitter A <a@example.com> 1 +0000\n\nwork\n"...)}
	c.id = made.id()
	c.unsent = append(c.unsent, made)
}

// grow adds commits, one in ten of which adds much to a file of the first folder.
func (c *checkout) grow(seed, commits int) {
	for i := seed; i < seed+commits; i++ {
		for k := range 5 {
			c.edit(1+(i+3*k)%15, i%48, 100*i+k, 40)
		}
		if i%10 == 0 {
			c.edit(0, 1+i/10%4, 100*i+9, 20<<10)
		}
		c.commit()
	}
}

func (c *checkout) send() change {
	defer func() { c.unsent = nil }()
	return change{id: c.id, objects: c.unsent}
}

// A project is a repository with derived files and an expired detour, on which live deltas rest.
type project struct {
	first              git.ID
	early, detour, tip checkout
	detoured           change
	// stages has the bucket at first, after a merge has turned the deltas round, and after a collection.
	stages [3]backup
	// source has all that was pushed.
	source *gittest.Repo
}

func newProject(t *testing.T) *project {
	p := &project{source: gittest.New(t)}
	var c checkout
	for i := range c.folders {
		for k := range c.folders[i] {
			c.set(i, k, blob(1<<20+100*i+k, 200))
		}
	}
	c.folders[0][longFile], c.folders[0][shortFile] = blob(1, 5*pack.BlockBytes), blob(7, 3*pack.BlockBytes)
	c.unsent[longFile], c.unsent[shortFile] = c.folders[0][longFile], c.folders[0][shortFile]
	c.commit()
	p.first = c.id
	c.grow(0, 20)
	p.early = c
	c.grow(20, 280)
	imported := c.send()

	p.detour = c
	p.detour.set(0, 47, blob(2, 3*pack.BlockBytes/4))
	p.detour.set(0, 46, blob(3, 2*pack.BlockBytes))
	p.detour.grow(1000, 70)
	p.detoured = p.detour.send()

	c.folders = p.detour.folders // The amended commit edits all that the detour did.
	c.trees = p.detour.trees
	for i := range c.folders {
		for k, o := range c.folders[i] {
			if slices.ContainsFunc(p.detoured.objects, func(sent object) bool { return bytes.Equal(sent.body, o.body) }) {
				c.edit(i, k, 4, 40)
			}
		}
	}
	c.resendLarge("second")
	c.commit()
	c.grow(300, 10)
	amended := c.send()
	c.resendLarge("third")
	c.grow(310, 10)
	last := c.send()
	p.tip = c

	for _, sent := range []change{imported, p.detoured, amended, last} {
		p.source.Pipe(packOf(sent.objects), "index-pack", "--stdin", "--fix-thin")
	}
	inWorld(t, func(w *world) {
		s := w.start()
		j := s.newJob(s.repo, 1, nil)
		defer j.Close()
		s.push("main", git.ID{}, imported)
		s.push("topic", git.ID{}, change{id: p.first})
		s.push("main", imported.id, p.detoured)
		must(0, errors.Join(derive.SnapshotPack(w.Context(), j.Job, true), j.derive(w.Context(), true)))
		s.push("main", p.detoured.id, amended)
		w.outliveRetention()
		s.push("main", amended.id, last)
		must(0, j.Checkpoint(w.Context()))
		if kinds := s.state().Derived; len(kinds) < 2 {
			w.Fatalf("want a derived file of each kind, and have %v", kinds)
		}
		p.stages[0] = w.image()

		must(0, errors.Join(j.Step(w.Context(), jobs.TaskFold, merger{j}.fold), merger{j}.mergeAll(w.Context()), j.Checkpoint(w.Context())))
		s.closeAndSweep()
		s.checkCovered()
		p.stages[1] = w.image()

		s.gc()
		if s.stores(p.detour.id) {
			w.Fatal("the detour has not been collected")
		}
		p.stages[2] = w.image()
	})
	return p
}

func (w *world) image() backup {
	image := backup{}
	for _, o := range must(w.bucket.List(w.Context(), "", "", 1<<30)) {
		image[o.Key], _, _ = w.bucket.Get(w.Context(), o.Key, bucket.Absent)
	}
	return image
}

// turn does to the bucket what the primary did between two stages.
func (w *world) turn(from, to backup) {
	for key, data := range to {
		if !bytes.Equal(from[key], data) {
			must(0, w.bucket.Put(w.Context(), key, bytes.NewReader(data), int64(len(data))))
		}
	}
	for key := range from {
		if to[key] == nil {
			must(0, w.bucket.Delete(w.Context(), key))
		}
	}
}

// atEveryRead has a cold server answer a request again and again. Its n'th read of the bucket, and all
// after it, wait for the next stage. If there is a third, that comes a few reads later.
func (p *project) atEveryRead(t *testing.T, request func(*server)) {
	// A small cache has lost most of what was read ahead by the time that it is needed.
	const small = 12 * pack.BlockBytes
	for _, c := range []struct {
		stages     []int
		cacheBytes int64
	}{{[]int{0, 1}, 0}, {[]int{0, 2}, small}, {[]int{0, 1, 2}, small}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			var missed atomic.Int64
			atEveryStep(t, func(w *world, n int) bool {
				w.turn(nil, p.stages[0])
				s := w.startWith(func(_ *server, config *replica.Config) {
					config.Cache = must(cache.Open(w.TempDir(), c.cacheBytes))
					w.Cleanup(func() { _ = config.Cache.Close() })
				})
				reached := p.turnAt(s, n, c.stages, &missed)
				request(s)
				return reached()
			})
			if missed.Load() == 0 {
				t.Error("no read has met a swept pack")
			}
		})
	}
}

// turnAt counts the reads that miss a pack. It turns nothing once the server has written, or reached has been called.
func (p *project) turnAt(s *server, n int, stages []int, missed *atomic.Int64) (reached func() bool) {
	var (
		mu           sync.Mutex
		reads, stage int
		over         bool
	)
	s.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
		mu.Lock()
		defer mu.Unlock()
		over = over || isWrite(call)
		if !over && stage+1 < len(stages) && reads == n+stage*(4+n%9) {
			s.turn(p.stages[stages[stage]], p.stages[stages[stage+1]])
			stage++
		}
		reads++
		err := apply()
		if errors.Is(err, bucket.ErrNotFound) && wal.KindOf(call.Key) == wal.KindPack {
			missed.Add(1)
		}
		return err
	})
	return func() bool {
		mu.Lock()
		defer mu.Unlock()
		over = true // Reading ahead outlasts the request.
		return stage > 0
	}
}

// served is a snapshot as a fetch by id needs it.
type served struct {
	*replica.Snapshot
	ctx context.Context
}

func (served) DefaultBranch() string                          { return "refs/heads/main" }
func (served) Ref(string) (git.Ref, bool, error)              { return git.Ref{}, false, nil }
func (served) Refs(_, _ string) iter.Seq2[git.Ref, error]     { return func(func(git.Ref, error) bool) {} }
func (served) RangeVersion(_, _ string) ([]byte, bool, error) { return nil, false, nil }
func (served) TagsVersion() uint64                            { return 0 }
func (served) BeginLongListing() error                        { return nil }
func (s served) Objects() *pack.Set                           { return s.Snapshot.Objects(s.ctx) }

func (s served) SnapshotPack() packer.Snapshot { return s.Snapshot.SnapshotPack(s.ctx).Snapshot }

// fetch answers a request of protocol v2 that is under way, and so cannot be begun again.
func (s *server) fetch(lines []string) ([]byte, error) {
	body := append(pktline.Append(nil, "command=fetch\n"), pktline.Delim...)
	for _, line := range slices.Concat([]string{"thin-pack", "ofs-delta"}, lines, []string{"done"}) {
		body = pktline.Append(body, line+"\n")
	}
	request := must(upload.ReadRequest(bytes.NewReader(append(body, pktline.Flush...)), 2))
	uploads := upload.NewServer(s.TempDir(), 64<<20)
	defer uploads.Close()
	var answer bytes.Buffer
	r := s.replicas.Open(s.repo)
	defer r.Close()
	err := r.WithSnapshot(s.Context(), r.Confirm, func() bool { return true }, func(snap *replica.Snapshot) error {
		return uploads.Serve(s.Context(), &answer, served{snap, s.Context()}, request, snap.UploadCache())
	})
	return answer.Bytes(), err
}

// accept has Git take an answer, without keeping it, and find all that a commit needs.
func accept(client *gittest.Repo, scratch string, answer []byte, want git.ID) error {
	had, _ := os.ReadFile(filepath.Join(client.Dir, ".git", "shallow")) // A full clone has none.
	shallow, lines, inPack := strings.Fields(string(had)), pktline.NewReader(bytes.NewReader(answer)), false
	var data []byte
	for {
		_, line, err := lines.Next()
		if errors.Is(err, io.EOF) {
			break
		}
		switch word, id, _ := strings.Cut(strings.TrimSpace(string(line[:min(len(line), 80)])), " "); {
		case err != nil || word == "ERR" || (inPack && len(line) > 0 && line[0] == byte(pktline.BandError)):
			return fmt.Errorf("the answer ends with %q: %w", line, cmp.Or(err, io.ErrUnexpectedEOF))
		case inPack && len(line) > 0 && line[0] == byte(pktline.BandData):
			data = append(data, line[1:]...)
		case word == "packfile":
			inPack = true
		case word == "shallow":
			shallow = append(shallow, id)
		case word == "unshallow":
			shallow = slices.DeleteFunc(shallow, func(other string) bool { return other == id })
		}
	}
	defer os.RemoveAll(scratch)
	must(0, os.MkdirAll(filepath.Join(scratch, "pack"), 0o700))
	must(0, os.WriteFile(filepath.Join(scratch, "shallow"), []byte(strings.Join(append(shallow, ""), "\n")), 0o600))
	client.Env = []string{
		"GIT_OBJECT_DIRECTORY=" + scratch, "GIT_SHALLOW_FILE=" + filepath.Join(scratch, "shallow"),
		"GIT_ALTERNATE_OBJECT_DIRECTORIES=" + filepath.Join(client.Dir, ".git", "objects"),
	}
	_, err := client.Try(data, "index-pack", "--stdin", "--strict", "--fix-thin")
	if err == nil {
		_, err = client.Try(nil, "rev-list", "--objects", "--quiet", want.String())
	}
	return err
}

func TestPacksAreSweptAtEveryReadOfAFetch(t *testing.T) {
	longest.Test(t)
	long(t)
	p := newProject(t)
	for name, c := range map[string]struct {
		has       git.ID
		shallow   bool
		lines     []string
		mayBeTold *regexp.Regexp
	}{
		"clone":                   {},
		"depth 1":                 {lines: []string{"deepen 1"}},
		"far fetch":               {has: p.early.id},
		"deepen":                  {has: p.tip.id, shallow: true, lines: []string{"deepen 100", "deepen-relative"}},
		"fetch from the detour":   {has: p.detour.id},
		"depth 1 from the detour": {has: p.detour.id, shallow: true, lines: []string{"deepen 1"}},
		"full history from the detour": { // It asks for the detour's parents, which have expired.
			has: p.detour.id, shallow: true, lines: []string{fmt.Sprint("deepen ", history.AllHistory)},
			mayBeTold: regexp.MustCompile("not our ref|outlived the retention window"),
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			client, lines := gittest.New(t), append(c.lines, "want "+p.tip.id.String())
			switch {
			case c.shallow:
				client.Git("fetch", "--depth=1", p.source.Dir, c.has.String())
				lines = append(lines, "shallow "+c.has.String(), "have "+c.has.String())
			case !c.has.IsZero():
				client.Git("fetch", p.source.Dir, c.has.String())
				lines = append(lines, "have "+c.has.String(), "have "+p.early.id.String())
			}
			scratch, accepted := filepath.Join(t.TempDir(), "objects"), map[git.ID]bool{}
			p.atEveryRead(t, func(s *server) {
				answer, err := s.fetch(lines)
				if sum := hashtest.Sum(git.TypeBlob, answer); err == nil && !accepted[sum] {
					err = accept(client, scratch, answer, p.tip.id)
					accepted[sum] = err == nil
				}
				if err != nil && (c.mayBeTold == nil || !c.mayBeTold.MatchString(err.Error())) {
					s.Error(err)
				}
			})
		})
	}
}

// The reader's replica has missed so much that it starts again from a checkpoint, and no longer knows the clone's position.
func TestSlowCloneOutlastsARebuildOfItsReplica(t *testing.T) {
	inWorld(t, func(w *world) {
		primary, reader := w.start(), w.start()
		l := primary.litter()
		reader.with(func(_ *propose.Proposer, clone *replica.Snapshot) {
			var flood sync.WaitGroup
			for range wal.Window / 8 {
				flood.Go(func() {
					for range 9 {
						primary.log(wal.Entry{Revoke: &wal.Revoke{}})
					}
				})
			}
			flood.Wait()
			primary.gc()
			if reader.state().Continues(clone.State) {
				w.Fatal("the replica still knows the clone's position")
			}
			if err := read(clone.Objects(w.Context()), l.main); err != nil {
				w.Error(err)
			}
		})
	})
}

func TestPacksAreSweptAtEveryReadOfAPush(t *testing.T) {
	longest.Test(t)
	long(t)
	p := newProject(t)
	thin := p.tip
	thin.edit(0, longFile, 5, 40)
	thin.grow(2000, 40)
	reviving := p.detour
	reviving.edit(0, 46, 6, 40)
	reviving.grow(3000, 10)
	for name, c := range map[string]struct {
		change
		mayBeRefused bool
	}{
		"thin":                       {change: thin.send()},
		"far back":                   {change: change{id: p.early.id}},
		"sends the detour again":     {change: change{reviving.id, slices.Concat(p.detoured.objects, reviving.unsent)}},
		"rests on the detour unsent": {change: reviving.send(), mayBeRefused: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p.atEveryRead(t, func(s *server) {
				err := s.tryPush("topic", p.first, c.id, c.objects...)
				if refusal, ok := errors.AsType[*push.Refusal](err); ok && refusal.BadPack && c.mayBeRefused {
					return
				}
				if err == nil {
					s.start().with(func(_ *propose.Proposer, snap *replica.Snapshot) { err = read(snap.Objects(s.Context()), c.id) })
				}
				if err != nil {
					s.Error(err)
				}
			})
		})
	}
}

func TestColdPrimaryPausedAtEveryStepWhileARivalCollects(t *testing.T) {
	t.Parallel()
	atEveryStep(t, func(w *world, n int) bool {
		cold, rival := w.start(), w.start()
		l := rival.litter()
		reached := cold.pauseAt(n, anyCall, func() { rival.replaceEverything(&l) })
		cold.gc()
		defer w.checkFreed()
		defer func() { w.check(l.main) }()
		return reached()
	})
}

// The backup needs files that the later log had done with. No server can call a deletion back, so verify must name the file.
func TestVerifyFindsWhatADeletionTakesAfterARollback(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.litter()
		backup, pack := w.bucket.Copy(), s.state().Packs[0].Link
		deletesPack := func(c buckettest.Call) bool { return c.Op == buckettest.Delete && c.Key == pack.Key }
		reached := s.pauseAt(0, deletesPack, func() { w.bucket.Become(backup.Copy()) })
		_, err := s.GC(w.Context(), testRepo, Options{}, nil)
		if !reached() {
			w.Fatalf("the pack was not swept: %v", err)
		}
		_, err = w.start().Verify(w.Context(), testRepo, func(string) {})
		named := regexp.MustCompile(`data/\S+`).FindString(fmt.Sprint(err)) // The deletion has other keys too.
		if bucket.Look(w.Context(), w.bucket, named) == nil || bucket.Look(w.Context(), backup, named) != nil {
			w.Errorf("verify gives %v, want it to name a file that only the backup has", err)
		}
	})
}
