package reads

import (
	"fmt"
	"math/rand/v2"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/gen"
	"kedge.dev/kedge/lab/wire"
)

const (
	// How often a kind is repeated after its first time. Small reads need many.
	largeRepeats, mediumRepeats, smallRepeats = 2, 5, 40
	deepenBy                                  = 50
	// sinceCommits lie after the time that shallow-since gives.
	sinceCommits = 1000
	lazyBlobs    = 100
)

// A kind of read gives the read for each turn, from 0. Fetches differ from turn
// to turn, as different clients' would. Clones are all of the tip.
type kind struct {
	name    string
	repeats int
	read    func(turn int) read
}

// A read is a fetch, or if it has blobs a fetch of those by id.
type read struct {
	gen.Fetch
	blobs []wire.ID
}

func kindsOf(model *gen.Repository) []kind {
	tip := model.Tip()
	same := func(f gen.Fetch) func(int) read {
		f.Want = tip
		f.Tags = f.Have == nil
		return func(int) read { return read{Fetch: f} }
	}
	behind := func(commits int) func(int) read {
		return func(turn int) read { return read{Fetch: gen.Fetch{Want: tip, Have: back(model.Behind(commits), turn)}} }
	}
	return []kind{
		{"full", largeRepeats, same(gen.Fetch{AllRefs: true})},
		{"single-branch", largeRepeats, same(gen.Fetch{})},
		{"depth-1", mediumRepeats, same(gen.Fetch{Depth: 1})},
		{"incremental", smallRepeats, func(turn int) read {
			want := back(tip, turn)
			return read{Fetch: gen.Fetch{Want: want, Have: want.Parent}}
		}},
		{"behind-1000", mediumRepeats, behind(1_000)},
		{"behind-10000", mediumRepeats, behind(10_000)},
		{"deepen-50", mediumRepeats, same(gen.Fetch{Have: tip, HaveShallow: true, Depth: deepenBy + 1})},
		{"unshallow", largeRepeats, same(gen.Fetch{Have: tip, HaveShallow: true, Depth: gen.InfiniteDepth})},
		{"shallow-since", mediumRepeats, same(gen.Fetch{Since: model.Behind(sinceCommits).Time})},
		{"blob:none", largeRepeats, same(gen.Fetch{Filter: "blob:none"})},
		{"blob:limit=16k", largeRepeats, same(gen.Fetch{Filter: fmt.Sprint("blob:limit=", 16<<10)})},
		{"tree:0", largeRepeats, same(gen.Fetch{Filter: "tree:0"})},
		{"tree:1", largeRepeats, same(gen.Fetch{Filter: "tree:1"})},
		{"object:type=commit", largeRepeats, same(gen.Fetch{Filter: "object:type=commit"})},
		{"depth-1-blob:none", smallRepeats, same(gen.Fetch{Depth: 1, Filter: "blob:none"})},
		{"lazy-blobs", smallRepeats, func(turn int) read {
			return read{blobs: model.Blobs(rand.New(rand.NewPCG(model.Seed, uint64(turn))), tip, lazyBlobs)}
		}},
	}
}

// back follows so many first parents, or as many as there are.
func back(c *gen.Commit, steps int) *gen.Commit {
	for ; steps > 0 && c.Parent != nil; steps-- {
		c = c.Parent
	}
	return c
}

// send makes the requests that git makes for the read.
func (r read) send(s *client.Session, tip *gen.Commit, buffer []byte) (client.Answer, error) {
	if err := s.Handshake(); err != nil {
		return client.Answer{}, err
	}
	if r.blobs != nil {
		return s.Ask(buffer, client.Request{Wants: r.blobs, Filter: "blob:none", NoTags: true})
	}
	request := client.Request{Wants: []wire.ID{r.Want.ID}, Depth: r.Depth, Since: r.Since, Filter: r.Filter}
	prefixes := client.ClonePrefixes("", true)
	if r.Have != nil {
		prefixes = client.FetchPrefixes(gen.Main, true)
	}
	if r.HaveShallow {
		request.Haves, request.Shallows = []wire.ID{r.Have.ID}, []wire.ID{r.Have.ID}
		if r.Depth != gen.InfiniteDepth {
			request.Depth, request.Relative = r.Depth-1, true
		}
	} else {
		for c := r.Have; c != nil && len(request.Haves) < client.FirstHaves; c = c.Parent {
			request.Haves = append(request.Haves, c.ID)
		}
	}
	var main wire.ID
	findMain := client.Find(gen.Main, &main)
	err := s.ListRefs(prefixes, func(name, hexID []byte) {
		findMain(name, hexID)
		if r.AllRefs {
			id, _ := wire.ParseID(hexID) // A malformed one is refused, or missed by the check.
			request.Wants = append(request.Wants, id)
		}
	})
	if err != nil {
		return client.Answer{}, err
	}
	if main != tip.ID {
		return client.Answer{}, fmt.Errorf("%w: %s is listed as %s, not %s", ErrWrong, gen.Main, main, tip.ID)
	}
	return s.Ask(buffer, request)
}

func (r read) check(model *gen.Repository, answer client.Answer) error {
	if r.blobs != nil {
		return model.CheckBlobs(r.blobs, answer.Pack)
	}
	return model.Check(r.Fetch, gen.Answer(answer))
}
