package browse

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/access/accesstest"
)

func TestEveryPositionIsListedHoweverManyRefsHaveChanged(t *testing.T) {
	defer func(was int) { maxUndoneBytes = was }(maxUndoneBytes)
	maxUndoneBytes = 8 * itemBytes
	disk, err := cache.Open(t.TempDir(), 0)
	if err != nil {
		t.Fatal(err)
	}
	defer disk.Close()
	replicas := propose.New(replica.Config{Bucket: buckettest.NewMemory(), Cache: disk}, propose.Config{})
	defer replicas.Close()
	caller := accesstest.Admin(replicas, "acme/web", "test")
	defer caller.Close()

	random, now, past := rand.New(rand.NewPCG(1, 2)), map[string]git.ID{}, map[wal.Position]map[string]git.ID{}
	for range 20 {
		var updates []wal.Update
		for _, n := range random.Perm(100)[:20] {
			name := fmt.Sprint("refs/heads/", n)
			u := wal.Update{Name: name, Old: now[name], New: hashtest.ID(byte(random.IntN(3)))}
			updates = append(updates, u)
			now[name] = u.New
		}
		verdict, err := caller.Change(t.Context(), func(*replica.Snapshot) (wal.Entry, error) {
			return wal.Entry{Push: &wal.Push{Updates: updates}}, nil
		})
		if err != nil || verdict.Code != wal.Accepted {
			t.Fatal(verdict, err)
		}
		maps.DeleteFunc(now, func(_ string, id git.ID) bool { return id.IsZero() })
		past[verdict.Position] = maps.Clone(now)
	}
	for at, want := range past {
		got := map[string]git.ID{}
		err := Read(t.Context(), caller, at, func(r *Repository) error {
			for q, more := (RefQuery{Limit: 7}), true; more; {
				page, goesOn, err := r.Refs(q)
				if err != nil {
					return err
				}
				for _, ref := range page {
					got[ref.Name], q.After = ref.ID, ref.Name
				}
				more = goesOn
			}
			for n := range 100 {
				name := fmt.Sprint("refs/heads/", n)
				if ref, _ := r.Ref(name); ref.ID != want[name] {
					t.Errorf("at %d, %s is %v, and not %v", at, name, ref.ID, want[name])
				}
			}
			return nil
		})
		if err != nil || !maps.Equal(got, want) {
			t.Errorf("at %d: %d refs, and not the %d that there were: %v", at, len(got), len(want), err)
		}
	}
}
