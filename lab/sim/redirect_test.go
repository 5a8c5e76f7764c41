package sim

import (
	"bytes"
	"context"
	"regexp"
	"testing"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/access"
	"kedge.dev/kedge/internal/repo/push"
)

// From firstRedirectSeed on, a client that is redirected makes and deletes one tag as fast as it can, through servers that
// reach no peer. None of those pushes may be refused, and one that it has given up meanwhile may not apply.
const firstRedirectSeed = firstStraySeed + firstStraySeed/2

func (w *world) redirects() bool { return w.strays() && w.seed >= firstRedirectSeed }

var redirectBugs = []bug{
	{
		"redirect-takes-an-old-position", regexp.MustCompile(`an honest push was refused`),
		[]edit{{"repo/access/access.go", "r.BeginConfirmPresuming().Head(ctx)", "r.LatelyConfirmedHead(ctx)"}},
	},
	{
		"redirect-takes-a-later-position", regexp.MustCompile(`was given up has applied`),
		[]edit{{"repo/access/access.go", "return head.Index.Position, nil\n\tcase", "return head.Index.Position + 1, nil\n\tcase"}},
	},
}

func TestSchedulesWithRedirects(t *testing.T) {
	runSchedules(t, firstRedirectSeed+*first, max(minLargeBlobSeeds, seedCount()/(4*largeBlobEvery)))
}

// A redirecting server takes the three requests of a push by Git.
type redirecting struct {
	w     *world
	gate  *access.Gate
	token string
}

func (s redirecting) redirect() wal.Position {
	return must(s.gate.PositionToSeal(s.w.t.Context(), newName))
}

func (s redirecting) list() {
	c := must(s.gate.Authorize(s.w.t.Context(), access.Request{Token: s.token, OnlyReads: true}, newName, auth.Write))
	defer c.Close()
	must(c.ReadToUpload(s.w.t.Context())).Release()
}

func (s redirecting) post(since wal.Position, old, next git.ID, blob *object) error {
	c := must(s.gate.Authorize(s.w.t.Context(), access.Request{Token: s.token}, newName, auth.Write))
	defer c.Close()
	_, err := c.Push(s.w.t.Context(), push.Request{
		Updates: []wal.Update{{Name: "refs/tags/flip", Old: old, New: next}}, Pack: bytes.NewReader(packOf([]*object{blob})),
		Identity: wal.Request{Since: &since},
	})
	return err
}

func (w *world) runRedirects() {
	const rounds = 12
	d, store, keys := w.dice("client"), buckettest.NewMemory(), must(auth.ParseKeys(auth.NewSecret()))
	token := must(keys.Mint(auth.Grant{Subject: "ann", Repos: []string{"*"}, Access: auth.Write, Expires: time.Now().Add(time.Hour)}))
	var servers []redirecting
	for range 3 {
		fastest := d.between(time.Millisecond, 30*time.Millisecond) // Some servers are far from the store.
		client, disk := store.Client(), must(cache.Open(w.t.TempDir(), 0))
		defer disk.Close()
		client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			half := w.dice("store", call.Key).between(fastest, 2*fastest) / 2
			time.Sleep(half)
			defer time.Sleep(half)
			return apply()
		})
		replicas := propose.New(replica.Config{Bucket: client, Cache: disk}, propose.Config{Serving: true})
		defer replicas.Close()
		servers = append(servers, redirecting{w, &access.Gate{Keys: keys, Replicas: replicas}, token})
	}
	blob := newObject(git.TypeBlob, []byte("flip"), nil)
	begin := func() (redirecting, wal.Position) {
		since, s := pick(d, servers...).redirect(), pick(d, servers...)
		s.list()
		return s, since
	}
	for range rounds {
		paused, givenUpSince := begin()
		for _, move := range [][2]git.ID{{{}, blob.id}, {blob.id, {}}} {
			s, since := begin()
			if err := s.post(since, move[0], move[1], blob); err != nil {
				w.violation("an honest push was refused: %v", err)
			}
		}
		if d.percent(30) && paused.post(givenUpSince, git.ID{}, blob.id, blob) == nil {
			w.violation("a push that was given up has applied")
		}
	}
}
