package bucketcopy_test

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/bucketcopy"
	"kedge.dev/kedge/internal/datakey"
)

// sealAsOlderBuild leaves the data key with no stamp.
func sealAsOlderBuild(b bucket.Bucket, secrets ...string) {
	openKey(b, datakey.Config{Keys: must(auth.ParseKeys(strings.Join(secrets, ",")))})
	write(b, datakey.Key, strings.Split(read(b, datakey.Key), "#")[0])
}

func TestEditsByOlderServersAreCopiedUntilTheLevelIsRaised(t *testing.T) {
	t.Parallel()
	const table = "limits/table"
	source, to, first, second := newSource(t), buckettest.NewMemory(), auth.NewSecret(), auth.NewSecret()
	source.commit("acme/web", "one")
	write(source.bucket, "format/level", "6")
	olderLimit := func(n int) {
		write(source.bucket, table, fmt.Sprintf(`{"owner:acme":{"limits":{"repositories":%d}}}`, n))
	}
	for _, change := range []func(){
		func() { olderLimit(10); sealAsOlderBuild(source.bucket, first) },
		func() { source.limit("owner:acme", 11) },
		func() { olderLimit(10) },
		func() { source.limit("owner:acme", 12); olderLimit(13); source.limit("owner:acme", 14) },
		func() { sealAsOlderBuild(source.bucket, first, second) },
		func() { sealAsOlderBuild(source.bucket, second) },
	} {
		change()
		pass(t, open(t, source.bucket, to))
	}

	// What was made anew after a loss is still held.
	lost := serve(t, source.bucket.Copy())
	defer lost.Close()
	must(0, lost.bucket.Delete(t.Context(), table))
	lost.limit("owner:eve", 1)
	wantHeld(t, open(t, lost.bucket, to), table)
	from := source.bucket.Copy()
	must(0, from.Delete(t.Context(), datakey.Key))
	sealAsOlderBuild(from, second)
	wantHeld(t, open(t, from, to), datakey.Key)

	olderLimit(15)
	write(source.bucket, "format/level", "7")
	pass(t, open(t, source.bucket, to))
	olderLimit(10)
	wantHeld(t, open(t, source.bucket, to), table)
}

func TestAcceptTakesNoDamage(t *testing.T) {
	t.Parallel()
	source, to := newSource(t), buckettest.NewMemory()
	write(source.bucket, "format/level", "7")
	sealAsOlderBuild(source.bucket, auth.NewSecret(), auth.NewSecret())
	source.commit("acme/web", "one")
	source.limit("owner:acme", 4321)
	pass(t, open(t, source.bucket, to))
	lose := func(b bucket.Bucket, key string) { must(0, b.Delete(t.Context(), key)) }
	flipFirst := func(b bucket.Bucket, key string) { flip(b, key, 0) }
	for key, faults := range map[string][]func(bucket.Bucket, string){
		datakey.Key:      {lose, flipFirst, func(b bucket.Bucket, key string) { write(b, key, strings.Fields(read(b, key))[0]+"\n") }},
		"format/level":   {lose, flipFirst},
		"limits/table":   {flipFirst, func(b bucket.Bucket, key string) { flip(b, key, strings.Index(read(b, key), ":4321")+1) }},
		"index/acme/web": {flipFirst},
	} {
		for i, fault := range faults {
			from, to := source.bucket.Copy(), to.Copy()
			had := read(to, key)
			fault(from, key)
			c := must(bucketcopy.Open(t.Context(), bucketcopy.Config{From: from, To: to, Dir: t.TempDir(), Log: quiet, Accept: []string{key}}))
			if _, err := c.Pass(t.Context()); err == nil || read(to, key) != had {
				t.Errorf("after fault %d of %s a pass gives %v; want a failure, and the key as it was", i, key, err)
			}
			c.Close()
		}
	}
}

func TestLostLFSObjectFailsPassesOnlyIfSomethingPointsToIt(t *testing.T) {
	t.Parallel()
	source, to := newSource(t), buckettest.NewMemory()
	write(source.bucket, "maintain/retention", "1h")
	source.commit("acme/web", "one")
	source.upload("acme/web", "unused")
	lose := func() {
		for key := range keysOf(source.bucket, "data/acme/web/lfs/") {
			must(0, source.bucket.Delete(t.Context(), key))
		}
	}
	lose()
	c := open(t, source.bucket, to)
	for range 2 {
		if report := pass(t, c); report.Damaged > 0 {
			t.Errorf("%+v, want no damage, as verify finds none", report)
		}
	}
	wantSame(t, factsOf(t, to), source.verified())
	source.upload("acme/web", "used")
	source.pointTo("acme/web", "used")
	lose()
	for _, change := range []func(){
		func() {},
		func() { source.commit("acme/web", "later") },
		func() { source.do("DELETE", "acme/web", ""); source.commit("acme/web", "anew") },
	} {
		change()
		if report, err := c.Pass(t.Context()); err == nil || report.Damaged != 1 {
			t.Errorf("a pass gives %+v, %v; want a failure", report, err)
		}
	}
}

// pointTo commits a pointer to an LFS object.
func (s *site) pointTo(repo, content string) {
	s.commit(repo, fmt.Sprintf("version https://git-lfs.github.com/spec/v1\noid sha256:%x\nsize %d\n", sha256.Sum256([]byte(content)), len(content)))
}
