package rewrite_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/prune"
	"kedge.dev/kedge/internal/git/rewrite"
	"kedge.dev/kedge/internal/git/upload/history"
	"kedge.dev/kedge/internal/git/upload/packer"
)

// A story is a list of packs under random pushes, merges and collections. Its files have few
// versions, so that they recur, and its pushes are checked against lists that are out of date.
// So objects are stored many times, as deltas in opposite directions.
type story struct {
	*testing.T
	*rand.Rand
	files []*pack.File
	// earlier is the lists since the last collection, against any of which a push may be checked.
	earlier [][]*pack.File
	// made is the objects of each commit, with the commit last, and parents is their parents.
	made    map[*object][]*object
	parents map[*object][]*object
	tips    [4]*object
	// copies makes half of the merges verbatim.
	copies bool
}

func (s *story) version() *object {
	return newObject(git.TypeBlob, fmt.Append(noise(1, 600+s.IntN(60)*20), s.IntN(3)), nil)
}

// closure returns all that some commits reach, some of it twice.
func (s *story) closure(commits ...*object) (objects []*object) {
	for seen := map[*object]bool{nil: true}; len(commits) > 0; commits = commits[1:] {
		if c := commits[0]; !seen[c] {
			seen[c] = true
			objects, commits = append(objects, s.made[c]...), append(slices.Clip(commits), s.parents[c]...)
		}
	}
	return objects
}

func (s *story) commit(branch int) {
	parents := []*object{s.tips[branch]}
	if s.IntN(6) == 0 {
		parents = append(parents, s.tips[s.IntN(len(s.tips))])
	}
	parents = slices.Compact(slices.DeleteFunc(parents, func(c *object) bool { return c == nil }))
	a, b := s.version(), s.version()
	sub := treeOf(b, a, a, a, a, a)
	root := treeOf(a, b, b, b, b, b, sub)
	c := commitOf(root, fmt.Sprint(s.Uint64()), parents...)
	s.made[c], s.parents[c], s.tips[branch] = []*object{a, b, sub, root, c}, parents, c
}

func (s *story) push() {
	branch := s.IntN(len(s.tips))
	for range 1 + s.IntN(1+s.IntN(40)) {
		s.commit(branch)
	}
	live := pack.NewSet(nil, s.earlier[max(0, len(s.earlier)-1-s.IntN(4))]...)
	var objects, lacked []*object
	bases := map[git.Type][]*object{}
	for _, o := range s.closure(s.tips[branch]) {
		_, stored, _ := live.Find(o.id)
		if stored {
			bases[o.typ] = append(bases[o.typ], o)
		}
		if !stored || s.IntN(20) == 0 {
			lacked = append(lacked, o)
		}
	}
	s.Shuffle(len(lacked), func(i, k int) { lacked[i], lacked[k] = lacked[k], lacked[i] })
	for _, o := range lacked {
		entry, others := *o, bases[o.typ]
		if len(others) > 0 && s.IntN(60) > 0 {
			entry.base = others[len(others)-1] // Long chains.
			if s.IntN(30) == 0 {
				entry.base = others[s.IntN(len(others))]
			}
		}
		objects, bases[o.typ] = append(objects, &entry), append(others, o)
	}
	s.files = append(slices.Clip(s.files), gittest.Push(s, live, sent(objects...)).Files()[len(live.Files()):]...)
}

func (s *story) job(start int) rewrite.Job {
	job := rewrite.Job{Source: pack.NewSet(pack.NewCache(1<<20), s.files...), Before: pack.NewSet(nil, s.files[:start]...), Reverse: s.IntN(2) == 0}
	if tip := s.tips[s.IntN(2)]; tip != nil {
		job.Tip = tip.id
	}
	return job
}

func (s *story) merge(start, end int) {
	job := s.job(start)
	job.Forms, job.Count = rewrite.All(s.files[start:end])
	job.Verbatim = s.copies && s.IntN(2) == 0
	s.files = slices.Concat(s.files[:start], []*pack.File{gittest.Rewrite(s, job)}, s.files[end:])
}

func (s *story) collect(start, end int) {
	s.tips[1+s.IntN(len(s.tips)-1)] = nil
	job := s.job(start)
	condemned := make([]bool, len(s.files))
	for n := start; n < end; n++ {
		condemned[n] = true
	}
	inTurn := func(ctx context.Context, n int, work func(context.Context, int) error) (err error) {
		for i := 0; i < n && err == nil; i++ {
			err = work(ctx, i)
		}
		return err
	}
	rescued, err := prune.Rescue(s.Context(), prune.List{Source: job.Source, InParallel: inTurn}, condemned, func(yield func(git.ID, error) bool) {
		for _, id := range s.wants() {
			if !yield(id, nil) {
				return
			}
		}
	})
	s.must(err)
	var kept []*pack.File
	if job.Forms, job.Count = rescued.All(), rescued.Len(); job.Count > 0 {
		kept = append(kept, gittest.Rewrite(s, job))
	}
	s.files, s.earlier = slices.Concat(s.files[:start], kept, s.files[end:]), nil
}

func (s *story) wants() (ids []git.ID) {
	for _, tip := range s.tips {
		if tip != nil {
			ids = append(ids, tip.id)
		}
	}
	return ids
}

func (s *story) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

// check wants each start of the list to obey the order rule, and to hold all that it names.
func (s *story) check() {
	before := pack.NewSet(pack.NewCache(16 << 20))
	for _, f := range s.files {
		s.must(before.Verify(s.Context(), before, f, nil))
		before = before.With(f)
		for o, err := range f.All() {
			s.must(err)
			body, err := before.Body(o)
			s.must(err)
			s.must(prune.Links(hashtest.Hash, o.Type, nil, body, func(id git.ID) error {
				_, err := before.Get(id)
				return err
			}))
		}
	}
}

// serve has stock Git check a clone of some old commit, and then thin fetches of the tips, by both
// of the packer's plans. If the packs are a list, the first of them have a commit graph.
func (s *story) serve(files []*pack.File, isList bool) {
	set, client := pack.NewSet(nil, files...), gittest.New(s)
	if isList {
		set = gittest.WithGraphs(s, set, 0, 1+s.IntN(len(files)))
	}
	all := slices.DeleteFunc(s.closure(s.tips[:]...), func(o *object) bool { return o.typ != git.TypeCommit })
	var haves []git.ID
	for _, want := range append([]git.ID{all[s.IntN(len(all))].id}, s.wants()...) {
		var out bytes.Buffer
		graph := history.NewGraph(s.Context(), set, func() {})
		s.must(packer.Write(s.Context(), &out, packer.Spec{
			Objects: set, Graph: graph, Span: history.Span{Wants: []git.ID{want}, Haves: haves},
			Unshallow: haves[:min(len(haves), 1-s.IntN(2))], Thin: true, OffsetDeltas: s.IntN(4) > 0,
		}))
		client.Pipe(out.Bytes(), "index-pack", "--stdin", "--strict", "--fix-thin")
		client.Git("rev-list", "--objects", "--quiet", want.String())
		haves = append(haves, want)
	}
}

func TestRandomPushesMergesAndCollectionsLeaveASoundList(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := &story{T: t, Rand: rand.New(rand.NewPCG(seed, 0)), made: map[*object][]*object{}, parents: map[*object][]*object{}}
			s.copies = seed >= 12
			for range 40 {
				s.earlier = append(s.earlier, s.files)
				start := s.IntN(max(1, len(s.files)))
				switch draw := s.IntN(10); {
				case draw < 6 || len(s.files) == 0:
					s.push()
				case draw < 9:
					s.merge(start, start+1+s.IntN(len(s.files)-start))
				default:
					s.collect(start, start+1+s.IntN(len(s.files)-start))
				}
				s.check()
			}
			s.earlier = append(s.earlier, s.files)
			s.push()
			s.serve(s.files, true)
			// A replica serves from the old packs, and from those new ones that have arrived.
			old := s.files
			s.merge(0, (len(old)+1)/2)
			mixed := append(slices.Clone(old), s.files[0])
			s.Shuffle(len(mixed), func(i, k int) { mixed[i], mixed[k] = mixed[k], mixed[i] })
			s.serve(mixed, false)
		})
	}
}
