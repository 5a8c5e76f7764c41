package record

import (
	"context"
	"net/http"
	"time"

	"kedge.dev/kedge/lab/torture/history"
)

const (
	// forkGap is the time between forks of busy repositories, and lineGap between new lines of forks.
	forkGap, lineGap = 8 * time.Second, 2 * time.Second
	// lineLength counts a first repository, its fork, and that one's.
	lineLength = 3
	// lineCommitBytes is too much to travel inside a record of the log.
	lineCommitBytes = 200 << 10
)

// forkBusy forks a repository that is being pushed to and collected, and clones
// the fork at once, and when the parent has long dropped most of what it shares.
func (a *actor) forkBusy(ctx context.Context) {
	to, name := a.anywhere(a.Repos[a.random.IntN(len(a.Repos))]), a.Repos[0]+"-"+a.name
	var answer struct {
		Position uint64 `json:"parent_position"`
	}
	e := a.call(to, "fork-busy", func() error { return a.api(to, http.MethodPost, "/forks", fields{"name": name}, &answer) })
	if e.Outcome != history.OK {
		return
	}
	origin := &history.Origin{Parent: to.repo, Position: answer.Position, Start: e.Start, End: e.End}
	a.cloneFork(a.anywhere(name), origin)
	rest(ctx, 2*graveSpan*a.Retain)
	a.cloneFork(a.anywhere(name), origin)
	to = a.anywhere(name)
	a.call(to, "delete-fork", func() error { return a.api(to, http.MethodDelete, "", nil, nil) })
}

// deletedWindows is how many retention windows a deleted repository lasts.
const deletedWindows = 7

// outliveAncestors makes a line of forks, each with a commit and an LFS object
// of its own, destroys all but the last, and reads that. These repositories have
// only main, so a fork is recorded as a push that creates it, and a deletion as
// one that deletes it. The script stops at the first outcome that is not known.
func (a *actor) outliveAncestors(ctx context.Context) {
	var line []*family
	var contents [][]byte
	for i := range lineLength {
		f := newFamily(a.Repos[0]+"-"+a.name+"-"+string(rune('a'+i)), mainRef)
		if i > 0 && !insist(ctx, func() *history.Event { return a.fork(line[i-1], f) }) {
			return
		}
		content := a.newCommit(nil, nil, 1+a.random.IntN(lineCommitBytes)).objects[1].body()
		if !insist(ctx, func() *history.Event { return a.grow(f, f.tip()) }) ||
			!insist(ctx, func() *history.Event { return a.uploadLFS(f.repo, content) }) {
			return
		}
		line, contents = append(line, f), append(contents, content)
	}
	survivor, ancestors := line[lineLength-1], line[:lineLength-1]
	for _, f := range ancestors {
		a.destroy(ctx, f)
	}
	for round := 1; round <= deletedWindows+graveSpan-1; round++ {
		if !rest(ctx, a.Retain+time.Second) {
			return
		}
		for _, i := range a.random.Perm(lineLength) {
			// Faults may rightly stop a collection, and it has no limit of time.
			_ = a.api(a.anywhere(line[i].repo), http.MethodPost, "/gc", fields{}, nil)
		}
		a.visit(survivor)
		a.downloadLFS(survivor.repo, contents[a.random.IntN(lineLength)])
		if round%graveSpan == 0 {
			a.cloneWithGit(a.anywhere(survivor.repo))
		}
	}
}

func (f *family) tip() *commit { return f.commit(f.snapshot()[mainRef].value) }

// grow moves main to a new commit, which is a delta against its parent, if it has one.
func (a *actor) grow(f *family, parent *commit) *history.Event {
	p, c := &proposal{family: f}, a.newCommit(parent, parent, a.random.IntN(2)*lineCommitBytes)
	p.setNew("grow", mainRef, c, parent)
	return a.pushBlind(a.anywhere(f.repo), p)
}

func (a *actor) fork(parent, child *family) *history.Event {
	p := &proposal{family: child}
	p.setStored("fork", mainRef, parent.tip())
	return a.changeRepository(p, func(server string) error {
		return a.api(route{server: server, repo: parent.repo}, http.MethodPost, "/forks", fields{"name": child.repo}, nil)
	})
}

// destroy replaces a repository's history, or deletes it and perhaps uses its name again.
func (a *actor) destroy(ctx context.Context, f *family) {
	remove := func() *history.Event {
		p := &proposal{family: f}
		p.set("delete-repository", mainRef, parseID(""))
		return a.changeRepository(p, func(server string) error {
			return a.api(route{server: server, repo: f.repo}, http.MethodDelete, "", nil, nil)
		})
	}
	if a.chance(0.3) || (insist(ctx, remove) && a.chance(0.4)) {
		insist(ctx, func() *history.Event { return a.grow(f, nil) })
	}
}

// changeRepository records a request as the push that it amounts to.
func (a *actor) changeRepository(p *proposal, request func(server string) error) *history.Event {
	to, e := a.anywhere(p.family.repo), p.event()
	a.perform(to, e, func() error { return request(to.server) })
	p.family.learn(e)
	return e
}
