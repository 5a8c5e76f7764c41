package e2e

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/dev/standin/control"
	"kedge.dev/kedge/internal/log/wal"
)

var (
	purgeSeeds = flag.Uint64("purge.seeds", 2, "how many histories TestRandomHistoriesOfRealServersWithPurges tells")
	purgeFirst = flag.Uint64("purge.first", 0, "its first seed")
	purgeOlder = flag.String("purge.older", "", "the programs of earlier releases on which each history begins, oldest first and with commas between")
)

var taleNames = []string{"acme/web", "acme/new", "ann/web", "bob/web"}

// A life is a repository from its creation, fork or undelete to its erasure, as its users know it.
type life struct {
	name string
	// line numbers the repository, and then those that it was forked from.
	line []int
	// born counts the lives, earlier is the one that was undeleted, and parent the one that was forked.
	born            int
	earlier, parent *life
	// deleted is zero while it lives.
	deleted uint64
	commits []madeCommit
}

// was reports whether the repository had another life's name then, or has had it since.
func (l *life) was(other *life) bool {
	return l != nil && ((l.line[0] == other.line[0] && l.name == other.name && l.born >= other.born) || l.earlier.was(other))
}

func (l *life) leakOf(secret string) (madeCommit, bool) {
	if i := slices.IndexFunc(l.commits, func(c madeCommit) bool { return c.secret == secret }); i >= 0 {
		return l.commits[i], true
	}
	return madeCommit{}, false
}

func (l *life) leave(branch string) {
	for i, c := range l.commits {
		l.commits[i].isOld = c.isOld || c.branch == branch
	}
}

type madeCommit struct {
	ID             string
	Position       uint64
	in             *life
	branch, secret string
	// isOld says that only an earlier value of a ref reaches it, so that a fork need not keep it.
	isPurged, isOld bool
}

// A tale is one random history. Each of its chapters has a secret of its own, and ends with a purge. It lies within one
// retention window; TestRandomHistoriesWithPurges has a clock that passes many.
type tale struct {
	*testing.T
	c     *cluster
	dice  *rand.Rand
	work  *repo
	lives []*life
	made  int
	// secret is on the branch, wherever it is.
	secret, branch string
	copyURL        string
	copyStore      *control.Client
}

func oneOf[T any](g *tale, from []T) T { return from[g.dice.IntN(len(from))] }

func (g *tale) where(test func(*life) bool) []*life {
	return slices.DeleteFunc(slices.Clone(g.lives), func(l *life) bool { return !test(l) })
}

func (g *tale) try(method, path string, body any) (int, string) {
	var data []byte
	if body != nil {
		data, _ = json.Marshal(body)
	}
	return oneOf(g, g.c.Servers).Do(method, "/api/v1/repos/"+path, g.c.Token, strings.NewReader(string(data)))
}

// call returns the id and the position in an answer, and puts all of it in each of into.
func (g *tale) call(method, path string, body any, into ...any) (made madeCommit) {
	g.Helper()
	status, answer := g.try(method, path, body)
	for _, value := range append(into, &made) {
		if err := json.Unmarshal([]byte(answer), value); err != nil || status >= http.StatusBadRequest {
			g.Fatalf("%s %s: %d %s", method, path, status, answer)
		}
	}
	return made
}

func (g *tale) kedge(args ...string) (string, error) {
	return g.c.Kedge(append(args, "--server", g.c.Servers[0].URL, "--token", g.c.Token)...)
}

func (g *tale) succeeds(_ string, err error) {
	g.Helper()
	if err != nil {
		g.Fatal(err)
	}
}

func commitOfFile(branch, content string) map[string]any {
	return map[string]any{"branch": branch, "message": "m", "files": []any{map[string]any{"path": "env", "content_base64": []byte(content)}}}
}

// beginMain gives main a history that shares nothing with any other.
func (g *tale) beginMain(l *life) {
	g.made++
	g.work.Git("checkout", "--orphan", fmt.Sprint("root", g.made))
	id := g.work.Commit(files{"env": fmt.Sprint(g.made)})
	g.work.Git("push", "--force", oneOf(g, g.c.Servers).Remote(l.name), "HEAD:refs/heads/main")
	l.leave("main")
	l.commits = append(l.commits, madeCommit{ID: id.String(), branch: "main"})
}

func (g *tale) leak(l *life) {
	if _, has := l.leakOf(g.secret); has {
		return
	}
	g.Logf("%s gets the secret", l.name)
	g.made++
	clean := g.call("POST", l.name+"/commits", commitOfFile(g.branch, fmt.Sprint(g.made)))
	bad := g.call("POST", l.name+"/commits", commitOfFile(g.branch, g.secret))
	clean.in, clean.branch = l, g.branch
	bad.in, bad.branch, bad.secret = l, g.branch, g.secret
	l.commits = append(l.commits, clean, bad)
}

// begin gives a free name a new repository, a fork or an undeleted one.
func (g *tale) begin(name string) *life {
	g.made++
	l := &life{name: name, born: g.made, line: []int{g.made}}
	if g.dice.IntN(4) == 0 && g.c.Servers[0].Program == "" { // In format 4 it made a repository.
		g.Logf("an upload to %s is pending", name)
		g.upload(name)
	}
	if len(g.lives) == 0 || g.dice.IntN(6) == 0 {
		g.Logf("%s is created", name)
		g.beginMain(l)
	} else if from := oneOf(g, g.lives); from.deleted == 0 {
		g.Logf("%s is forked as %s", from.name, name)
		l.line, l.parent, l.commits = append(l.line, from.line...), from, slices.Clone(from.commits)
		l.commits = slices.DeleteFunc(l.commits, func(c madeCommit) bool { return c.isOld && !c.isPurged })
		if g.isRefused(from, "forks", map[string]any{"name": name}) {
			return g.begin(name)
		}
	} else {
		g.Logf("%s, deleted at %d, is undeleted as %s", from.name, from.deleted, name)
		l.line, l.parent, l.earlier, l.commits = from.line, from.parent, from, slices.Clone(from.commits)
		if g.isRefused(from, "undelete", map[string]any{"name": name, "deletion": from.deleted}) {
			return g.begin(name)
		}
	}
	g.lives = append(g.lives, l)
	return l
}

// isRefused allows a refusal only for a secret that the repository still has.
func (g *tale) isRefused(from *life, route string, body any) bool {
	status, answer := g.try("POST", from.name+"/"+route, body)
	isBlamed := func(c madeCommit) bool {
		return !c.isPurged && strings.Contains(answer, idOfBlob(c.secret)+" has been purged")
	}
	if status >= http.StatusBadRequest && !slices.ContainsFunc(from.commits, isBlamed) {
		g.Fatalf("POST %s/%s: %d %s", from.name, route, status, answer)
	}
	return status >= http.StatusBadRequest
}

func (g *tale) living(name string) *life {
	if found := g.where(func(l *life) bool { return l.name == name && l.deleted == 0 }); len(found) > 0 {
		return found[0]
	}
	return nil
}

func (g *tale) steps(n int) {
	for range n {
		name := oneOf(g, taleNames)
		switch l, roll := g.living(name), g.dice.IntN(10); {
		case l == nil:
			g.begin(name)
		case roll < 3:
			g.leak(l)
		case roll < 8:
			l.deleted = g.call("DELETE", name, nil).Position
			g.Logf("%s is deleted at %d", name, l.deleted)
		default:
			g.Logf("%s is collected", name)
			if _, err := g.kedge("repo", "gc", name); err != nil && !strings.Contains(err.Error(), "exit status 3") { // Forks and deletions hold it back.
				g.Fatal(err)
			}
		}
	}
}

// restart has all servers run a program, with empty disks.
func (g *tale) restart(program string, meanwhile func()) {
	for _, s := range g.c.Servers {
		s.Stop()
		s.Wipe()
	}
	meanwhile()
	for _, s := range g.c.Servers {
		s.Program = program
		s.Start()
	}
}

func (g *tale) copyBucket() { g.succeeds(g.c.Kedge("bucket", "copy", g.c.Bucket, g.copyURL)) }

func (g *tale) moveToCopy() {
	g.Log("the servers move to the copy")
	g.restart("", func() {
		g.copyBucket()
		g.succeeds(g.c.Kedge("bucket", "promote", g.copyURL))
		g.c.Bucket, g.c.Store = g.copyURL, g.copyStore
		g.copyURL, g.copyStore = buckettest.StartStandin(g)
	})
}

func (g *tale) beginOn(programs []string) {
	for i, program := range programs {
		g.Log("the servers run", program)
		g.restart(program, func() {
			if i == 0 {
				g.c.Bucket, g.c.Store = buckettest.StartStandin(g)
			}
		})
		g.steps(16)
	}
	g.restart("", func() {})
	g.succeeds(g.c.Kedge("bucket", "format", g.c.Bucket, fmt.Sprint(wal.NewestFormat)))
	g.restart("", func() {})
}

func TestRandomHistoriesOfRealServersWithPurges(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for seed := *purgeFirst; seed < *purgeFirst+*purgeSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			// Format 4 needs some keys, even for a stand-in.
			g := &tale{T: t, c: start(t, config{Servers: 2, Env: buckettest.VersityEnv}), dice: rand.New(rand.NewPCG(seed, 0))}
			g.work = g.c.Init(t)
			g.copyURL, g.copyStore = buckettest.StartStandin(t)
			for chapter := range uint64(len(purgeFaults)) {
				g.secret, g.branch = noise(200), fmt.Sprint("leak", chapter)
				if chapter == 0 && *purgeOlder != "" {
					g.beginOn(strings.Split(*purgeOlder, ","))
				}
				g.steps(12)
				if chapter == seed%3 {
					g.moveToCopy()
					g.steps(4)
				}
				g.purge(purgeFaults[(seed/3+chapter)%uint64(len(purgeFaults))])
			}
		})
	}
}
