package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/log/refs"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/access/accesstest"
	forks "kedge.dev/kedge/internal/repo/fork"
	"kedge.dev/kedge/internal/repo/push"
)

// This file is the supported ways back: an administrator exports and restores, and
// deletes and undeletes, while everyone else carries on.

// An export is the refs of one moment, and a bundle of them.
type export struct {
	refs   map[string]git.ID
	bundle []byte
}

// A restoreAttempt is one restore. Its last two fields belong to the referee's lock.
type restoreAttempt struct {
	export
	acceptedAt wal.Position
	denied     bool
}

// A deletedRepo is what an undelete must bring back.
type deletedRepo struct {
	refs          map[string]git.ID
	packs         []*wal.Pack
	events        []wal.Event
	time          time.Duration
	defaultBranch string
	// forgotten says that the log has given it up.
	forgotten bool
}

// recoveries is what the referee knows of restores and deletions.
type recoveries struct {
	restores     map[string]*restoreAttempt
	deletedRepos map[wal.Position]*deletedRepo
	// restoredAt is the position of the last restore, and restoreTables what each has read.
	restoredAt    wal.Position
	restoreTables map[wal.Position][]bucket.Link
}

// recoverAround returns the repositories that it has undeleted under new names.
func (c *client) recoverAround(ctx context.Context) (undeleted []*fork) {
	var exports []export
	for sleep(ctx, c.think(c.d, c.storm/20, burstTime/4)) == nil {
		s := c.anyServer(c.d)
		switch n := c.d.IntN(10); {
		case n < 2 || len(exports) == 0:
			if x, err := c.export(s); err == nil && len(x.refs) > 0 {
				exports = append(exports, x)
			}
		case n < 7:
			c.restore(s, pick(c.d, exports...))
		case n < 9:
			c.change(s, deletion)
			c.undelete(c.anyServer(c.d), &fork{repo: repo})
		case len(undeleted) < maxForks:
			f := &fork{repo: wal.Repo(fmt.Sprint("acme/undeleted-", len(undeleted)))}
			c.undelete(s, f)
			undeleted = append(undeleted, f)
		}
	}
	return undeleted
}

func (c *client) export(s *server) (x export, err error) {
	err = c.confirmed(s, func(ctx context.Context, _ *propose.Proposer, snap *replica.Snapshot, m *moment) error {
		reached := c.newClone(snap.Objects(ctx))
		if err := reached.readAll(m.refs); err != nil {
			return err
		}
		x = export{refs: m.refs, bundle: []byte(push.BundleSignature(hashtest.Hash))}
		for _, name := range slices.Sorted(maps.Keys(m.refs)) {
			x.bundle = fmt.Appendf(x.bundle, "%v %s\n", m.refs[name], name)
		}
		var objects []*object
		for _, id := range slices.SortedFunc(maps.Keys(reached.seen), git.ID.Compare) {
			kind, body, err := reached.set.Read(id)
			if err != nil {
				return err
			}
			objects = append(objects, newObject(kind, slices.Clone(body), nil))
		}
		x.bundle = slices.Concat(x.bundle, []byte("\n"), packOf(objects))
		return nil
	})
	return x, err
}

// restore sends an export, and holds the answer against the log.
func (c *client) restore(s *server, x export) {
	c.pushes++
	r, a, name := c.referee, &restoreAttempt{export: x}, fmt.Sprint(c.name, ".restore.", c.pushes)
	r.mu.Lock()
	r.restores[name] = a
	r.mu.Unlock()
	c.logf("%s through %s: %.6v", name, s.Name, x.refs)
	var position wal.Position
	err := c.request(s, func(ctx context.Context, repository *propose.Proposer) (err error) {
		position, err = push.Restore(ctx, repository, push.RestoreRequest{Actor: name, Bundle: bytes.NewReader(x.bundle)})
		return err
	})
	r.mu.Lock()
	defer r.mu.Unlock()
	refusal, refused := errors.AsType[*push.Refusal](err)
	switch {
	case errors.Is(err, replica.ErrUnknown):
	case err == nil && position != a.acceptedAt, err != nil && a.acceptedAt != 0:
		c.violation("%s was applied at %d, but its client was told: %d, %v", name, a.acceptedAt, position, err)
	case refused && refusal.BadPack:
		c.violation("%s brings all that it needs, but: %v", name, err)
	default:
		a.denied = err != nil
	}
}

// undelete brings one of the last deleted repositories back as f.
func (c *client) undelete(s *server, f *fork) {
	r := c.referee
	r.mu.Lock()
	deletions := slices.Sorted(maps.Keys(r.deletedRepos))
	r.mu.Unlock()
	if len(deletions) == 0 {
		return
	}
	at := pick(c.d, deletions[max(0, len(deletions)-3):]...)
	c.logf("%s undeletes position %d as %s on %s", c.name, at, f.repo, s.Name)
	var result forks.Result
	err := c.request(s, func(ctx context.Context, _ *propose.Proposer) (err error) {
		original, undeleted := accesstest.Admin(s.replicas, repo, ""), accesstest.Admin(s.replicas, f.repo, "")
		defer original.Close()
		defer undeleted.Close()
		result, err = s.upkeep.Forks.Undelete(ctx, original, undeleted, at, nil)
		return err
	})
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case err == nil && result.Verdict.Code == wal.Accepted:
		c.count("undeleted repository", 1)
		f.refs = r.deletedRepos[at].refs
	case errors.Is(err, forks.ErrNotRecoverable) && !r.deletedRepos[at].forgotten:
		c.violation("the repository deleted at %d is kept, but: %v", at, err)
	default:
		f.denied = !errors.Is(err, replica.ErrUnknown)
	}
}

func (r *referee) openTables(links ...bucket.Link) (tables []*refs.Table) {
	for _, link := range links {
		tables = append(tables, must(refs.OpenTable(must(r.fetch(context.Background(), link)))))
	}
	return tables
}

// lendTablesLocked lets a restore that is about to be applied read its tables.
func (r *referee) lendTablesLocked(restore *wal.Restore) {
	at := r.now.state.Position + 1
	restore.Open = func(link bucket.Link) (*refs.Map, error) {
		r.restoreTables[at] = append(r.restoreTables[at], link)
		return refs.NewMap(r.openTables(link)...), nil
	}
}

// judgeRecoveryLocked follows an accepted entry, before a deletion clears the refs.
func (r *referee) judgeRecoveryLocked(e *wal.Entry) {
	s := r.now.state
	if e.Since < r.restoredAt && (e.Push != nil || e.Restore != nil || e.Delete != nil || e.Configure != nil) {
		r.w.violation("an entry of %s from position %d was applied after the restore at %d", e.Actor, e.Since, r.restoredAt)
	}
	switch {
	case e.Restore != nil:
		a := r.restores[e.Actor]
		if a.acceptedAt != 0 || a.denied {
			r.w.violation("%s was applied twice, or after its client was told that it had failed", e.Actor)
		}
		r.w.count("restored export", 1)
		a.acceptedAt, r.restoredAt = s.Position, s.Position
		r.replaceRefsLocked(a.refs)
	case e.Delete != nil:
		r.deletedRepos[s.Position] = &deletedRepo{refs: maps.Clone(r.now.refs), packs: s.Packs, events: r.now.events(), time: r.w.now(), defaultBranch: s.DefaultBranch}
	case e.Fork != nil:
		s.OpenTables(r.openTables(s.Tables...))
		r.now.past = r.deletedRepos[e.Fork.Ancestors[0].Through].events
		r.replaceRefsLocked(r.deletedRepos[e.Fork.Ancestors[0].Through].refs)
	}
	for at, d := range r.deletedRepos {
		if _, kept := s.Log.FindDeleted(at); !kept && !d.forgotten {
			d.forgotten = true
			r.w.count("forgotten deletion", 1)
			if age := r.w.now() - d.time; age < 7*r.w.retain {
				r.w.violation("the repository deleted at %d is forgotten after only %v", at, age)
			}
		}
	}
}

func (r *referee) replaceRefsLocked(wanted map[string]git.ID) {
	a := &attempt{name: "recovery", acceptedAt: r.now.state.Position}
	for _, name := range slices.Concat(slices.Collect(maps.Keys(r.now.refs)), slices.Collect(maps.Keys(wanted))) {
		u := wal.Update{Name: name, Old: r.now.refs[name], New: wanted[name]}
		if u.Old != u.New && !slices.Contains(a.updates, u) {
			a.updates = append(a.updates, u)
		}
	}
	r.updateLocked(a)
}

// recoveryLinksLocked returns what an undelete, or the replay of a restore, would read.
func (r *referee) recoveryLinksLocked() []bucket.Link {
	links := append(slices.Concat(r.manifest.DeletedTables...), r.now.state.KeptPast()...)
	for at, tables := range r.restoreTables {
		if at > r.index.Checkpoint.Position {
			links = append(links, tables...)
		}
	}
	for _, d := range r.deletedRepos {
		for _, p := range d.packs {
			if !d.forgotten {
				links = append(links, p.Link)
			}
		}
	}
	return links
}

func (r recoveries) clone() recoveries {
	r.deletedRepos = maps.Clone(r.deletedRepos)
	for at, d := range r.deletedRepos {
		r.deletedRepos[at] = new(*d)
	}
	return r
}
