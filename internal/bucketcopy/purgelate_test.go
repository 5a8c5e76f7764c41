package bucketcopy_test

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/bucketcopy"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/log/wal"
)

func TestPurgedPackThatLandsLateInTheCopyIsDeleted(t *testing.T) {
	t.Parallel()
	source, to, secret := newSource(t), buckettest.NewMemory(), noise(1)
	write(source.bucket, "maintain/retention", "1h")
	source.commit("acme/app", "first")
	var leaked struct{ ID string }
	leak := fmt.Sprintf(`{"branch": "leak", "message": "m", "files": [{"path": "env", "content": %q}]}`, secret)
	must(0, json.Unmarshal([]byte(source.do("POST", "acme/app/commits", leak)), &leaked))
	source.do("POST", "acme/app/refs", fmt.Sprintf(`{"updates": [{"ref": "leak", "old": %q, "delete": true}]}`, leaked.ID))
	c := must(bucketcopy.Open(t.Context(), bucketcopy.Config{From: source.bucket, To: to, Dir: t.TempDir(), Keep: time.Hour, Log: quiet}))
	defer c.Close()
	pass(t, c)
	var pack string
	for key := range keysOf(to, wal.DataPrefix) {
		if wal.KindOf(key) == wal.KindPack && (pack == "" || len(read(to, key)) > len(read(to, pack))) {
			pack = key
		}
	}
	content := read(to, pack)
	source.do("POST", "acme/app/purge", fmt.Sprintf(`{"objects": ["%v"]}`, hashtest.Sum(git.TypeBlob, []byte(secret))))
	pass(t, c)
	if len(keysOf(to, pack)) > 0 {
		t.Fatal("the purge was not carried")
	}
	collected := wal.Repo("acme/app").NewKey(0, wal.KindPack)
	write(to, collected, "no secret")
	for range 2 {
		write(to, pack, content) // This stands for the write of a copier that was killed.
		pass(t, c)
		if len(keysOf(to, pack)) > 0 || len(keysOf(to, collected)) == 0 {
			t.Errorf("the copy has %v; want %s gone, and %s kept", keysOf(to, wal.DataPrefix), pack, collected)
		}
	}
}

func TestPurgeTakesAnLFSObjectFromTheCopyUnlessAnotherRepositoryNeedsIt(t *testing.T) {
	t.Parallel()
	for _, tabled := range []bool{false, true} {
		source, to, secret := newSource(t), buckettest.NewMemory(), "the secret content"
		source.commit("acme/app", "first")
		source.upload("acme/app", secret)
		source.upload("acme/app", "another object")
		if tabled {
			source.tableLFS("acme/app")
		}
		source.fork("acme/app", "ann/app")
		source.fork("acme/app", "bob/app")
		holders := func(content string) (keys []string) {
			for key := range keysOf(to, wal.DataPrefix) {
				if read(to, key) == content {
					keys = append(keys, key)
				}
			}
			return keys
		}
		c := must(bucketcopy.Open(t.Context(), bucketcopy.Config{From: source.bucket, To: to, Dir: t.TempDir(), Keep: time.Hour, Log: quiet}))
		defer c.Close()
		purge := func(repo string) string {
			pointer := git.LFSPointerID(hashtest.Hash, fmt.Sprintf("%x", sha256.Sum256([]byte(secret))), int64(len(secret)))
			answer := source.do("POST", repo+"/purge", fmt.Sprintf(`{"objects": ["%v"]}`, pointer))
			pass(t, c)
			return answer
		}
		answer, keys := purge("ann/app"), holders(secret)
		if !strings.Contains(answer, "unreached") || len(keys) != 1 {
			t.Fatalf("after the purge of a fork the copy has %v, and the answer is %s; want the parent's object kept, and reported", keys, answer)
		}
		if answer := purge("acme/app"); strings.Contains(answer, "unreached") || len(holders(secret)) > 0 {
			t.Fatalf("after the purge of the parent the copy has %v, and the answer is %s", holders(secret), answer)
		}
		write(to, keys[0], secret)
		source.commit("bob/app", "later")
		if report := pass(t, c); report.Damaged > 0 || len(holders(secret)) > 0 || len(holders("another object")) != 1 {
			t.Errorf("after a late write the copy has %v, and the report is %+v", keysOf(to, wal.DataPrefix), report)
		}
		wantSame(t, factsOf(t, to), source.verified())
	}
}

func TestPurgeTakesFromTheCopyTheLFSObjectOfAForkThatWasErasedBefore(t *testing.T) {
	t.Parallel()
	source, to, secret := newSource(t), buckettest.NewMemory(), "the secret content"
	source.commit("acme/app", "first")
	source.fork("acme/app", "ann/app")
	source.upload("ann/app", secret)
	source.upload("ann/app", "another object")
	c := must(bucketcopy.Open(t.Context(), bucketcopy.Config{From: source.bucket, To: to, Dir: t.TempDir(), Keep: time.Hour, Log: quiet}))
	defer c.Close()
	pass(t, c)
	source.erase("ann/app")
	pointer := git.LFSPointerID(hashtest.Hash, fmt.Sprintf("%x", sha256.Sum256([]byte(secret))), int64(len(secret)))
	source.do("POST", "acme/app/purge", fmt.Sprintf(`{"objects": ["%v"]}`, pointer))
	pass(t, c)
	var left []string
	for key := range keysOf(to, wal.Repo("ann/app").LFSPrefix()) {
		left = append(left, read(to, key))
	}
	if len(left) != 1 || left[0] != "another object" {
		t.Errorf("the copy has %q; want only the other object", left)
	}
}
