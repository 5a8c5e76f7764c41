package record

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/torture/history"
	"kedge.dev/kedge/lab/wire"
)

const (
	// A tagSet has enough refs for a server to list them from remembered parts.
	tagSetRefs, tagSetBatchRefs = 20000, 2000
	tagSetGap                   = 100 * time.Millisecond
)

// tagSet is a repository whose listings are too long to keep in a history. It
// has one client, which therefore knows what each must say, and judges it.
type tagSet struct {
	repo string
	// values holds all that each ref may be, where the zero id is no ref. After
	// a push that failed there are two, and the ref is left alone.
	values map[string][]wire.ID
}

func tagSetRef(i int) string { return fmt.Sprintf("refs/tags/crowd/%06d", i) }

// keepListingTags changes a few refs through one server and lists all through another.
func (a *actor) keepListingTags(ctx context.Context) {
	c := &tagSet{repo: a.Repos[0] + "-" + a.name, values: map[string][]wire.ID{}}
	for made := 0; made < tagSetRefs && rest(ctx, tagSetGap); {
		var refs []string
		for i := range tagSetBatchRefs {
			refs = append(refs, tagSetRef(len(c.values)+i))
		}
		if c.move(a, refs) {
			made += len(refs)
		}
	}
	for busy := 0; rest(ctx, tagSetGap); {
		// Changes stay in one place for a while, so that most of a listing is as it was.
		if a.chance(0.05) {
			busy = a.random.IntN(len(c.values))
		}
		if ref := tagSetRef(busy + a.random.IntN(tagSetBatchRefs/10)); len(c.values[ref]) == 1 {
			c.move(a, []string{ref})
		}
		to := a.anywhere(c.repo)
		a.call(to, "crowd-listing", func() error { return c.list(a, to) })
	}
}

// move sets refs to a new commit, or deletes some, and reports whether that was acknowledged.
func (c *tagSet) move(a *actor, refs []string) bool {
	p, tip := &proposal{}, a.newCommit(nil, nil, 0)
	p.fresh = []*commit{tip}
	for _, ref := range refs {
		u := client.Update{Ref: ref, New: tip.id}
		if values := c.values[ref]; values != nil {
			u.Old = values[0]
		}
		if u.Old != (wire.ID{}) && a.chance(0.3) {
			u.New = wire.ID{}
		}
		p.updates = append(p.updates, u)
	}
	to := a.anywhere(c.repo)
	e := a.call(to, "crowd-push", func() error {
		ctx, cancel := requestContext()
		defer cancel()
		return a.remote(to).PushOnArrival(ctx, p.updates, func(w io.Writer) error {
			_, err := w.Write(p.pack())
			return err
		})
	})
	for _, u := range p.updates {
		if c.values[u.Ref] = []wire.ID{u.New}; e.Outcome != history.OK {
			c.values[u.Ref] = []wire.ID{u.New, u.Old}
		}
	}
	return e.Outcome == history.OK
}

func (c *tagSet) list(a *actor, to route) error {
	session, hangUp := a.connect(to)
	defer hangUp()
	var listing history.Event
	err := collect(&listing, func(visit client.Visitor) error {
		if err := session.Handshake(); err != nil {
			return err
		}
		return session.ListRefs([]string{"refs/tags/"}, visit)
	})
	if err != nil {
		return err
	}
	for _, r := range listing.Refs {
		if c.values[r.Name] == nil {
			return fmt.Errorf("%w: %s is listed, and was never pushed", errWrong, r.Name)
		}
	}
	for ref, values := range c.values {
		if got := parseID(listing.Value(ref)); !slices.Contains(values, got) {
			return fmt.Errorf("%w: %s is listed as %v, and is one of %v", errWrong, ref, got, values)
		}
	}
	return nil
}
