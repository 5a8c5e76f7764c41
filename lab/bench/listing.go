package bench

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/gen"
	"kedge.dev/kedge/lab/report"
	"kedge.dev/kedge/lab/wire"
)

// A listing is all that a server listed for one query. It is only copied while
// the clock runs, and compared afterwards.
type listing struct {
	// active says that it is of the active view, and so need only have what was asked for by name.
	active   bool
	prefixes []string
	lines    []byte // "id name\n"
	// settled has the live branches that did not move while it was made.
	settled map[string]wire.ID
}

// list is s.ListRefs, and keeps the answer.
func (l *listing) list(s *client.Session, live *branches, prefixes []string, visit client.Visitor) error {
	before := live.idleTips()
	err := s.ListRefs(prefixes, func(name, hexID []byte) {
		l.lines = append(append(append(append(l.lines, hexID...), ' '), name...), '\n')
		visit(name, hexID)
	})
	l.prefixes, l.settled = prefixes, live.idleTips()
	for ref, id := range l.settled {
		if before[ref] != id { // A branch never comes back to a commit.
			delete(l.settled, ref)
		}
	}
	return err
}

// check compares the listing with all that it had to show, through a view or, if
// that is empty, at the plain URL.
func (l *listing) check(model *gen.Repository, view string) error {
	if l.settled == nil {
		return nil // The query lists nothing.
	}
	listed := map[string]wire.ID{}
	for line := range bytes.Lines(l.lines) {
		hexID, name, _ := bytes.Cut(line[:len(line)-1], []byte(" "))
		listed[string(name)], _ = wire.ParseID(hexID) // a malformed id stays wrong
	}
	if gen.Lists(l.prefixes, gen.Main) && listed[gen.Main] == (wire.ID{}) {
		return fmt.Errorf("%s is left out", gen.Main)
	}
	whole := l.prefixes
	if l.active {
		whole = slices.DeleteFunc(append(slices.Clone(whole), "HEAD"), func(p string) bool { return p == "refs/heads/" || p == "refs/tags/" })
	}
	for ref, id := range l.settled {
		got, ok := listed[ref]
		if (!ok && !gen.Lists(whole, ref)) || !strings.HasPrefix(ref, "refs/heads/"+view) {
			continue
		}
		if !ok {
			return fmt.Errorf("%s is left out", ref)
		} else if got != id {
			return fmt.Errorf("%s was listed as %s after %s was acknowledged", ref, got, id)
		}
	}
	if view != "" {
		return nil
	}
	return model.CheckListing(whole, listed)
}

// checkTags asks at the plain URL for a commit that has a tag, and for the list of
// all tags. Views hide tags, and agents' commits have none, so the load itself may
// never show whether a server sends them.
func (w *workspace) checkTags(ctx context.Context, server int) error {
	tagged := w.Model.Tagged()
	if tagged == nil {
		return nil
	}
	q := query{kind: report.FetchByID, compare: true, Fetch: gen.Fetch{Want: tagged, Depth: 1, Filter: "tree:0"}}
	return w.generator.read(ctx, w.Cluster.Remote(server, w.Repository), q).err
}
