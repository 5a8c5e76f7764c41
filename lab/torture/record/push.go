package record

import (
	"cmp"
	"slices"
	"strings"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/torture/history"
	"kedge.dev/kedge/lab/wire"
)

// maxDepth keeps histories short, so that fetches are cheap and garbage is plentiful.
const maxDepth = 8

// proposal is a push before it is sent.
type proposal struct {
	family  *family
	beliefs map[string]belief
	how     string
	updates []client.Update
	// fresh are the commits in its pack, and bases their texts' delta bases.
	fresh []*commit
	bases map[wire.ID]object
	// needs are the commits whose objects it expects the server to have.
	needs []*commit
}

// belief is the family's when the proposal first asked, whatever others have learned since.
func (p *proposal) belief(ref string) belief {
	if p.beliefs == nil {
		p.beliefs = p.family.snapshot()
	}
	return p.beliefs[ref]
}

// set moves a ref from the value that it is believed to have.
func (p *proposal) set(how, ref string, to wire.ID) {
	p.how = how
	p.updates = append(p.updates, client.Update{Ref: ref, Old: p.belief(ref).value, New: to})
}

// setStored moves a ref to a commit without sending it.
func (p *proposal) setStored(how, ref string, c *commit) {
	p.family.remember(c)
	p.needs = append(p.needs, c)
	p.set(how, ref, c.id)
}

// setFresh moves a ref to a new commit, sent as a delta against like. Parent and like may be nil.
func (a *actor) setFresh(p *proposal, how, ref string, parent, like *commit) {
	if parent != nil && parent.depth >= maxDepth {
		parent = nil
	}
	size := 0
	switch roll := a.random.IntN(3000); {
	case roll == 0:
		how, size = "megabytes", 1<<20+a.random.IntN(4<<20)
	case roll <= 20:
		how, size = "large", 100<<10+a.random.IntN(200<<10)
	}
	p.setNew(how, ref, a.newCommit(parent, like, size), like)
}

// setNew moves a ref to a commit that the push carries.
func (p *proposal) setNew(how, ref string, c, like *commit) {
	p.family.remember(c)
	p.fresh = append(p.fresh, c)
	if like != nil {
		if p.bases == nil {
			p.bases = map[wire.ID]object{}
		}
		p.bases[c.text.id] = like.text
		p.needs = append(p.needs, like)
	}
	if c.parent != nil {
		p.needs = append(p.needs, c.parent)
	}
	p.set(how, ref, c.id)
}

// extend puts a new commit on top of what a ref is believed to be.
func (a *actor) extend(p *proposal, ref string) {
	tip := p.family.commit(p.belief(ref).value)
	a.setFresh(p, "extend", ref, tip, tip)
}

// pack is empty if the push only deletes.
func (p *proposal) pack() []byte {
	if !slices.ContainsFunc(p.updates, func(u client.Update) bool { return u.New != wire.ID{} }) {
		return nil
	}
	var objects []object
	for _, c := range p.fresh {
		objects = append(objects, c.objects...)
	}
	return pack(objects, p.bases)
}

func (p *proposal) event() *history.Event {
	e := &history.Event{Kind: history.Push, How: p.how, Parents: map[string]string{}}
	if len(p.updates) > 1 {
		e.How = "several-refs"
	}
	for _, u := range p.updates {
		e.Updates = append(e.Updates, history.Update{Ref: u.Ref, Old: formatID(u.Old), New: formatID(u.New)})
		p.family.commit(u.New).recordParent(e)
	}
	for _, c := range p.fresh {
		c.recordParent(e)
	}
	for _, c := range p.needs {
		e.Seen = min(cmp.Or(e.Seen, c.lastSeen()), c.lastSeen())
		e.Needs = append(e.Needs, c.id.String())
	}
	return e
}

// pushBlind sends a push without listing first, as a client does whose listing
// came from another server.
func (a *actor) pushBlind(to route, p *proposal) *history.Event {
	e, pack := p.event(), p.pack()
	a.perform(to, e, func() error {
		ctx, cancel := requestContext()
		defer cancel()
		return a.remote(to).PushOnArrival(ctx, p.updates, writes(pack))
	})
	p.family.learn(e)
	return e
}

// pushListed lists and then pushes on one connection, as git does. The push is
// timed from due, unless that is zero. It returns the listing if that failed.
func (a *actor) pushListed(to route, p *proposal, due history.Time, propose func()) *history.Event {
	session, hangUp := a.connect(to)
	defer hangUp()
	listing := a.listForPush(session, to, p.family)
	if listing.Outcome != history.OK {
		return listing
	}
	propose()
	e, pack := p.event(), p.pack()
	e.Start, e.Listed = due, listing.Start
	a.perform(to, e, func() error {
		err := session.Push(p.updates, pack)
		if err != nil && strings.Contains(err.Error(), "changed back") {
			// This refusal alone is about all the time since the listing. A ref must have had another value in that.
			e.Start = min(e.Start, listing.Start)
		}
		return err
	})
	p.family.learn(e)
	return e
}
