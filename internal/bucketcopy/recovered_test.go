package bucketcopy_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/bucketcopy"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/log/wal"
)

// leak pushes the secret in a later generation, and deletes its branch. It returns the files that the push has written.
func (s *site) leak(repo wal.Repo) (files []string) {
	for i := range 8 {
		s.commit(string(repo), fmt.Sprint(i))
		s.collect(string(repo))
	}
	before := keysOf(s.bucket, repo.DataPrefix())
	var leaked struct{ ID string }
	body := fmt.Sprintf(`{"branch": "leak", "message": "m", "files": [{"path": "env", "content": %q}]}`, noise(7))
	must(0, json.Unmarshal([]byte(s.do("POST", string(repo)+"/commits", body)), &leaked))
	for key := range keysOf(s.bucket, repo.DataPrefix()) {
		if before[key] == "" && wal.KindOf(key) == wal.KindPack {
			files = append(files, key)
		}
	}
	s.do("POST", string(repo)+"/refs", fmt.Sprintf(`{"updates": [{"ref": "leak", "old": %q, "delete": true}]}`, leaked.ID))
	if len(files) == 0 {
		s.Fatal("the push has written no pack")
	}
	return files
}

func TestPurgeAfterARecoveryTakesTheLostLogsFiles(t *testing.T) {
	t.Parallel()
	const index = "index/acme/web"
	killedPass := func(_ *testing.T, lost, copied *buckettest.Memory) *buckettest.Memory {
		for key := range keysOf(lost, "") {
			if wal.KindOf(key) == wal.KindPack || strings.HasPrefix(key, "forks/") {
				write(copied, key, read(lost, key))
			}
		}
		write(copied, "copy/marker", strings.Replace(read(copied, "copy/marker"), `"whole":true`, `"whole":false`, 1))
		return copied
	}
	for name, c := range map[string]struct {
		leakedIn wal.Repo
		recover  func(t *testing.T, lost, copied *buckettest.Memory) *buckettest.Memory
	}{
		"take-back": {"acme/web", func(t *testing.T, lost, copied *buckettest.Memory) *buckettest.Memory {
			must(0, takeBack(t, copied, lost, index, false))
			return lost
		}},
		"begin-again": {"acme/web", func(t *testing.T, lost, _ *buckettest.Memory) *buckettest.Memory {
			must(0, bucketcopy.BeginAgain(t.Context(), lost, "acme/web"))
			return lost
		}},
		"a killed pass":           {"acme/web", killedPass},
		"a killed pass of a fork": {"bob/web", killedPass},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source, to := newSource(t), buckettest.NewMemory()
			source.commit("acme/web", "first")
			pass(t, open(t, source.bucket, to))
			if c.leakedIn != "acme/web" {
				source.fork("acme/web", string(c.leakedIn))
			}
			files := source.leak(c.leakedIn)
			lost := source.bucket.Copy()
			must(0, lost.Delete(t.Context(), index))
			s := serve(t, c.recover(t, lost, to))
			defer s.Close()
			s.commit("acme/web", "after")
			answer := s.do("POST", "acme/web/purge", fmt.Sprintf(`{"objects": ["%v"]}`, hashtest.Sum(git.TypeBlob, []byte(noise(7)))))
			if left := keysOf(s.bucket, files[0]); len(left) > 0 || strings.Contains(answer, "unreached") {
				t.Errorf("the purge has left %v, and says %s", left, answer[strings.LastIndex(answer, `{"report`)+1:])
			}
			s.verified()
		})
	}
}

func TestFilesOfALogThatWasGivenUpAreCollected(t *testing.T) {
	t.Parallel()
	s := newSource(t)
	files := s.leak("acme/web")
	must(0, s.bucket.Delete(t.Context(), "index/acme/web"))
	must(0, bucketcopy.BeginAgain(t.Context(), s.bucket, "acme/web"))
	s.commit("acme/web", "anew")
	s.collect("acme/web")
	if left := keysOf(s.bucket, files[0]); len(left) > 0 {
		t.Errorf("a collection has left %v", left)
	}
	s.verified()
}

func TestNoRecoveryUsesThePositionsOfAnother(t *testing.T) {
	t.Parallel()
	const index = "index/acme/web"
	source, to := newSource(t), buckettest.NewMemory()
	last := source.commit("acme/web", "copied")
	pass(t, open(t, source.bucket, to))
	for round, beginsAgain := range []bool{false, false, true, false} {
		must(0, source.bucket.Delete(t.Context(), index))
		if beginsAgain {
			must(0, bucketcopy.BeginAgain(t.Context(), source.bucket, "acme/web"))
		} else {
			must(0, takeBack(t, to, source.bucket, index, false))
		}
		next := source.commit("acme/web", fmt.Sprint(round))
		if status, _ := source.try("GET", fmt.Sprint("acme/web/events?after=", last), ""); next <= last || (status == http.StatusOK) != (round == 0) {
			t.Errorf("recovery %d goes on at %d, and the cursor %d gives %d; want a later position, and no lost cursor to work", round, next, last, status)
		}
		last = next
	}
	onCopy := serve(t, to)
	defer onCopy.Close()
	if first := onCopy.commit("acme/web", "on the copy"); first <= last {
		t.Errorf("the copy goes on at %d, and the source is at %d", first, last)
	}
}

func TestNoLogBeginsOverAnErasedRepositorysLostOne(t *testing.T) {
	t.Parallel()
	s, to := newSource(t), buckettest.NewMemory()
	last := s.commit("acme/web", "one")
	s.do("DELETE", "acme/web", "")
	log := s.Open("acme/web")
	defer log.Close()
	snap := must(log.Confirm(t.Context()))
	_, _ = log.Propose(t.Context(), snap.State, wal.Entry{Purge: &wal.Purge{Deleted: snap.Changed}}) // It forgets its own verdict.
	snap.Release()
	s.collect("acme/web")
	if left := keysOf(s.bucket, "data/acme/web/"); len(left) > 0 {
		t.Fatalf("the repository is not erased: %v", left)
	}
	pass(t, open(t, s.bucket, to))
	must(0, s.bucket.Delete(t.Context(), "index/acme/web"))
	if status, answer := s.try("PUT", "acme/web", ""); !strings.Contains(answer, "has lost this repository's index") {
		t.Fatalf("a creation gives %d %s, want a refusal", status, answer)
	}
	s.do("PUT", "acme/we", "")
	must(0, takeBack(t, to, s.bucket, "index/acme/web", false))
	if next := s.commit("acme/web", "two"); next <= last {
		t.Errorf("the name goes on at %d, after %d", next, last)
	}
}

func TestCopyOfARehearsalFollowsItsPromotion(t *testing.T) {
	t.Parallel()
	source, backup, spare, next := newSource(t), buckettest.NewMemory(), buckettest.NewMemory(), buckettest.NewMemory()
	source.commit("acme/web", "one")
	pass(t, open(t, source.bucket, backup))
	pass(t, open(t, backup, spare))
	claim := func(b *buckettest.Memory, isReal bool) (isRehearsal bool) {
		served := &bucketcopy.Served{Bucket: b}
		must(bucketcopy.Promote(t.Context(), b))
		must(0, served.OpenToServe(t.Context()))
		if isReal {
			must(0, served.EndRehearsal(t.Context()))
		}
		return served.IsRehearsal()
	}
	claim(spare, false)
	c := open(t, spare, next)
	for _, isReal := range []bool{false, true} {
		claim(spare, isReal)
		pass(t, c)
		if claim(next.Copy(), false) == isReal {
			t.Errorf("the source is real: %v; and its copy is taken for a rehearsal: %[1]v", isReal)
		}
	}
}

func TestTakeBackBringsLFSObjectsToABucketThatBeganAsACopy(t *testing.T) {
	t.Parallel()
	source, moved, to := newSource(t), buckettest.NewMemory(), buckettest.NewMemory()
	source.commit("acme/web", "one")
	source.upload("acme/web", "tabled")
	source.tableLFS("acme/web")
	pass(t, open(t, source.bucket, moved))
	must(bucketcopy.Promote(t.Context(), moved))
	pass(t, open(t, moved, to))
	for key := range keysOf(moved, "data/acme/web/") {
		must(0, moved.Delete(t.Context(), key, "index/acme/web"))
	}
	must(0, takeBack(t, to, moved, "index/acme/web", false))
	wantSame(t, factsOf(t, moved), source.verified())
}
