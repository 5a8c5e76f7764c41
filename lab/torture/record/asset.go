package record

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/torture/history"
)

const (
	// editors share Config.Assets in the busiest repository.
	editors = 2
	// Most assets are small, and some lie at either end of the sizes that a copy may leave in the bucket.
	lowAssetBytes, highAssetBytes, assetSpreadBytes = 256 << 10, 16 << 20, 2 << 10
	usualAssetBytes                                 = 1 << 20
	// A push of spooledAssetBytes waits on its server's disk, which may damage it.
	spooledAssetBytes = 4 << 20

	// An archive counts as large. One library's history is more than sockets hold.
	shelves, libraryDepth, libraryBlobBytes = 6, 4, 3 << 20
	// libraryGap is the mean rest between changes of the archive, and browseGap between a reader's turns.
	libraryGap, browseGap = 3 * time.Second, 700 * time.Millisecond
	browsers, dawdlers    = 2, 3
	// maxDawdle is less than a server grants a client that has stopped reading.
	maxDawdle = 25 * time.Second
)

// runAssets adds the requests for which a copy needs a large blob's bytes, and
// may have to read them from the bucket: in a busy repository, and in a large one.
func (r *Recorder) runAssets(ctx context.Context) {
	var all sync.WaitGroup
	defer all.Wait()
	gap := time.Duration(editors * float64(time.Second) / r.Assets)
	for i := range editors {
		a := r.newActor(fmt.Sprint("editor-", i))
		all.Go(func() { a.workAlone(ctx, gap, a.setAsset, a.readAsset) })
	}
	keeper, repo := r.newActor("keeper"), r.Repos[0]+"-"+r.Name+"-archive"
	var archive []*family
	for i := range shelves {
		f := newFamily(repo, fmt.Sprint("refs/heads/shelf-", i))
		keeper.shelve(ctx, f)
		archive = append(archive, f)
	}
	all.Go(func() { keeper.keep(ctx, archive) })
	if r.API {
		all.Go(func() { r.newActor("sweeper").keepCollecting(ctx, repo) })
	}
	for i := range browsers {
		a := r.newActor(fmt.Sprint("browser-", i))
		all.Go(func() { a.keepReading(ctx, archive, a.browse) })
	}
	for i := range dawdlers {
		a := r.newActor(fmt.Sprint("dawdler-", i))
		all.Go(func() { a.keepReading(ctx, archive, func(f *family, c *commit) { a.dawdle(ctx, f, c) }) })
	}
}

// setAsset moves a ref to a new large blob, or to an edit of like's, which is sent as a delta against it.
func (a *actor) setAsset(p *proposal, ref string, like *commit) {
	if like == nil || like.depth >= 2 || (like.large.seedBytes > 2*usualAssetBytes && a.chance(0.7)) || a.chance(0.3) {
		p.setNew("asset", ref, a.newCommit(nil, nil, a.assetBytes()), nil)
		return
	}
	// Without the parent, the base becomes garbage while the edit lives.
	how, parent := "asset-edit", like
	if a.chance(0.5) {
		how, parent = "asset-amend", nil
	}
	a.setEdit(p, how, ref, parent, like)
}

func (a *actor) setEdit(p *proposal, how, ref string, parent, like *commit) {
	c := a.newEdit(parent, like)
	p.setNew(how, ref, c, like)
	p.bases[c.large.id] = like.large
}

func (a *actor) assetBytes() int {
	switch roll := a.random.IntN(100); {
	case roll < 2:
		return highAssetBytes - a.random.IntN(4*assetSpreadBytes)
	case roll < 12:
		return lowAssetBytes - assetSpreadBytes/2 + a.random.IntN(assetSpreadBytes)
	case roll < 18:
		return spooledAssetBytes + a.random.IntN(assetSpreadBytes)
	default:
		return lowAssetBytes + a.random.IntN(2*(usualAssetBytes-lowAssetBytes))
	}
}

// readAsset adds the API to the ways in which an editor reads.
func (a *actor) readAsset(to route, c *commit) {
	if a.API {
		a.readFile(to, c)
	}
}

// readFile reads a commit's large blob through the API.
func (a *actor) readFile(to route, c *commit) {
	e := &history.Event{Kind: history.Fetch, How: "api-file", Want: c.id.String(), Seen: c.lastSeen()}
	a.perform(to, e, func() error {
		got, err := transfer(http.MethodGet, to.server+"/api/v1/repos/"+to.repo+"/files/large?ref="+e.Want, a.Token, nil)
		if err == nil && !bytes.Equal(got, c.large.body()) {
			return fmt.Errorf("%w: %d bytes that are not the file's %d", errWrong, len(got), c.large.seedBytes)
		}
		return err
	})
}

// shelve gives a library a new history, one blob a push. That makes garbage of a
// part of the large blobs, so that collection has to move the rest.
func (a *actor) shelve(ctx context.Context, f *family) {
	var parent *commit
	for ctx.Err() == nil && (parent == nil || parent.depth+1 < libraryDepth) {
		p, c := &proposal{family: f}, a.newCommit(parent, nil, libraryBlobBytes)
		p.setNew("shelve", f.refs[0], c, nil)
		if a.pushBlind(a.anywhere(f.repo), p).Outcome != history.OK {
			a.list(a.anywhere(f.repo), f)
			c = nil
		}
		parent = c
	}
}

// keep replaces shelves and edits their blobs.
func (a *actor) keep(ctx context.Context, archive []*family) {
	for rest(ctx, time.Duration(a.random.Int64N(int64(2*libraryGap)))) {
		f := archive[a.random.IntN(len(archive))]
		tip := a.listTip(f)
		if tip == nil || tip.depth >= maxDepth || a.chance(0.3) {
			a.shelve(ctx, f)
			continue
		}
		p := &proposal{family: f}
		a.setEdit(p, "shelf-edit", f.refs[0], tip, tip)
		a.pushBlind(a.anywhere(f.repo), p)
	}
}

func (a *actor) keepCollecting(ctx context.Context, repo string) {
	for rest(ctx, time.Duration(a.random.Int64N(int64(2*libraryGap)))) {
		// Faults may rightly stop a collection, and it has no limit of time.
		_ = a.api(a.anywhere(repo), http.MethodPost, "/gc", fields{}, nil)
	}
}

func (a *actor) listTip(f *family) *commit {
	return f.commit(parseID(a.list(a.anywhere(f.repo), f).Value(f.refs[0])))
}

func (a *actor) keepReading(ctx context.Context, archive []*family, read func(*family, *commit)) {
	for rest(ctx, time.Duration(a.random.Int64N(int64(2*browseGap)))) {
		f := archive[a.random.IntN(len(archive))]
		if tip := a.listTip(f); tip != nil {
			read(f, tip)
		}
	}
}

// browse reads one blob of a library, which is too little to make a copy download them all at once.
func (a *actor) browse(f *family, c *commit) {
	for c.parent != nil && a.chance(0.6) {
		c = c.parent
	}
	if a.API && a.chance(0.3) {
		a.readFile(a.anywhere(f.repo), c)
		return
	}
	a.fetchPack(a.anywhere(f.repo), "shelf-depth-1", c, client.Want{ID: c.id, Shallow: c.parent != nil}, nil, c.snapshot())
}

// dawdle fetches a library, and stops reading when the pack begins. By the time it
// goes on, the packs that the answer began with may have been repacked and swept,
// and if the library is replaced meanwhile, its blobs collected.
func (a *actor) dawdle(ctx context.Context, f *family, c *commit) {
	to, d, replace := a.anywhere(f.repo), min(maxDawdle, 5*a.Retain/2), a.chance(0.25)
	if !replace {
		d = time.Duration(a.random.Int64N(int64(d)))
	}
	var rival sync.WaitGroup
	defer rival.Wait()
	session, hangUp := a.connect(to)
	defer hangUp()
	e := &history.Event{Kind: history.Fetch, How: "shelf-slowly", Want: c.id.String()}
	session.BeforePack = func() {
		// The wait so far is judged by itself.
		a.history.Add(&history.Event{
			Kind: history.Call, How: "begin-slow-fetch", Start: e.Start, End: history.Now(),
			Client: e.Client, Server: e.Server, Repo: e.Repo, Outcome: history.OK,
		})
		if replace {
			other := a.newActor(fmt.Sprintf("rival-%016x", a.random.Uint64()))
			rival.Go(func() { other.shelve(ctx, f) })
		}
		rest(ctx, d)
		e.Resumed = history.Now()
	}
	a.perform(to, e, func() error {
		// A library's commits are never revived, so a later listing covers the time before it.
		defer func() { e.Seen = c.lastSeen() }()
		return fetchAndCheck(session, client.Want{ID: c.id}, nil, c.since(nil))
	})
}
