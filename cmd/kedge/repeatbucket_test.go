package main

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"math"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/level"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// A mending is a use of a command that needs no server. BUCKET has acme/web, COPY is its copy, and EMPTY is a third.
type mending struct {
	command, arguments string
	// spoil, unless nil, returns what a key of the bucket has at the start, or nil for nothing.
	spoil func(key string, data []byte) []byte
	// pushedTo is BUCKET unless it is given, and survivesIn is then the same.
	pushedTo, survivesIn string
}

const mended wal.Repo = "acme/web"

func changing(key string, change func([]byte) []byte) func(string, []byte) []byte {
	return func(other string, data []byte) []byte {
		if other == key {
			return change(data)
		}
		return data
	}
}

func lost([]byte) []byte { return nil }

func held(index []byte) []byte { return wal.HeldIndex{Index: index, Reached: 100}.Encode() }

func stopped(id []byte) []byte { return fmt.Appendf(nil, "%s stopped", id) }

var mendings = []mending{
	{command: "bucket copy", arguments: "BUCKET EMPTY", survivesIn: "EMPTY"},
	{command: "bucket promote", arguments: "COPY", pushedTo: "COPY"},
	{command: "bucket take-back", arguments: "COPY BUCKET index/acme/web", spoil: changing(mended.IndexKey(), lost)},
	{command: "bucket take-back", arguments: "COPY BUCKET index/acme/web --force", spoil: changing(mended.IndexKey(), lost)},
	{command: "bucket begin-again", arguments: "BUCKET acme/web", spoil: changing(mended.IndexKey(), lost)},
	{command: "bucket resume", arguments: "BUCKET acme/web", spoil: changing(mended.IndexKey(), held)},
	{command: "bucket resume", arguments: "BUCKET", spoil: changing(cluster.IDKey, stopped)},
	{command: "bucket audit", arguments: "BUCKET 30"},
	{command: "bucket format", arguments: "BUCKET 10", spoil: changing(level.Key, func([]byte) []byte { return []byte("9") })},
	{command: "repair", arguments: "acme/web --bucket BUCKET --from COPY", spoil: func(key string, data []byte) []byte {
		if slices.Contains([]wal.Kind{wal.KindPack, wal.KindTable}, wal.KindOf(key)) {
			return nil
		}
		return data
	}},
}

// unrepeated has, with a reason, the commands that are in neither list.
var unrepeated = map[string]string{
	"dev": "it runs servers", "serve": "the drills kill it", "store": "it is a store",
	"clone": "it only reads", "bucket check": "it writes only under cluster/probe/",
}

func TestEveryCommandIsInterruptedAndRepeated(t *testing.T) {
	t.Parallel()
	for _, command := range newParser(t).Model.Leaves(false) {
		name := command.Path()
		hasStep := name != "repair" && slices.ContainsFunc(steps, func(s step) bool { return s.command == name })
		if !hasStep && !slices.ContainsFunc(mendings, func(m mending) bool { return m.command == name }) && unrepeated[name] == "" {
			t.Errorf("add kedge %s to steps, or to mendings if it takes no server", name)
		}
	}
}

// Each command is killed after each of its writes to the store in turn, in a bucket of its own. Then come a push, and the same command.
func TestNoRepeatOfACommandOnTheBucketUndoesAPush(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	work := newWork(t, c)
	template := story{T: t, c: c}
	template.must("import", string(mended), work.Dir, "--server", c.Servers[0].URL, "--token", c.Token)
	c.Servers[0].Stop()
	copied, _ := buckettest.StartStandin(t)
	template.must("repo", "gc", string(mended), "--bucket", c.Bucket)
	template.must("bucket", "copy", c.Bucket, copied)
	for _, m := range mendings {
		t.Run(m.command+" "+m.arguments, func(t *testing.T) {
			t.Parallel()
			s, acknowledged := story{T: t, c: c}, false
			store, _ := buckettest.StartStandin(t)
			for writes := int64(1); ; writes++ {
				wasKilled, wasPushed := s.mendTwice(m, store, copied, writes)
				if !wasKilled {
					break
				}
				acknowledged = acknowledged || wasPushed
			}
			if !acknowledged {
				t.Error("no push was acknowledged between the two")
			}
		})
	}
}

func (s story) must(words ...string) {
	s.Helper()
	if _, err := s.c.Kedge(append(words, "--work-dir", s.TempDir())...); err != nil {
		s.Fatal(err)
	}
}

// fill gives a bucket the keys of another.
func (s story) fill(to, from string, spoil func(string, []byte) []byte) {
	source, target := buckettest.Open(s.T, from, "test"), buckettest.Open(s.T, to, "test")
	for o, err := range bucket.Objects(s.Context(), source, "", "") {
		data := []byte{}
		if err == nil && o.Size > 0 {
			data, _, err = source.Get(s.Context(), o.Key, bucket.Absent)
		}
		if spoil != nil {
			data = spoil(o.Key, data)
		}
		if err == nil && data != nil {
			_, err = bucket.Write(s.Context(), target, o.Key, data)
		}
		if err != nil {
			s.Fatal(err)
		}
	}
}

func (s story) mendTwice(m mending, store, template string, writes int64) (wasKilled, wasPushed bool) {
	own, copied := fmt.Sprint("/own", writes), fmt.Sprint("/copy", writes)
	s.fill(store+own, s.c.Bucket, m.spoil)
	s.fill(store+copied, template, nil)
	target, _ := url.Parse(store)
	at := func(store, text string) string {
		return strings.NewReplacer("BUCKET", store+own, "COPY", store+copied, "EMPTY", fmt.Sprint(store, "/empty", writes)).Replace(text)
	}
	words := func(store string) []string { return strings.Fields(at(store, m.command+" "+m.arguments)) }
	forward := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: target.Scheme, Host: target.Host})
	isWrite := func(r *http.Request) bool {
		return r.Method != http.MethodGet && r.Method != http.MethodHead && !strings.Contains(r.URL.Path, "/cluster/probe/")
	}
	if !s.killBehind(forward, isWrite, writes, func(proxy string) []string { return words(proxy + target.Path) }) {
		return false, false
	}
	used := at(store, cmp.Or(m.pushedTo, "BUCKET"))
	pusher, dir := s.c.Init(s.T), s.TempDir()
	pusher.Git("checkout", "-qb", "later")
	want := pusher.Commit(map[string]string{"pushed": rand.Text()}).String()
	if _, err := s.c.Kedge("import", string(mended), pusher.Dir, "--bucket", used, "--work-dir", s.TempDir()); err != nil {
		return true, false
	}
	s.killBehind(forward, isWrite, math.MaxInt64, func(string) []string { return words(store) })
	s.must("export", string(mended), dir, "--bucket", at(store, cmp.Or(m.survivesIn, used)))
	if got := pusher.Listed(dir)["refs/heads/later"]; got != want {
		s.Errorf("after a repeat of the command, which was killed at write %d, the pushed branch is at %q; want %s", writes, got, want)
	}
	return true, true
}
