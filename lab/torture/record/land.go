package record

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/torture/history"
	"kedge.dev/kedge/lab/wire"
)

const (
	landers = 24
	// contestedShare of the changes add a file that others add too, and outsiderShare come from a subject that may not land.
	contestedShare, outsiderShare = 0.1, 0.05
)

// A landing is one change to main: a file, in a commit whose subject is the change's name.
type landing struct {
	name, path, how string
	outsider        bool
	// keyed is the request to the API, if it has an idempotency key, and answer is what that was told.
	keyed  func(route) (string, error)
	answer string
	// id is the result, if the client was told one. Start and end are of all its attempts.
	id         string
	outcome    history.Outcome
	start, end history.Time
}

// landings is what the agents of one repository were told.
type landings struct {
	root   *commit
	tokens map[bool]string // by whether they are the outsider's

	mu  sync.Mutex
	all []*landing
}

// Landings has agents land on one branch in every way, while it is collected. No other repository is busy, so the
// faults that strike the committer strike the stacker. Then every server is lost, and a clone is held against all the answers.
func (r *Recorder) Landings(ctx context.Context, cluster Cluster, d time.Duration) error {
	l := &landings{tokens: map[bool]string{}}
	for outsider, subject := range map[bool]string{false: "lander", true: "outsider"} {
		token, err := cluster.Mint(ctx, subject, r.Repos[0])
		if err != nil {
			return err
		}
		l.tokens[outsider] = token
	}
	s := &script{r.newActor("landings"), ctx, r.Repos[0]}
	l.root = s.newCommit(nil, nil, 0)
	if err := s.prepareLandings(l.root); err != nil {
		return err
	}
	for _, repo := range r.Repos[1:] {
		r.createMain(ctx, repo) // The audit reads them all.
	}
	meanwhile, stop := context.WithTimeout(ctx, d)
	defer stop()
	var agents sync.WaitGroup
	for i := range landers {
		agents.Go(func() {
			for agent, n := s.helper(i), 0; meanwhile.Err() == nil; n++ {
				l.land(agent, i, n)
			}
		})
	}
	for rest(meanwhile, 3*time.Second) {
		_ = cluster.Collect(meanwhile, s.repo) // Faults may rightly make it fail.
	}
	agents.Wait()
	if err := cluster.Strike(ctx, "lose-every-server", r.Seed, 0); err != nil {
		return err
	}
	for _, c := range l.all {
		if c.keyed != nil && s.chance(0.1) {
			s.untilAnswered("land-again", history.SameAnswer, c.repeat)
		}
	}
	s.untilAnswered("judge-landings", history.Landed, func(to route) error { return l.judge(s, to) })
	return nil
}

// untilAnswered repeats a request that is safe to repeat.
func (s *script) untilAnswered(how string, promise history.Promise, request func(route) error) (outcome history.Outcome) {
	for outcome = history.Unknown; (outcome == history.Unknown || outcome == history.Refused) && s.ctx.Err() == nil; {
		outcome = s.ask(s.anyServer(), how, promise, request).Outcome
	}
	return outcome
}

func (s *script) prepareLandings(root *commit) error {
	settings := fields{"protections": []fields{{"pattern": "main", "landings_only": true, "writers": []string{"lander"}}}}
	created := s.untilAnswered("prepare", "", func(to route) error { return s.createRef(to, mainRef, root.id, root.objects) })
	protected := s.untilAnswered("prepare", "", func(to route) error { return s.api(to, http.MethodPatch, "/settings", settings, nil) })
	if created != history.OK || protected != history.OK {
		return fmt.Errorf("cannot prepare %s for landings", s.repo)
	}
	return nil
}

// createRef succeeds too if an earlier attempt has.
func (s *script) createRef(to route, ref string, id wire.ID, objects []object) error {
	session, done := s.connect(to)
	defer done()
	err := listAndPush(session, ref, id, objects)
	if outcome(history.Push, err) == history.Conflict {
		return nil
	}
	return err
}

func listAndPush(session *client.Session, ref string, id wire.ID, objects []object) error {
	if err := session.ListForPush(func(_, _ []byte) {}); err != nil {
		return fmt.Errorf("%w: %w", errUnlisted, err)
	}
	return session.Push([]client.Update{{Ref: ref, New: id}}, pack(objects, nil))
}

// land makes one change, in a way that is drawn at random. All are made on the root.
func (l *landings) land(s *script, agent, n int) {
	c := &landing{name: fmt.Sprintf("change-%02d-%d", agent, n), path: fmt.Sprintf("a%02d/%d", agent, n), outsider: s.chance(outsiderShare)}
	c.how = []string{"merge", "rebase", "squash", "keyed-rebase", "commit", "keyed-commit"}[s.random.IntN(6)]
	if !strings.HasSuffix(c.how, "commit") && s.chance(contestedShare) {
		c.path = fmt.Sprint("contested/", time.Now().UnixMilli()/500)
	}
	tip, objects := c.commits(l.root)
	token := l.tokens[c.outsider]
	viaAPI := func(path string, body fields) func(route) (string, error) {
		return func(to route) (string, error) {
			var answer struct {
				ID       string
				Position uint64
			}
			err := exchange(http.MethodPost, to.server+"/api/v1/repos/"+to.repo+path, token, body, &answer)
			if refusal := rejection(err); refusal != nil {
				return fmt.Sprint(refusal.Code, " at ", refusal.Position), err
			} else if err == nil {
				c.id = answer.ID
			}
			return fmt.Sprint(answer), err
		}
	}
	request := func(to route) (string, error) {
		remote := s.remote(to)
		remote.Token = token
		ctx, cancel := requestContext()
		defer cancel()
		session := remote.Open(ctx)
		defer session.Close()
		session.PushOptions = []string{"strategy=" + c.how, "message=" + c.name}
		return "", listAndPush(session, "refs/for/main", tip, objects)
	}
	body := writing("main", c.name, c.path)
	switch c.how {
	case "keyed-rebase":
		s.untilAnswered("prepare", "", func(to route) error { return s.createRef(to, "refs/heads/"+c.name, tip, objects) })
		c.keyed = viaAPI("/merges", fields{"source": c.name, "target": "main", "strategy": "rebase", "idempotency_key": c.name})
	case "keyed-commit":
		body["idempotency_key"] = c.name
		c.keyed = viaAPI("/commits", body)
	case "commit":
		request = viaAPI("/commits", body)
	}
	c.start = history.Now()
	if c.keyed != nil {
		s.untilAnswered("land-by-"+c.how, history.Landed, func(to route) error { return c.note(c.keyed(to)) })
	} else {
		s.ask(s.anyServer(), "land-by-"+c.how, history.Landed, func(to route) error { return c.note(request(to)) })
	}
	c.end = history.Now()
	if c.outcome == history.OK && s.chance(0.2) {
		s.untilAnswered("read-landed", history.Landed, func(to route) error { return s.api(to, http.MethodGet, "/files/"+c.path, nil, nil) })
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.all = append(l.all, c)
}

// commits returns the change as a client would push it. Its first commit is empty, so a rebase
// cannot drop it, and a change that is rebased twice shows twice.
func (c *landing) commits(root *commit) (wire.ID, []object) {
	folder, name, _ := strings.Cut(c.path, "/")
	blob := newObject(wire.Blob, []byte(c.name))
	inner := newObject(wire.Tree, slices.Concat([]byte("100644 "+name+"\x00"), blob.id[:]))
	before := root.objects[1]
	tree := newObject(wire.Tree, slices.Concat([]byte("40000 "+folder+"\x00"), inner.id[:], before.small))
	empty := &commit{parent: root}
	first := empty.seal(before, "before "+c.name+"\n")
	second := (&commit{parent: empty}).seal(tree, c.name+"\n")
	return second.id, []object{blob, inner, tree, first, second}
}

// note records an attempt's outcome, and takes a refusal that the change deserves for a right answer.
func (c *landing) note(answer string, err error) error {
	c.answer, c.outcome = answer, outcome(history.Push, err)
	switch text := fmt.Sprint(err); {
	case c.outcome == history.Refused || c.outcome == history.Unknown:
		return err
	case c.outsider != (c.outcome == history.Denied):
		return wrong("the protections did not judge %s by its subject: %v", c.name, err)
	case c.outsider || err == nil:
		return nil
	case strings.HasPrefix(c.path, "contested/") && strings.Contains(text, "conflicts with the branch"):
		c.outcome = history.Conflict
		return nil
	}
	return wrong("%s was refused: %v", c.name, err)
}

func (c *landing) repeat(to route) error {
	answer, err := c.keyed(to)
	if err := mayReject(err); err != nil {
		return err
	}
	if answer != c.answer {
		return wrong("the key of %s was answered %q, and then %q", c.name, c.answer, answer)
	}
	return nil
}

// judge clones the repository.
func (l *landings) judge(s *script, to route) error {
	return inScratch(to.server, func(ctx context.Context, git client.Git, proxy string) error {
		if _, err := git.Run(ctx, "-c", proxy, "clone", "--quiet", "--bare", "--single-branch", "--template=", s.remote(to).WithPassword(), "clone"); err != nil {
			return readFailure(err)
		}
		git.Dir = filepath.Join(git.Dir, "clone")
		_, errCheck := git.Run(ctx, "fsck", "--strict", "--no-dangling")
		log, errLog := git.Run(ctx, "log", "--first-parent", "--reverse", "--format=%H %s", "main")
		files, errFiles := git.Run(ctx, "ls-tree", "-r", "--format=%(path) %(objectname)", "main")
		if err := errors.Join(errCheck, errLog, errFiles); err != nil {
			return fmt.Errorf("%w: %w", errWrong, err)
		}
		return l.explain(strings.Split(log, "\n")[1:], strings.Split(files, "\n"))
	})
}

// explain fails unless the answers account for a branch: for its commits since the root, and for its files.
func (l *landings) explain(log, files []string) error {
	places := map[string]int{}
	for i, line := range log {
		_, subject, _ := strings.Cut(line, " ")
		if _, twice := places[subject]; twice {
			return wrong("%q is on the branch twice", subject)
		}
		places[subject] = i
	}
	want := map[string]string{"text": "text " + l.root.text.id.String()}
	byPlace := map[int]*landing{}
	for _, c := range l.all {
		place, landed := places[c.name]
		_, begun := places["before "+c.name]
		delete(places, c.name)
		delete(places, "before "+c.name)
		switch {
		case begun && !landed:
			return wrong("only part of %s has landed", c.name)
		case c.outcome != history.Unknown && landed != (c.outcome == history.OK):
			return wrong("%s, by %s, was answered %s, and whether it landed is %v", c.name, c.how, c.outcome, landed)
		case !landed:
			continue
		case c.outsider || want[c.path] != "":
			return wrong("%s has landed against a protection, or over another's file", c.name)
		case c.id != "" && !strings.HasPrefix(log[place], c.id):
			return wrong("%s was answered %s, and landed as %s", c.name, c.id, log[place])
		}
		want[c.path] = c.path + " " + wire.Hash(wire.Blob, []byte(c.name)).String()
		byPlace[place] = c
	}
	if i := slices.IndexFunc(l.all, func(c *landing) bool { return c.outcome == history.Conflict && want[c.path] == "" }); i >= 0 {
		return wrong("%s was refused for a conflict with nothing", l.all[i].name)
	}
	if len(places) > 0 {
		return wrong("nobody landed %q", slices.Sorted(maps.Keys(places)))
	}
	if !slices.Equal(slices.Sorted(slices.Values(files)), slices.Sorted(maps.Values(want))) {
		return wrong("the branch's %d files are not the %d that its commits brought", len(files), len(want))
	}
	var latest *landing
	for _, place := range slices.Sorted(maps.Keys(byPlace)) {
		c := byPlace[place]
		if latest != nil && c.outcome == history.OK && c.end < latest.start {
			return wrong("%s was answered before %s was sent, and landed after it", c.name, latest.name)
		}
		if latest == nil || c.start > latest.start {
			latest = c
		}
	}
	return nil
}
