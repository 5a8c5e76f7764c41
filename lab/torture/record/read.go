package record

import (
	"fmt"
	"slices"
	"strings"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/torture/history"
	"kedge.dev/kedge/lab/wire"
)

// everything is the prefix of a listing that is not narrowed.
const everything = "refs/"

// shows returns the prefixes that an unnarrowed listing covers on a route to a family.
func (to route) shows(f *family) []string {
	if to.view == "" {
		return []string{everything}
	}
	return []string{f.name, mainRef}
}

// list lists refs as a fetch does: those with the prefixes, or all that the route shows.
func (a *actor) list(to route, f *family, prefixes ...string) *history.Event {
	session, hangUp := a.connect(to)
	defer hangUp()
	e := &history.Event{Kind: history.List, How: "for-fetch", Prefixes: prefixes}
	if prefixes == nil {
		e.Prefixes = to.shows(f)
	}
	a.perform(to, e, func() error {
		return collect(e, func(visit client.Visitor) error {
			if err := session.Handshake(); err != nil {
				return err
			}
			return session.ListRefs(prefixes, visit)
		})
	})
	f.learn(e)
	return e
}

// listForPush is the first half of a push.
func (a *actor) listForPush(session *client.Session, to route, f *family) *history.Event {
	e := &history.Event{Kind: history.List, How: "for-push", Prefixes: to.shows(f)}
	a.perform(to, e, func() error { return collect(e, session.ListForPush) })
	f.learn(e)
	return e
}

// collect puts a listing into an event. "No such repository" claims that there
// are no refs, and is held to that.
func collect(e *history.Event, list func(client.Visitor) error) error {
	err := list(func(name, id []byte) {
		if strings.HasPrefix(string(name), everything) {
			e.Refs = append(e.Refs, history.Ref{Name: string(name), Value: string(id)})
		}
	})
	if err != nil && !notFound(err) {
		return err
	}
	slices.SortFunc(e.Refs, func(a, b history.Ref) int { return strings.Compare(a.Name, b.Name) })
	for i := 1; i < len(e.Refs); i++ {
		if e.Refs[i].Name == e.Refs[i-1].Name {
			return fmt.Errorf("%w: %s is listed twice", errWrong, e.Refs[i].Name)
		}
	}
	return nil
}

// fetch asks for a commit by its id, whole, on top of its parent or alone, and checks the pack.
func (a *actor) fetch(to route, how string, c *commit) {
	want, needs := client.Want{ID: c.id}, c.since(nil)
	var holds []object
	switch a.random.IntN(3) {
	case 0:
		want.Shallow, needs = c.parent != nil, c.snapshot()
	case 1:
		if c.parent != nil {
			want.Haves, holds, needs = []wire.ID{c.parent.id}, c.parent.since(nil), c.objects
		}
	}
	a.fetchPack(to, how, c, want, holds, needs)
}

func (a *actor) fetchPack(to route, how string, c *commit, want client.Want, holds, needs []object) {
	session, hangUp := a.connect(to)
	defer hangUp()
	e := &history.Event{Kind: history.Fetch, How: how, Want: c.id.String(), Seen: c.lastSeen()}
	a.perform(to, e, func() error { return fetchAndCheck(session, want, holds, needs) })
}

func fetchAndCheck(session *client.Session, want client.Want, holds, needs []object) error {
	if err := session.Handshake(); err != nil {
		return err
	}
	pack, err := session.Fetch(nil, want)
	if err != nil {
		return err
	}
	return checkPack(pack, holds, needs)
}
