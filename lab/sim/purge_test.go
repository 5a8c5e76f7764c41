package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/access/accesstest"
	forks "kedge.dev/kedge/internal/repo/fork"
	"kedge.dev/kedge/internal/repo/maintain"
	"kedge.dev/kedge/internal/repo/push"
)

// From firstPurgeSeed on, secrets are leaked, pushed again and purged, in a second repository and its forks. The referee does not follow those.
const firstPurgeSeed = 1 << 16

func (w *world) purges() bool {
	return (w.seed >= firstPurgeSeed && w.seed < 2*firstPurgeSeed) || (w.seals() && w.seed%4 == 2) || w.triesAppendices()
}

func TestSchedulesWithPurges(t *testing.T) {
	const leastSeeds = 8
	tally := runSchedules(t, firstPurgeSeed+*first, max(leastSeeds, seedCount()/(4*largeBlobEvery)))
	if !t.Failed() && tally["purged secret"] == 0 {
		t.Error("no purge has ended in a storm, so the simulation no longer tests that")
	}
}

// leaky has the repository, and then the names of its forks.
var leaky = []wal.Repo{"acme/leaky", "ann/leaky", "bob/leaky"}

const leakBranch = "refs/heads/leak"

// leaks is what the leakers of a schedule share.
type leaks struct {
	mu sync.Mutex
	// The last of secrets is the one that is being leaked. The others have been purged.
	secrets []*object
}

func (l *leaks) all() []*object {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clip(l.secrets)
}

func (c *client) beginLeaks() *leaks {
	c.promptly(calmTime, "a first push", func() error {
		return c.setRef(leaky[0], git.DefaultBranch, newChange("first", randomFile(c.d, 64), git.ID{}).sendingFile())
	})
	return &leaks{secrets: []*object{randomFile(c.d, 400)}}
}

// inLeaky runs use on any server.
func (c *client) inLeaky(name wal.Repo, use func(context.Context, *propose.Proposer, *replica.Snapshot) error) error {
	s := c.anyServer(c.d)
	return c.request(s, func(ctx context.Context, _ *propose.Proposer) error {
		r := s.replicas.Open(name)
		defer r.Close()
		return r.WithSnapshot(ctx, r.Confirm, nil, func(snap *replica.Snapshot) error { return use(ctx, r, snap) })
	})
}

// setRef forces a ref to a commit, or deletes it for the zero change. It begins no fork.
func (c *client) setRef(name wal.Repo, ref string, to *change) error {
	return c.inLeaky(name, func(ctx context.Context, r *propose.Proposer, snap *replica.Snapshot) error {
		old, _, err := snap.Refs.Get(ref)
		if err != nil || old.ID == to.id || (snap.Life != wal.Alive && name != leaky[0]) {
			return err
		}
		_, err = push.Do(ctx, r, push.Request{Updates: []wal.Update{{Name: ref, Old: old.ID, New: to.id}}, Pack: bytes.NewReader(packOf(to.sent))})
		return err
	})
}

// leakAround ignores errors, since any request may fail in a storm.
func (c *client) leakAround(ctx context.Context, l *leaks) {
	for sleep(ctx, c.think(c.d, c.storm/60, 50*time.Millisecond)) == nil {
		secrets, name, s := l.all(), pick(c.d, leaky...), c.anyServer(c.d)
		secret := pick(c.d, secrets[len(secrets)-1], pick(c.d, secrets...))
		c.pushes++
		message := fmt.Sprint(c.name, c.pushes)
		switch n := c.d.IntN(10); {
		case n < 2:
			_ = c.setRef(name, leakBranch, pick(c.d, newChange(message, secret, git.ID{}), newChange(message, secret, git.ID{}).sendingFile()))
			_ = c.setRef(name, leakBranch, &change{})
		case n < 5:
			redacted := newObject(git.TypeBlob, append(slices.Clone(secret.body[100:]), message...), secret)
			_ = c.setRef(name, git.DefaultBranch, newChange(message, redacted, git.ID{}).sendingFile())
		case n < 6:
			_ = c.gc(s, name)
		case n < 7:
			_ = c.request(s, func(ctx context.Context, _ *propose.Proposer) error {
				parent, child := accesstest.Admin(s.replicas, pick(c.d, leaky...), ""), accesstest.Admin(s.replicas, name, "")
				defer parent.Close()
				defer child.Close()
				_, err := s.upkeep.Forks.Fork(ctx, parent, child, forks.Options{})
				return err
			})
		default:
			_ = c.checkNotServed(name, secrets[:len(secrets)-1])
		}
	}
}

func (c *client) purgeAround(ctx context.Context, l *leaks) {
	for sleep(ctx, c.think(c.d, c.storm/10, burstTime)) == nil {
		if secrets := l.all(); c.purge(secrets[len(secrets)-1:]) == nil {
			c.count("purged secret", 1)
			l.mu.Lock()
			l.secrets = append(l.secrets, randomFile(c.d, pick(c.d, 400, 400, 140<<10)))
			l.mu.Unlock()
		}
	}
}

// purge fails unless the purge is complete.
func (c *client) purge(secrets []*object) error {
	request := maintain.PurgeRequest{Repos: []string{"*"}}
	for _, secret := range secrets {
		request.Objects = append(request.Objects, secret.id)
	}
	for _, name := range leaky {
		if err := c.setRef(name, leakBranch, &change{}); err != nil {
			return err
		}
	}
	s := c.anyServer(c.d)
	c.logf("%s purges %.6v on %s", c.name, request.Objects, s.Name)
	return c.request(s, func(ctx context.Context, _ *propose.Proposer) error {
		report, err := s.upkeep.Purge(ctx, leaky[0], request, func(string) {})
		c.logf("%s has purged: %+v, %v", c.name, report, err)
		if errors.Is(err, maintain.ErrInUse) {
			c.count("refused purge", 1)
		}
		if err == nil && len(report.Unreached) > 0 {
			return fmt.Errorf("the purge is incomplete: %v", report.Unreached)
		}
		return err
	})
}

func (c *client) checkNotServed(name wal.Repo, purged []*object) error {
	return c.inLeaky(name, func(ctx context.Context, _ *propose.Proposer, snap *replica.Snapshot) error {
		for _, secret := range purged {
			if _, _, err := snap.Objects(ctx).Read(secret.id); err == nil {
				c.violation("%s serves %v, which has been purged", name, secret.id)
			}
		}
		return nil
	})
}

// checkLeaks purges once more, which also takes the files that late writes have left.
func (c *client) checkLeaks(l *leaks) {
	time.Sleep(time.Minute) // No fork then counts as being made.
	c.promptly(time.Minute, "a purge", func() error { return c.purge(l.all()) })
	for _, o := range must(bucket.ListAll(context.Background(), c.bucket, "")) {
		data, _, _ := c.bucket.Get(context.Background(), o.Key, bucket.Absent)
		if slices.ContainsFunc(l.all(), func(secret *object) bool { return bytes.Contains(data, secret.body[20:60]) }) {
			c.violation("%s has a secret that has been purged", o.Key)
		}
	}
	for _, name := range leaky {
		c.promptly(calmTime, "a read of "+string(name), func() error { return c.checkNotServed(name, l.all()) })
		c.anyServer(c.d).verify(name)
	}
}
