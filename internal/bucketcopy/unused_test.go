package bucketcopy_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/internal/admin"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
)

// membersOf returns the forks that rely on a pin. Two forks share one unless upkeep changed their parent's files between them.
func membersOf(t *testing.T, b *buckettest.Memory, pinKey string) (forks []wal.Repo) {
	for key := range keysOf(b, wal.MemberPrefix) {
		if m, ok := wal.ParseMemberKey(key); ok && m.Pin.Key() == pinKey {
			forks = append(forks, m.Fork.Repo)
		}
	}
	if len(forks) == 0 {
		t.Fatalf("%s has no member", pinKey)
	}
	return forks
}

func TestRepairOfACopyLeavesItsLogsAlone(t *testing.T) {
	t.Parallel()
	source, first := newSource(t), buckettest.NewMemory()
	source.commit("acme/web", "one")
	source.upload("acme/web", "tabled")
	source.tableLFS("acme/web")
	source.collect("acme/web")
	source.fork("acme/web", "bob/web")
	source.fork("acme/web", "cat/web")
	source.do("DELETE", "cat/web", "")
	from := source.bucket.Copy()
	pass(t, open(t, from, first))
	for _, fork := range []string{"/bob/web/", "/cat/web/"} {
		if !slices.ContainsFunc(slices.Collect(maps.Keys(keysOf(first, wal.MemberPrefix))), func(key string) bool { return strings.Contains(key, fork) }) {
			t.Fatalf("the copy has no membership of %s", fork)
		}
	}
	keys := keysOf(first, wal.DataPrefix)
	maps.Copy(keys, keysOf(first, wal.MemberPrefix))
	for key := range keys {
		faults, repos := []string{"lost"}, []wal.Repo{wal.OwnerOf(key)}
		if strings.HasPrefix(key, wal.MemberPrefix) {
			repos = []wal.Repo{"acme/web"}
		} else if strings.HasPrefix(key, repos[0].PinPrefix()) {
			faults, repos = append(faults, "flipped"), append(repos, membersOf(t, from, key)...)
		}
		for _, fault := range faults {
			for _, repo := range repos {
				t.Run(fault+" "+key+" for "+string(repo), func(t *testing.T) {
					t.Parallel()
					to := first.Copy()
					if fault == "lost" {
						must(0, to.Delete(t.Context(), key))
					} else {
						flip(to, key, len(read(to, key))/2)
					}
					repair := func(with *buckettest.Memory) (lost []string) {
						var last atomic.Value
						done, err := admin.Repair(t.Context(), to, repo, admin.BucketSource{Bucket: with}, t.TempDir(), func(line string) { last.Store(line) })
						if len(done.Lost) > 0 && !strings.Contains(fmt.Sprint(last.Load()), "start a server") {
							t.Errorf("a repair that misses a file ends with %q", last.Load())
						}
						if same := maps.Equal(keysOf(to, wal.IndexPrefix), keysOf(first, wal.IndexPrefix)); err != nil || !same {
							t.Fatalf("a repair gives %v; the logs are unchanged: %v", err, same)
						}
						return done.Lost
					}
					if lost := repair(buckettest.NewMemory()); !slices.Contains(lost, key) && !passesVerify(t, to) {
						t.Errorf("a repair with no source misses only %v", lost)
					}
					if lost := repair(first); len(lost) > 0 || !passesVerify(t, to) {
						t.Errorf("the repaired copy is not sound; it has lost %v", lost)
					}
					pass(t, open(t, from, to))
				})
			}
		}
	}
}
