package e2e

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"syscall"

	"kedge.dev/kedge/client"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/log/wal"
)

// Each of purgeFaults befalls a purge, which may fail.
var purgeFaults = []func(g *tale, purge func()){
	func(g *tale, purge func()) {
		g.Log("the purging server is killed")
		var running sync.WaitGroup
		writes := g.c.Fault("slow,delay=20ms,ops=swap,key=" + wal.IndexPrefix)
		running.Go(purge)
		writes.Await(1 + g.dice.IntN(3)) // The least purge logs a ban, and the two halves of a collection.
		g.c.Servers[0].Kill()
		writes.End()
		g.c.Servers[0].Start()
		running.Wait()
	},
	func(g *tale, purge func()) {
		g.Log("the other server is paused")
		g.c.Servers[1].Signal(syscall.SIGSTOP)
		defer g.c.Servers[1].Signal(syscall.SIGCONT)
		purge()
	},
	func(g *tale, purge func()) {
		g.Log("the store has faults")
		defer g.c.Fault("error,probability=0.03").End()
		defer g.c.Fault("lose-reply,probability=0.02,delay=10ms").End()
		purge()
	},
}

func (g *tale) upload(name string) {
	asset := fmt.Sprint(g.made)
	path := fmt.Sprintf("/%s.git/info/lfs/objects/%x", name, sha256.Sum256([]byte(asset)))
	if status, answer := g.c.Servers[0].Do("PUT", path, g.c.Token, strings.NewReader(asset)); status >= http.StatusInternalServerError {
		g.Fatalf("an upload to %s: %d %s", name, status, answer)
	}
}

func idOfBlob(content string) string { return hashtest.Sum(git.TypeBlob, []byte(content)).String() }

func (g *tale) purgeOnce(name string) (report client.PurgeReport, _ error) {
	out, err := g.kedge("repo", "purge", name, idOfBlob(g.secret), "--forget-deleted", "--json")
	if errReport := json.Unmarshal([]byte(out), &report); errReport != nil || report.Complete() != (err == nil) {
		return report, errors.Join(fmt.Errorf("the purge printed %q", out), err, errReport)
	}
	return report, nil
}

func (g *tale) purge(fault func(*tale, func())) {
	name := oneOf(g, taleNames)
	root := g.living(name)
	if root == nil {
		root = g.begin(name)
	}
	g.leak(root)
	g.copyBucket()
	if len(g.ownersOfSecret(g.copyURL)) == 0 {
		g.Fatal("the test cannot find the secret")
	}
	isKin := func(l *life) bool { return l.name == name || slices.Contains(l.line, root.line[0]) }
	has := func(l *life) bool { _, has := l.leakOf(g.secret); return has }
	for _, l := range g.where(func(l *life) bool { return isKin(l) && has(l) && l.deleted == 0 }) {
		g.work.Git("push", g.c.Servers[0].Remote(l.name), ":"+g.branch)
		l.leave(g.branch)
	}
	g.Logf("%s is rewritten and purged", name)
	g.beginMain(root)
	var (
		report client.PurgeReport
		err    error
	)
	fault(g, func() { report, err = g.purgeOnce(name) })
	if err != nil || !report.Complete() {
		report, err = g.purgeOnce(name)
		g.succeeds("", err)
	}
	g.lives = g.where(func(l *life) bool { return l.deleted == 0 || !isKin(l) || !has(l) })
	for _, l := range g.where(isKin) {
		for i, c := range l.commits {
			l.commits[i].isPurged = c.isPurged || c.secret == g.secret
		}
	}
	g.checkBuckets(report, len(g.where(func(l *life) bool { return !isKin(l) && has(l) })) > 0)
	for _, l := range g.lives {
		g.checkLife(l, isKin(l))
	}
	if again, err := g.purgeOnce(name); err != nil || !slices.Equal(again.Unreached, report.Unreached) {
		g.Fatalf("the first run had not reached %v, and the second %v: %v", report.Unreached, again.Unreached, err)
	}
	g.checkBan(oneOf(g, g.where(func(l *life) bool { return isKin(l) && l.deleted == 0 })))
}

func (g *tale) ownersOfSecret(url string) map[string]string {
	store, owners := buckettest.Open(g, url, "test"), map[string]string{}
	for o, err := range bucket.Objects(g.Context(), store, "", "") {
		g.succeeds("", err)
		if data, _, _ := store.Get(g.Context(), o.Key, bucket.Absent); bytes.Contains(data, []byte(g.secret[20:60])) {
			owner, isIndex := strings.CutPrefix(o.Key, wal.IndexPrefix)
			if !isIndex {
				owner = string(wal.OwnerOf(o.Key))
			}
			owners[owner] = o.Key
		}
	}
	return owners
}

func (g *tale) checkBuckets(report client.PurgeReport, strangersHaveIt bool) {
	if !report.Complete() && (!strangersHaveIt || strings.Contains(fmt.Sprint(report), "purge again")) {
		g.Fatalf("the report is %+v; do strangers have the secret: %v", report, strangersHaveIt)
	}
	g.copyBucket()
	for kind, url := range map[string]string{"bucket": g.c.Bucket, "copy": g.copyURL} {
		for owner, key := range g.ownersOfSecret(url) {
			if !strangersHaveIt || slices.Contains(report.Purged, owner) {
				g.Fatalf("the %s still has the secret in %s, and the report is %+v", kind, key, report)
			}
		}
	}
}

func (g *tale) checkLife(l *life, isKin bool) {
	var answer struct {
		Banned    []string
		Deletions []struct{ Position uint64 }
		Forks     []struct{ Name string }
	}
	if l.deleted != 0 {
		g.call("GET", l.name+"/deletions", nil, &answer)
		if !slices.Contains(answer.Deletions, struct{ Position uint64 }{l.deleted}) {
			g.Fatalf("%s, deleted at %d, has been erased", l.name, l.deleted)
		}
		return
	}
	g.call("GET", l.name+"/name", nil, &answer)
	if slices.Contains(answer.Banned, idOfBlob(g.secret)) != isKin {
		g.Fatalf("%s bans %v; is it kin: %v", l.name, answer.Banned, isKin)
	}
	for _, c := range l.commits {
		g.checkCommit(l, c)
	}
	var want []struct{ Name string }
	for _, name := range slices.Sorted(slices.Values(taleNames)) {
		if fork := g.living(name); fork != nil && fork.parent != nil && l.was(fork.parent) {
			want = append(want, struct{ Name string }{name})
		}
	}
	g.call("GET", l.name+"/forks", nil, &answer)
	if !slices.Equal(answer.Forks, want) {
		g.Errorf("%s lists the forks %v; want %v", l.name, answer.Forks, want)
	}
	g.succeeds(g.kedge("verify", l.name))
}

func (g *tale) checkCommit(l *life, c madeCommit) {
	byID, byPosition := http.StatusOK, http.StatusOK
	if c.isPurged {
		byID, byPosition = http.StatusNotFound, http.StatusGone
	}
	routes, wants := []string{"files/env?ref=" + c.ID}, []int{byID}
	if at := fmt.Sprint("?at=", c.Position); c.in == l {
		routes, wants = append(routes, "refs"+at, "refs/"+c.branch+at), append(wants, http.StatusOK, http.StatusOK)
		for _, route := range []string{"files/env?ref=", "tree?ref=", "commits?ref=", "archive?ref=", "blame/env?ref=", "diff?to=", "grep?pattern=a&ref=", "compare?target=" + c.branch + "&source="} {
			routes, wants = append(routes, route+c.branch+"&"+at[1:]), append(wants, byPosition)
		}
		routes, wants = append(routes, "commits/"+c.branch+at), append(wants, byPosition)
		if c.isPurged { // Otherwise it depends on the other refs.
			routes, wants = append(routes, "bundle"+at), append(wants, byPosition)
		}
	}
	for i, route := range routes {
		status, answer := g.try("GET", l.name+"/"+route, nil)
		if status != wants[i] || (status == http.StatusGone && !strings.Contains(answer, "purged")) {
			g.Fatalf("%s/%s gives %d %.200q; want %d", l.name, route, status, answer, wants[i])
		}
	}
}

// checkBan tries each way in to a living repository. TestRandomHistoriesWithPurges has the forks and undeletes.
func (g *tale) checkBan(l *life) {
	stale, remote := g.c.Clone(g, g.c.Servers[1].Remote(l.name)), oneOf(g, g.c.Servers).Remote(l.name)
	stale.Commit(files{"again": g.secret})
	said := map[string]string{
		"a push":    fmt.Sprint(stale.Try(nil, "push", remote, "main")),
		"a landing": fmt.Sprint(stale.Try(nil, "push", remote, "main:refs/for/main")),
		"a commit":  fmt.Sprint(g.try("POST", l.name+"/commits", commitOfFile("main", g.secret))),
		"an import": fmt.Sprint(g.kedge("import", l.name, stale.Dir)),
		"a mirror":  fmt.Sprint(g.kedge("mirror", l.name, stale.Dir, "--only", "main", "--force")),
	}
	stale.Git("reset", "--hard", "HEAD~1")
	g.succeeds(g.kedge("mirror", l.name, stale.Dir, "--only", "main", "--force", "--finish"))
	if bad, _ := l.leakOf(g.secret); bad.in == l {
		said["a restore"] = fmt.Sprint(g.kedge("repo", "restore", l.name, g.branch))
	}
	for way, text := range said {
		if !strings.Contains(text, "has been purged") {
			g.Fatalf("%s of the secret to %s ended with %s", way, l.name, text)
		}
	}
}
