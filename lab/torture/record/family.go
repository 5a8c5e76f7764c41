package record

import (
	"maps"
	"strings"
	"sync"

	"kedge.dev/kedge/lab/torture/history"
	"kedge.dev/kedge/lab/wire"
)

const mainRef = "refs/heads/main"

// family is what clients believe about a set of refs. It only guides their
// next requests: a wrong belief makes a push that must be refused.
type family struct {
	repo string
	// name is history.Family of each of refs.
	name string
	refs []string
	// flipAfter, if not zero, is the number of pushes after which refs only go
	// back and forth between two values, so that a push applied twice would fit.
	flipAfter int

	mu              sync.Mutex
	beliefs         map[string]belief
	commits         map[wire.ID]*commit
	pushes, unknown int
}

type belief struct {
	value, previous wire.ID
	at              history.Time
}

func newFamily(repo string, refs ...string) *family {
	return &family{repo: repo, name: history.Family(refs[0]), refs: refs, beliefs: map[string]belief{}, commits: map[wire.ID]*commit{}}
}

// view returns the prefix of a view that shows the family.
func (f *family) view() string {
	view, isFolder := strings.CutSuffix(strings.TrimPrefix(f.name, "refs/heads/"), "/")
	if !isFolder {
		view += "*" // A listing through it is held to show every name that starts so.
	}
	return view
}

func (f *family) snapshot() map[string]belief {
	f.mu.Lock()
	defer f.mu.Unlock()
	return maps.Clone(f.beliefs)
}

// commit returns nil for no id, and for another recorder's commit.
func (f *family) commit(id wire.ID) *commit {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.commits[id]
}

func (f *family) remember(c *commit) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.commits[c.id] = c
}

// learn takes in what an operation showed.
func (f *family) learn(e *history.Event) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if e.Kind == history.Push {
		f.pushes++
	}
	switch {
	case e.Kind == history.Push && e.Outcome == history.Unknown:
		f.unknown++
	case e.Kind == history.Push && e.Outcome == history.OK:
		for _, u := range e.Updates {
			f.believe(u.Ref, u.New, e.Start)
		}
	case e.Kind == history.List && e.Outcome == history.OK:
		for _, ref := range f.refs {
			f.believe(ref, e.Value(ref), e.Start)
		}
	}
}

func (f *family) believe(ref, value string, at history.Time) {
	id := parseID(value)
	f.commits[id].markSeen(at)
	b := f.beliefs[ref]
	if at < b.at {
		return
	}
	if id != b.value {
		b.previous, b.value = b.value, id
	}
	b.at = at
	f.beliefs[ref] = b
}

func (f *family) counts() (pushes, unknown int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.pushes, f.unknown
}

// parseID and formatID convert to and from a history's values, where no ref is "".
func parseID(value string) wire.ID {
	id, _ := wire.ParseID([]byte(value))
	return id
}

func formatID(id wire.ID) string {
	if id == (wire.ID{}) {
		return ""
	}
	return id.String()
}
