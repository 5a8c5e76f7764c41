package bucketcopy_test

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/bucket/folder"
	"kedge.dev/kedge/internal/bucketcopy"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/log/wal"
)

func TestPurgeIsCarriedAtOnceWhateverIsKept(t *testing.T) {
	source, to := newSource(t), buckettest.NewMemory()
	write(source.bucket, "maintain/retention", "1h")
	const leak = `{"branch": "leak", "message": "m", "files": [{"path": "env", "content": "secret"}]}`
	source.commit("acme/app", "first")
	var leaked struct{ ID string }
	must(0, json.Unmarshal([]byte(source.do("POST", "acme/app/commits", leak)), &leaked))
	source.do("POST", "acme/app/refs", fmt.Sprintf(`{"updates": [{"ref": "leak", "old": %q, "delete": true}]}`, leaked.ID))
	source.fork("acme/app", "ann/app")
	source.commit("acme/other", "first")
	kept := wal.Repo("acme/other").NewKey(0, wal.KindPack)
	copyOnce := func() {
		c := must(bucketcopy.Open(t.Context(), bucketcopy.Config{From: source.bucket, To: to, Dir: t.TempDir(), Keep: time.Hour, Log: quiet}))
		defer c.Close()
		pass(t, c)
	}
	copyOnce()
	before := keysOf(to, wal.Repo("acme/app").DataPrefix())
	write(to, kept, "what the source has collected")

	source.do("POST", "acme/app/purge", fmt.Sprintf(`{"objects": ["%v"]}`, hashtest.Sum(git.TypeBlob, []byte("secret"))))
	copyOnce()
	after, records := keysOf(to, wal.DataPrefix), 0
	for key := range before {
		if wal.KindOf(key) != wal.KindRecord {
			continue
		}
		records++
		if after[key] != "" {
			t.Errorf("the copy still has %s", key)
		}
	}
	if records < 3 || after[kept] == "" {
		t.Errorf("the copy had %d records, and has %v; want at least 3, and %s", records, after, kept)
	}
	wantSame(t, factsOf(t, to), source.verified())
	served := serve(t, to)
	defer served.Close()
	if _, answer := served.try("POST", "ann/app/commits", leak); !strings.Contains(answer, "has been purged") {
		t.Errorf("the copy answers a commit of the secret with %s", answer)
	}
}

func TestPurgeTakesFromTheCopyTheFilesOfAForkThatWasErasedBefore(t *testing.T) {
	t.Parallel()
	source, to := newSource(t), buckettest.NewMemory()
	source.commit("acme/app", "first")
	copyOnce := func() {
		c := must(bucketcopy.Open(t.Context(), bucketcopy.Config{From: source.bucket, To: to, Dir: t.TempDir(), Keep: time.Hour, Log: quiet}))
		defer c.Close()
		pass(t, c)
	}
	copyOnce()
	// The source has erased a fork and its fork, and a stranger.
	write(to, "forks/acme/app/ann/app!0", "")
	write(to, "forks/ann/app/bob/app!0", "")
	stays := map[string]bool{}
	for _, name := range []wal.Repo{"ann/app", "bob/app", "zed/app"} {
		key := name.NewKey(0, wal.KindPack)
		stays[key] = name == "zed/app"
		write(to, key, "secret")
	}
	source.do("POST", "acme/app/purge", fmt.Sprintf(`{"objects": ["%v"]}`, hashtest.Sum(git.TypeBlob, []byte("secret"))))
	for note := range keysOf(source.bucket, wal.PurgedPrefix) {
		write(source.bucket, note, "") // An older build's names no objects.
	}
	copyOnce()
	for key, want := range stays {
		if got := keysOf(to, wal.DataPrefix)[key] != ""; got != want {
			t.Errorf("the copy has %s: %v; want %v", key, got, want)
		}
	}
}

func TestPurgeLeavesInTheCopyWhatAnErasedForksSuccessorHasCollected(t *testing.T) {
	t.Parallel()
	source, to := newSource(t), buckettest.NewMemory()
	source.commit("acme/app", "first")
	source.commit("ann/app", "a stranger's")
	c := must(bucketcopy.Open(t.Context(), bucketcopy.Config{From: source.bucket, To: to, Dir: t.TempDir(), Keep: time.Hour, Log: quiet}))
	defer c.Close()
	pass(t, c)
	collected := wal.Repo("ann/app").NewKey(0, wal.KindPack)
	write(to, "forks/acme/app/ann/app!0", "")
	write(to, collected, "no secret")
	source.do("POST", "acme/app/purge", fmt.Sprintf(`{"objects": ["%v"]}`, hashtest.Sum(git.TypeBlob, []byte("secret"))))
	pass(t, c)
	if keysOf(to, wal.DataPrefix)[collected] == "" {
		t.Error("the copy has deleted it")
	}
}

func TestPurgeFindsTheSecretInAnErasedForksRecordsAndPacks(t *testing.T) {
	t.Parallel()
	source, to := newSource(t), buckettest.NewMemory()
	source.commit("acme/app", "first")
	source.fork("acme/app", "ann/app")
	c := must(bucketcopy.Open(t.Context(), bucketcopy.Config{From: source.bucket, To: to, Dir: t.TempDir(), Keep: time.Hour, Log: quiet}))
	defer c.Close()
	var ids []git.ID
	for _, content := range []string{"secret", noise(1), noise(2)} {
		source.commit("ann/app", content)
		ids = append(ids, hashtest.Sum(git.TypeBlob, []byte(content)))
		pass(t, c)
	}
	source.erase("ann/app")
	source.do("POST", "acme/app/purge", fmt.Sprintf(`{"objects": ["%v", "%v"]}`, ids[0], ids[1]))
	for _, want := range [][]bool{{true, true, true}, {false, false, true}} {
		has := make([]bool, len(ids))
		for key := range keysOf(to, "data/ann/app/") {
			for i, id := range ids {
				has[i] = has[i] || strings.Contains(read(to, key), string(id.Bytes()))
			}
		}
		if !slices.Equal(has, want) {
			t.Errorf("of the two secrets and the other file, the copy has %v; want %v", has, want)
		}
		pass(t, c)
	}
}

// A withUploads is a folder that lists unfinished uploads, as a store does.
type withUploads struct {
	*folder.Folder
	uploads []bucket.Upload
}

func (b *withUploads) Uploads(context.Context, string) ([]bucket.Upload, error) {
	return b.uploads, nil
}

func (b *withUploads) Abort(context.Context, bucket.Upload) error {
	b.uploads = nil
	return nil
}

func TestPurgeTakesWhatAKilledCopierWasWriting(t *testing.T) {
	t.Parallel()
	source, dir := newSource(t), t.TempDir()
	source.commit("acme/app", "first")
	to := &withUploads{Folder: must(folder.Open(dir))}
	defer to.Close()
	c := open(t, source.bucket, to)
	left := filepath.Join(dir, ".kedge/temp", strings.Repeat("A", 26))
	must(0, os.WriteFile(left, []byte("secret"), 0o600))
	must(0, os.Chtimes(left, time.Time{}, time.Now().Add(-time.Hour/2)))
	to.uploads = []bucket.Upload{{Key: wal.Repo("acme/app").NewKey(0, wal.KindPack)}}
	source.do("POST", "acme/app/purge", fmt.Sprintf(`{"objects": ["%v"]}`, hashtest.Sum(git.TypeBlob, []byte("secret"))))
	pass(t, c)
	if _, err := os.Stat(left); err == nil || len(to.uploads) > 0 {
		t.Errorf("the temporary file gives %v, and the uploads are %v; want both gone", err, to.uploads)
	}
}

func TestPurgeWaitsForTheCopyingOfABusyRepository(t *testing.T) {
	t.Parallel()
	source, to := newSource(t), buckettest.NewMemory()
	source.commit("acme/slow", "one")
	for isLong := false; !isLong; {
		source.commit("acme/web", time.Now().String())
		isLong = !must(wal.DecodeIndex([]byte(read(source.bucket, "index/acme/web")))).Older.IsZero()
	}
	from := source.bucket.Copy()
	var leaked struct{ ID string }
	must(0, json.Unmarshal([]byte(source.do("POST", "acme/web/commits",
		fmt.Sprintf(`{"branch": "leak", "message": "m", "files": [{"path": "env", "content": %q}]}`, noise(1)))), &leaked))
	withSecret, pack := source.bucket.Copy(), ""
	for key := range keysOf(withSecret, "data/acme/web/") {
		if len(read(withSecret, key)) > wal.MaxInlinePackBytes {
			pack = key
		}
	}
	source.do("POST", "acme/web/refs", fmt.Sprintf(`{"updates": [{"ref": "leak", "old": %q, "delete": true}]}`, leaked.ID))
	source.do("POST", "acme/web/purge", fmt.Sprintf(`{"objects": ["%v"]}`, hashtest.Sum(git.TypeBlob, []byte(noise(1)))))

	c := must(bucketcopy.Open(t.Context(), bucketcopy.Config{From: from, To: to, Dir: t.TempDir(), Keep: time.Hour, Log: quiet}))
	defer c.Close()
	ctx, stop := context.WithCancel(t.Context())
	uploading, begin := context.WithCancel(ctx)
	defer begin()
	leak := sync.OnceFunc(func() { from.Become(withSecret) })
	to.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
		switch {
		case call.Op == buckettest.Swap && call.Key == "index/acme/slow": // So no pass copies the secret.
			<-uploading.Done()
		case call.Op == buckettest.Swap && call.Key == "index/acme/web":
			defer leak()
		case call.Op == buckettest.Swap && strings.HasPrefix(call.Key, "purged/"):
			defer stop()
		case call.Op == buckettest.Put && wal.KindOf(call.Key) == wal.KindPack && len(read(withSecret, call.Key)) > wal.MaxInlinePackBytes:
			from.Become(source.bucket.Copy())
			begin()
			clock.Sleep(ctx, time.Second) // A pass that does not wait ends this early.
		}
		return apply()
	})
	must(0, c.Follow(ctx, time.Millisecond, func(bucketcopy.Report, error) {}))
	if read(to, pack) != "" {
		t.Error("the copy has the secret's pack")
	}
}

func TestDeletedForkTellsItsInheritedBans(t *testing.T) {
	t.Parallel()
	b, secret := buckettest.NewMemory(), hashtest.Sum(git.TypeBlob, []byte("secret")).String()
	write(b, "format/level", "7")
	s := serve(t, b)
	defer s.Close()
	s.commit("acme/app", "first")
	s.do("POST", "acme/app/purge", fmt.Sprintf(`{"objects": [%q]}`, secret))
	s.fork("acme/app", "ann/app")
	s.do("DELETE", "ann/app", "")
	if name := s.do("GET", "ann/app/name", ""); !strings.Contains(name, secret) || strings.Contains(name, `"banned"`) {
		t.Errorf("the name is %s, want the ban for the deleted repository alone", name)
	}
}

func TestPurgeReachesAnErasedForkInACopyOfACopy(t *testing.T) {
	t.Parallel()
	source, first, second := newSource(t), buckettest.NewMemory(), buckettest.NewMemory()
	secret := hashtest.Sum(git.TypeBlob, []byte("secret"))
	isInSecondAfterPasses := func() (has bool) {
		for _, hop := range [][2]bucket.Bucket{{source.bucket, first}, {first, second}} {
			c := must(bucketcopy.Open(t.Context(), bucketcopy.Config{From: hop[0], To: hop[1], Dir: t.TempDir(), Keep: time.Hour, Log: quiet}))
			pass(t, c)
			c.Close()
		}
		for key := range keysOf(second, "data/ann/app/") {
			has = has || strings.Contains(read(second, key), string(secret.Bytes()))
		}
		return has
	}
	source.commit("acme/app", "first")
	source.fork("acme/app", "ann/app")
	source.fork("acme/app", "bob/app")
	source.commit("ann/app", "secret")
	source.commit("bob/app", "stays")
	if !isInSecondAfterPasses() {
		t.Fatal("the secret was never copied")
	}
	source.erase("ann/app")
	source.do("POST", "acme/app/purge", fmt.Sprintf(`{"objects": ["%v"]}`, secret))
	// Once the source has forgotten the fork, it has neither of these.
	for _, prefix := range []string{"forks/acme/app/ann/", "purged/ann/"} {
		for key := range keysOf(source.bucket, prefix) {
			must(0, source.bucket.Delete(t.Context(), key))
		}
	}
	if isInSecondAfterPasses() {
		t.Error("the second copy still has the secret")
	}
	wantSame(t, factsOf(t, second), source.verified())
}
