package sim

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"reflect"
	"strings"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
)

// read lists the refs, and then fetches them, as Git does: in a second request,
// perhaps much later and perhaps from another server.
func (c *client) read(s *server) error {
	var listed *moment
	err := c.confirmed(s, func(ctx context.Context, repository *propose.Proposer, snap *replica.Snapshot, m *moment) error {
		listed = m
		return c.checkState(ctx, repository, snap, m)
	})
	if err != nil || len(listed.refs) == 0 {
		return err
	}
	if c.stormy.Load() && c.d.percent(50) {
		s = c.anyServer(c.d)
	}
	c.dawdle()
	return c.confirmed(s, func(ctx context.Context, _ *propose.Proposer, snap *replica.Snapshot, _ *moment) error {
		return c.fetch(ctx, snap, listed)
	})
}

func (c *client) dawdle() {
	if c.stormy.Load() && c.d.percent(8) {
		time.Sleep(c.d.upTo(16 * time.Second))
	}
}

// confirmed takes a snapshot, which must be of a moment that has not ended before
// the request began. It tries again after a repair, as the handlers do.
func (c *client) confirmed(s *server, use func(context.Context, *propose.Proposer, *replica.Snapshot, *moment) error) error {
	r := c.referee
	return c.request(s, func(ctx context.Context, repository *propose.Proposer) error {
		for {
			floor := r.present().state.Position
			snap, err := repository.Confirm(ctx)
			if err != nil {
				return err
			}
			r.mu.Lock()
			m := r.moments[snap.Position]
			r.mu.Unlock()
			c.logf("%s reads position %d on %s", c.name, snap.Position, s.Name)
			c.count("read", 1)
			if m == nil {
				c.violation("%s serves position %d, which no index has had", s.Name, snap.Position)
			}
			if snap.Position < floor {
				c.violation("%s serves a stale position, %d, to a request that began at %d", s.Name, snap.Position, floor)
			}
			err = use(ctx, repository, snap, m)
			snap.Release()
			if !repository.Repair(err) {
				return err
			}
		}
	})
}

// checkState compares a snapshot with the referee's state, which has been through
// no checkpoint, and with its plain map.
func (c *client) checkState(ctx context.Context, repository *propose.Proposer, snap *replica.Snapshot, m *moment) error {
	refs, err := refsOf(snap)
	if err != nil {
		return err
	}
	if snap.Life == wal.Alive && (!maps.Equal(refs, m.refs) || snap.RefStats.Count != int64(len(refs))) {
		c.violation("the refs at %d are served as %v, but were %v", snap.Position, refs, m.refs)
	}
	if got, want := must(json.Marshal(snap.Facts)), must(json.Marshal(m.state.Facts)); plain(got) != plain(want) {
		c.violation("two states at %d differ:\n%s\n%s", snap.Position, got, want)
	}
	if !c.d.percent(20) {
		return nil
	}
	if !bytes.Equal(snap.EncodeMemory(), m.state.EncodeMemory()) {
		c.violation("two states at %d remember different things", snap.Position)
	}
	oldest := history.Oldest(snap.State)
	want := m.events()
	got := []wal.Event{}
	for event, err := range history.After(ctx, snap.State, repository.ReadFile, oldest) {
		if errors.Is(err, bucket.ErrNotFound) && snap.Base < c.referee.checkpoint() {
			return nil // The segment has been replaced, and swept.
		}
		if err != nil {
			return err
		}
		got = append(got, event)
	}
	if len(got)+len(want) > 0 && !reflect.DeepEqual(got, want) {
		c.violation("two histories at %d differ:\n%v\n%v", snap.Position, got, want)
	}
	return nil
}

// plain makes empty lists nil, as they are once they have been stored.
func plain(facts []byte) string { return strings.ReplaceAll(string(facts), "[]", "null") }

// fetch reads all that a listing reaches, and looks for a refused commit.
func (c *client) fetch(ctx context.Context, snap *replica.Snapshot, listed *moment) error {
	r, objects := c.referee, snap.Objects(ctx)
	objects = objects.Through(nil) // The server's cache of bodies must not hide a base that has gone.
	r.mu.Lock()
	rejected := r.rejected[max(0, len(r.rejected)-4):]
	r.mu.Unlock()
	for _, change := range rejected {
		if _, found, _ := objects.Find(change.id); found {
			c.violation("%v, of a refused push, is served", change.id)
		}
	}
	c.dawdle() // A slow clone holds its snapshot through repacks.
	return c.checkWhole(c.newClone(objects).readAll(listed.refs), snap, listed)
}

func refsOf(snap *replica.Snapshot) (map[string]git.ID, error) {
	refs := map[string]git.ID{}
	for ref, err := range snap.Refs.Scan("", "") {
		if err != nil {
			return nil, err
		}
		refs[ref.Name] = ref.ID
	}
	return refs, nil
}
