package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/maintain"
	"kedge.dev/kedge/internal/repo/push"
)

const (
	// Work comes in a burst at the start of every tide, and trickles in between.
	tideTime  = 10 * time.Second
	burstTime = time.Second
	// A request that has not ended within stuckAfter is stuck, whatever the faults.
	stuckAfter = 10 * time.Minute

	parentBranch = "refs/heads/x"
	childBranch  = "refs/heads/x/y"
)

// Refs are few, so that pushes collide.
var refNames = []string{"refs/heads/main", "refs/heads/a", "refs/heads/b", "refs/tags/t", parentBranch, childBranch}

// think returns the time until the next action, whose mean is gap, or burstGap.
func (w *world) think(d dice, gap, burstGap time.Duration) time.Duration {
	phase := w.now() % tideTime
	if phase < burstTime {
		gap = burstGap
	}
	return min(d.between(0, 2*gap), tideTime-phase+d.between(0, burstTime))
}

// An attempt is one push. The fields after leansOn belong to the referee's lock.
type attempt struct {
	name    string
	updates []wal.Update
	// brings is the new commit, if any, and leansOn the old one that is needed.
	brings  *change
	leansOn git.ID
	// baseLapsed says that leansOn expired while the push was under way. A restore may have brought it back since.
	baseLapsed bool

	acceptedAt, refusedAt wal.Position
	// record is the key of the one in which it was accepted.
	record string
	// denied says that the client was told that the push will never apply.
	denied bool
	// ended says that the client has had its answer, or none, when the log was at endedAt.
	ended   bool
	endedAt wal.Position
	// beforeRestore says that the push was made to a log that has been abandoned.
	beforeRestore bool
}

// A client makes one request at a time.
type client struct {
	*world
	name   string
	d      dice
	pushes int
}

func (w *world) newClient(name string) *client {
	return &client{world: w, name: name + w.era, d: w.dice(name)}
}

func (c *client) work(ctx context.Context) {
	for sleep(ctx, c.think(c.d, c.storm/40, 10*time.Millisecond)) == nil {
		s := c.anyServer(c.d)
		switch n := c.d.IntN(100); {
		case n < 1 && c.deletes:
			c.propose(s, wal.Entry{Delete: &wal.Delete{}})
		case n < 40:
			c.read(s)
		default:
			c.push(s, c.invent())
		}
	}
}

// request runs do against a server's replica. In a storm, some clients hang up.
func (c *client) request(s *server, do func(context.Context, *propose.Proposer) error) error {
	ctx, cancel := context.WithCancel(s.alive)
	defer cancel()
	if c.stormy.Load() && c.d.percent(3) {
		defer time.AfterFunc(c.d.upTo(time.Second), cancel).Stop()
	}
	defer time.AfterFunc(stuckAfter, func() { c.violation("a request to %s is stuck", s.Name) }).Stop()
	if err := s.awaitResume(c.d); err != nil {
		return err
	}
	repository := s.replicas.Open(repo)
	defer repository.Close()
	err := do(ctx, repository)
	if err != nil {
		c.logf("%s fails on %s: %v", c.name, s.Name, err)
	}
	if errors.Is(err, wal.ErrLostIndex) {
		c.referee.finishRestore()
	}
	return err
}

func (c *client) propose(s *server, e wal.Entry) error {
	return c.request(s, func(ctx context.Context, repository *propose.Proposer) error {
		snap, err := repository.Recent(ctx)
		if err != nil {
			return err
		}
		defer snap.Release()
		_, err = repository.Propose(ctx, snap.State, e)
		return err
	})
}

// collect runs a collection now and then, on any server.
func (c *client) collect(ctx context.Context) {
	for sleep(ctx, c.d.between(0, 2*c.gcGap)) == nil {
		if c.d.percent(30) {
			sleep(ctx, tideTime-c.now()%tideTime-c.d.between(0, 8*c.writeTime))
		}
		c.gc(c.anyServer(c.d), repo)
	}
}

func (c *client) gc(s *server, repo wal.Repo) error {
	c.logf("%s collects %s on %s", c.name, repo, s.Name)
	return c.request(s, func(ctx context.Context, _ *propose.Proposer) error {
		_, err := s.upkeep.GC(ctx, repo, maintain.Options{}, func(string) {})
		return err
	})
}

// invent returns a push against the refs as they are now. Many reach back to an
// old commit, which may be garbage by now, or about to be.
func (c *client) invent() *attempt {
	c.pushes++
	r, d := c.referee, c.d
	r.mu.Lock()
	defer r.mu.Unlock()
	a := &attempt{name: fmt.Sprint(c.name, ".", c.pushes)}
	if c.hasAlikeFiles() {
		return c.inventAlike(a)
	}
	names := slices.Clone(refNames)
	d.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })

	size := 64 + d.IntN(400)
	if d.percent(c.largePercent) {
		size = pick(d, 140<<10, 270<<10)
		if c.sweeps() && d.percent(15) {
			size = streamedBytes
		}
	}
	var target git.ID
	switch kind := d.IntN(10); {
	case kind < 2 || len(r.accepted) == 0:
		a.brings = newChange(a.name, randomFile(d, size), git.ID{}).sendingFile()
	case kind < 4:
		a.leansOn = r.now.refs[names[0]]
		a.brings = newChange(a.name, randomFile(d, size), a.leansOn).sendingFile()
	case kind < 8:
		old := r.accepted[len(r.accepted)-1-d.IntN(min(len(r.accepted), pick(d, 3, 20, 60)))]
		a.leansOn, target = old.id, old.id
		a.brings = pick(d, nil, nil,
			newChange(a.name, randomFile(d, 64), old.id).sendingFile(),
			newChange(a.name, old.file, git.ID{}),
			newChange(a.name, old.file.edited(a.name), git.ID{}).sendingFile())
	}
	if a.brings != nil {
		target = a.brings.id
	}
	for i, name := range names[:pick(d, 1, 1, 1, 2, 3)] {
		u := wal.Update{Name: name, Old: r.now.refs[name], New: target}
		if i > 0 && d.percent(30) {
			u.New = git.ID{}
		}
		a.updates = append(a.updates, u)
	}
	return a
}

// push sends a push, and holds the answer against the log.
func (c *client) push(s *server, a *attempt) error {
	r := c.referee
	r.mu.Lock()
	r.attempts[a.name] = a
	before, wasRetained := r.now.state, a.leansOn.IsZero() || r.retainsLocked(a.leansOn)
	if !a.leansOn.IsZero() {
		r.leaning = append(r.leaning, a)
	}
	r.mu.Unlock()
	request := push.Request{Actor: c.name, Updates: slices.Clone(a.updates), Options: []string{a.name}, Rights: wal.MayChangeDefault}
	if c.expiry > 0 {
		request.Rights = pick(c.d, 0, wal.MayChooseDefault)
	}
	if a.brings != nil {
		request.Pack = bytes.NewReader(packOf(a.brings.sent))
		if c.d.percent(30) {
			request.Pack = io.MultiReader(request.Pack) // It can be read only once.
		}
	}
	c.logf("push %s through %s: %.6v on %.6v", a.name, s.Name, a.updates, a.leansOn)
	var position wal.Position
	err := c.request(s, func(ctx context.Context, repository *propose.Proposer) (err error) {
		repository.Warn()
		position, err = push.Do(ctx, repository, request)
		return err
	})

	r.mu.Lock()
	defer r.mu.Unlock()
	a.ended, a.endedAt = true, r.now.state.Position
	refusal, refused := errors.AsType[*push.Refusal](err)
	switch {
	case err == nil:
		c.count("acknowledged push", 1)
		if position != a.acceptedAt {
			c.violation("push %s was acknowledged at %d, but the log has it at %d", a.name, position, a.acceptedAt)
		}
		if !r.written[a.record] {
			c.violation("push %s was acknowledged before its record was written", a.name)
		}
		if !wasRetained {
			c.count("revival", 1)
		}
		return nil
	case errors.Is(err, replica.ErrUnknown):
		c.count("unknown outcome", 1)
		return err
	case a.acceptedAt != 0:
		c.violation("push %s was applied at %d, but its client was told: %v", a.name, a.acceptedAt, err)
	case refused && refusal.BadPack:
		if wasRetained && !a.baseLapsed && before.Born == r.now.state.Born && (a.leansOn.IsZero() || r.retainsLocked(a.leansOn)) {
			c.violation("push %s needs only what is retained, but: %v", a.name, err)
		}
	case refused && refusal.Verdict.Position != a.refusedAt:
		c.violation("push %s was refused at %d, but the log has that at %d", a.name, refusal.Verdict.Position, a.refusedAt)
	}
	a.denied = true
	if a.brings != nil {
		r.rejected = append(r.rejected, a.brings)
	}
	return err
}
