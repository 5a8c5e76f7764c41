package maintain

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
)

func (g *saga) purge(name wal.Repo, secret object) {
	root := g.last[name]
	if root == nil {
		return
	}
	id := secret.id()
	ids := map[git.ID]bool{id: true}
	g.Logf("purge %.8s from %s", id, name)
	// Kin that nothing stored shows to be so may be left, and must then be reported.
	var left []*self
	isShown := func(r *self) bool { return r.name == name || r.isShownToBeKinOf(root) }
	isKin := func(r *self) bool {
		return r.name == name || (slices.Contains(r.line, root.line[0]) && !slices.Contains(left, r))
	}
	inUse := false
	for _, r := range g.where(func(r *self) bool { return isKin(r) && r.deleted == 0 && r.refs["topic"].reaches(ids) }) {
		if g.dice.IntN(8) == 0 && isShown(r) {
			inUse = true
		} else {
			must(0, g.move(r, "topic", nil))
		}
	}
	var wholes []wal.Repo
	for _, other := range sagaNames {
		if r := g.present(other); other == name || (r != nil && isKin(r)) || root.cameFrom(g.last[other]) {
			wholes = append(wholes, other)
		}
	}
	request := PurgeRequest{Objects: []git.ID{id}, ForgetDeleted: true, Repos: []string{"*"}}
	// A commit that they share with the root can show them to be kin. A run that fails may ban the secret in them, and take that commit from the root.
	unbanned := g.where(func(r *self) bool { return isKin(r) && !isShown(r) && !g.isBannedIn(r, id) })
	var begun []*self
	report, err := g.purgeAmidFaults(name, request, func() {
		begun = g.where(func(r *self) bool { return root.had[id] && slices.Contains(unbanned, r) && g.isBannedIn(r, id) })
	})
	if errors.Is(err, ErrInUse) != inUse || (err != nil && !inUse) {
		g.Fatalf("the purge ended with %v; is the secret in use: %v", err, inUse)
	} else if inUse {
		g.tally["purges refused"]++
		return
	}
	left = g.where(func(r *self) bool {
		return isKin(r) && !isShown(r) && (!g.isBannedIn(r, id) || (slices.Contains(begun, r) && g.keeps(r, id)))
	})
	for _, r := range left {
		if slices.Contains(begun, r) {
			g.Logf("%s was left half purged", r.name)
		}
	}
	for _, r := range left {
		has := r.refs["topic"].reaches(ids) || (r.deleted == 0 && g.on(r.name).stores(id))
		if has && !slices.ContainsFunc(report.Unreached, func(u Unreached) bool { return u.Repo == r.name }) {
			g.Fatalf("%s is kin and still has the secret, and the report is %+v", r.name, report)
		}
	}
	wholes = slices.DeleteFunc(wholes, func(other wal.Repo) bool {
		return !isShown(g.last[other]) && !slices.Contains(g.on(other).state().Log.Banned.Objects, id)
	})
	g.erase(func(r *self) bool { return isKin(r) && r.had[id] })
	for _, name := range wholes {
		g.bans[name] = union(g.bans[name], ids)
	}
	var holders []wal.Repo
	for _, r := range g.selves {
		if isKin(r) {
			r.banned, r.had[id] = union(r.banned, ids), false
		} else if r.had[id] {
			holders = append(holders, r.names...)
		}
	}
	g.checkReport(report, secret, holders, root.names)
	if again, err := g.on(name).tryPurge(g.Context(), request); err != nil || !slices.Equal(again.Unreached, report.Unreached) {
		g.Fatalf("the first run had not reached %v, and the second %v: %v", report.Unreached, again.Unreached, err)
	}
	if g.backup != nil {
		g.checkCopy(secret, isKin)
	}
	for _, r := range g.where(isKin) {
		if r.deleted == 0 && g.on(r.name).stores(id) {
			g.Fatalf("%s still stores the secret", r.name)
		}
	}
	for _, r := range left {
		if r.had[id] && slices.Contains(g.selves, r) {
			g.purge(r.name, secret) // As the report advises.
		}
	}
}

// checkReport is given the names through which strangers may have the secret, and those of the purged repository and its ancestors.
func (g *saga) checkReport(report PurgeReport, secret object, holders, own []wal.Repo) {
	g.tally[fmt.Sprint("purges complete: ", len(report.Unreached) == 0)]++
	for _, u := range report.Unreached {
		if !slices.Contains(holders, u.Repo) || !strings.Contains(u.Reason, "; purge ") || strings.Contains(u.Reason, "purge again") {
			g.Fatalf("only %v may have the secret, and the report is %+v", holders, report)
		}
	}
	for _, key := range g.keysWithPartOf(secret) {
		owner := wal.OwnerOf(key)
		isTold := slices.ContainsFunc(report.Unreached, func(u Unreached) bool { return u.Repo == owner })
		if !isTold && (slices.Contains(report.Purged, owner) || slices.Contains(own, owner)) {
			g.Fatalf("the secret is still in %s, and the report is %+v", key, report)
		}
	}
}

// keeps reports whether a living repository stores an object, or a deleted one that had it can be undeleted.
func (g *saga) keeps(r *self, id git.ID) bool {
	if r.deleted == 0 {
		return g.on(r.name).stores(id)
	}
	_, kept := g.on(r.name).state().Log.FindDeleted(r.deleted)
	return kept && r.had[id]
}

func (g *saga) isBannedIn(r *self, id git.ID) bool {
	log := g.on(r.name).state().Log
	d, kept := log.FindDeleted(r.deleted)
	if r.deleted == 0 {
		return slices.Contains(log.Banned.Objects, id)
	}
	return !kept || slices.Contains(d.Fork.Banned, id)
}
