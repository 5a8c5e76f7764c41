package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"regexp"
	"sync"
	"testing"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/compose"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/land"
	"kedge.dev/kedge/internal/repo/push"
	"kedge.dev/kedge/internal/server/webhook"
)

// From firstLandingSeed on, agents land changes on a second repository. The referee does not follow its log:
// the branch's history says what has landed, and in what order.
const firstLandingSeed = 1 << 22

const landedRepo wal.Repo = "acme/landed"

const landers = 6

func (w *world) lands() bool { return w.seed >= firstLandingSeed && w.seed < 2*firstLandingSeed }

func TestSchedulesWithLandings(t *testing.T) {
	long.Test(t)
	const leastSeeds = 8
	tally := runSchedules(t, firstLandingSeed+*first, max(leastSeeds, seedCount()/largeBlobEvery))
	for _, event := range []string{"landing", "landing in conflict", "landing with no answer", "peerless landing"} {
		if !t.Failed() && tally[event] == 0 {
			t.Errorf("no schedule has had a %q, so the simulation no longer tests that", event)
		}
	}
}

var landingBugs = []bug{
	{
		// A stacker trusts the old value to keep a landing from applying twice.
		"landing-ids-forgotten", regexp.MustCompile(`has landed twice|was told`),
		[]edit{
			{"log/wal/landing.go", "outcome != Pending || !first(l.ID)", "outcome == Forgotten || !first(l.ID)"},
			{"repo/land/stacker.go", "return w.Landing.Since <= s.Position && outcome != wal.Pending", "return outcome != wal.Pending && w.tried"},
			{"repo/land/stacker.go", "\t\tseen[l.ID] = true\n", "seen[l.ID], w.tried = true, true\n"},
			{"repo/land/stacker.go", "\tarrived time.Time\n", "arrived time.Time\ntried bool\n"},
		},
	},
	{
		"stacker-never-yields", regexp.MustCompile(`a peerless landing took`),
		[]edit{{"repo/land/stacker.go", "\tif !rival {\n", "if true || !rival {\n"}},
	},
}

func (s *server) newLander(log *slog.Logger) *land.Lander {
	return land.New(land.Config{
		Replicas: s.replicas, Now: time.Now, Log: log,
		Revoked: func(context.Context, *auth.Grant) error { return nil },
		InFlight: func(ctx context.Context, change func(context.Context) error, _ ...*auth.Grant) error {
			return change(ctx)
		},
		Ended:     func(context.Context, *auth.Grant, []auth.Signer, time.Time) (string, error) { return "", nil },
		Mark:      func(ctx context.Context, state *wal.State) (string, error) { return webhook.Mark(ctx, s.store, state) },
		TakeTurns: func(ctx context.Context, _, _ string) (context.Context, func()) { return ctx, func() {} },
	})
}

// A landing is one change, whose commit has its name for a message.
type landing struct {
	name, path string
	// Sent and answered are times of the world. Err is what its client was told.
	sent, answered time.Duration
	id             git.ID
	err            error
}

// landings is all that were sent. Each is made on root.
type landings struct {
	root *change
	mu   sync.Mutex
	all  []*landing
}

type openDoor struct{ *propose.Proposer }

func (openDoor) Charge(_ context.Context, _ int64, send func() error) error { return send() }

func (c *client) onLanded(s *server, do func(context.Context, *propose.Proposer) error) error {
	return c.request(s, func(ctx context.Context, _ *propose.Proposer) error {
		repository := s.replicas.Open(landedRepo)
		defer repository.Close()
		return do(ctx, repository)
	})
}

func (c *client) beginLandings() *landings {
	l := &landings{root: newChange("root", randomFile(c.d, 64), git.ID{}).sendingFile()}
	c.promptly(calmTime, "a first push", func() error {
		return c.onLanded(c.anyServer(c.d), func(ctx context.Context, repository *propose.Proposer) error {
			request := push.Request{Updates: []wal.Update{{Name: git.DefaultBranch, New: l.root.id}}, Pack: bytes.NewReader(packOf(l.root.sent))}
			_, err := push.Do(ctx, repository, request)
			return err
		})
	})
	return l
}

func (c *client) landAround(ctx context.Context, l *landings) {
	for sleep(ctx, c.think(c.d, c.storm/40, 10*time.Millisecond)) == nil {
		if s := c.anyServer(c.d); c.d.percent(3) {
			c.gc(s, landedRepo)
		} else {
			c.land(s, l, c.d.percent(10))
		}
	}
}

// land makes a commit from edits, which could be made again and again, or squashes one that may conflict.
func (c *client) land(s *server, l *landings, mayConflict bool) error {
	c.pushes++
	one := &landing{name: fmt.Sprint(c.name, ".", c.pushes), sent: c.now()}
	one.path = c.name + "/" + one.name
	if mayConflict {
		one.path = fmt.Sprint("contested/", int(c.now()/tideTime))
	}
	edits := []compose.Edit{{Path: one.path, Content: []byte(one.name)}}
	request := land.Request{Grant: &auth.Grant{Subject: c.name}, Change: land.Change{Branch: git.DefaultBranch, Message: one.name}}
	if mayConflict || c.d.percent(30) {
		objects := compose.Pack{Hash: hashtest.Hash}
		tree := must(objects.Tree(pack.NewSet(nil), git.ID{}, append(edits, compose.Edit{Path: "file", Content: l.root.file.body})))
		who := git.Ident("A <a@example.com> 1 +0000")
		request.Source = must(objects.Add(git.TypeCommit, compose.CommitBody(git.Commit{Tree: tree, Parents: []git.ID{l.root.id}, Author: who, Committer: who, Message: []byte(one.name)})))
		request.Strategy, request.Pack = pick(c.d, land.Merge, land.Rebase, land.Squash), bytes.NewReader(objects.Bytes())
	} else {
		request.Strategy, request.Edits = land.Edit, edits
	}
	c.logf("landing %s through %s, by %s", one.name, s.Name, request.Strategy)
	one.err = c.onLanded(s, func(ctx context.Context, repository *propose.Proposer) error {
		if _, err := repository.ConfirmHead(ctx); err != nil {
			return err
		}
		result, err := s.lander.Do(ctx, openDoor{repository}, request)
		one.id = result.ID
		return err
	})
	one.answered = c.now()
	switch refusal, refused := errors.AsType[*land.Refusal](one.err); {
	case one.err == nil:
		c.count("landing", 1)
	case errors.Is(one.err, replica.ErrUnknown):
		c.count("landing with no answer", 1)
	case refused && refusal.Verdict.Code == wal.Conflict && mayConflict:
		c.count("landing in conflict", 1)
	case refused && refusal.Verdict.Code != wal.Withdrawn:
		c.violation("landing %s was told: %v", one.name, one.err)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.all = append(l.all, one)
	return one.err
}

// raceBusyStacker lands through a server that reaches no peer, while the stacker's stacks run back to back.
func (c *client) raceBusyStacker(l *landings) {
	busy, lonely := c.machines[0].server.Load(), c.machines[c.servers-1].server.Load()
	lonely.isolate(time.Hour)
	ctx, cancel := context.WithCancel(context.Background())
	var load sync.WaitGroup
	for i := range landers {
		load.Go(func() {
			for other := c.newClient(fmt.Sprint("stacked", i)); sleep(ctx, other.d.between(0, c.writeTime)) == nil; {
				other.promptly(2*calmTime, "a landing beside a peerless one", func() error { return other.land(busy, l, false) })
			}
		})
	}
	time.Sleep(8 * c.writeTime)
	c.promptly(2*calmTime, "a peerless landing", func() error { return c.land(lonely, l, false) })
	cancel()
	load.Wait()
	c.clearFaults()
	c.count("peerless landing", 1)
}

// checkLandings holds the branch's history against every answer.
func (c *client) checkLandings(l *landings) {
	c.raceBusyStacker(l)
	var (
		places map[string]int
		ids    []git.ID
	)
	s := c.anyServer(c.d)
	c.promptly(calmTime, "a read of the landings", func() error {
		return c.onLanded(s, func(ctx context.Context, repository *propose.Proposer) error {
			return repository.WithSnapshot(ctx, repository.Confirm, nil, func(snap *replica.Snapshot) (err error) {
				places, ids, err = c.readLandings(ctx, snap, l.root.id)
				return err
			})
		})
	})
	s.verify(landedRepo)
	paths := map[string]bool{}
	for _, one := range l.all {
		place, landed := places[one.name]
		switch {
		case !errors.Is(one.err, replica.ErrUnknown) && landed != (one.err == nil):
			c.violation("landing %s was told %v, and whether it landed is %v", one.name, one.err, landed)
		case one.err == nil && one.id != ids[place]:
			c.violation("landing %s was told %v, and is %v", one.name, one.id, ids[place])
		case landed && paths[one.path]:
			c.violation("landing %s has overwritten another's file", one.name)
		}
		paths[one.path] = paths[one.path] || landed
		for _, later := range l.all {
			if before, ok := places[later.name]; ok && one.err == nil && one.answered < later.sent && before > place {
				c.violation("landing %s was answered before %s was sent, and comes after it", one.name, later.name)
			}
		}
	}
}

// readLandings returns how many first parents back each landing is, and those commits.
func (c *client) readLandings(ctx context.Context, snap *replica.Snapshot, root git.ID) (places map[string]int, ids []git.ID, _ error) {
	places = map[string]int{}
	ref, _, err := snap.Refs.Get(git.DefaultBranch)
	for id, objects := ref.ID, snap.Objects(ctx); err == nil && id != root; {
		var body []byte
		if _, body, err = objects.Read(id); err != nil {
			break
		}
		commit := must(git.ParseCommit(body))
		name := string(bytes.TrimSpace(commit.Message))
		if _, twice := places[name]; twice {
			c.violation("%s has landed twice", name)
		}
		places[name], ids, id = len(ids), append(ids, id), commit.Parents[0]
	}
	return places, ids, err
}
