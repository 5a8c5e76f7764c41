package maintain

import (
	"testing"
	"time"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/derive"
)

// The bucket may be a copy, which any change would claim.
func TestCommandThatOnlyReadsDoesNoUpkeep(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct {
		commits     int
		memoryBytes int64
		act         func(*server)
		onlyReads   bool
	}{
		"no derived files":  {derive.MinGraphObjects/3 + 1, 0, func(s *server) { s.OnUnprepared(testRepo) }, true},
		"much is unfolded":  {1, 1 << 10, func(*server) {}, true},
		"a push is refused": {1, 1 << 10, askRoomForPush, false},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.start().push("main", git.ID{}, chain(git.ID{}, story.commits, 16))
				swaps := func() uint64 {
					return must(commit.ReadHead(w.Context(), w.bucket, testRepo, commit.Head{})).Index.Swaps
				}
				before := swaps()
				s := w.startWith(func(_ *server, c *replica.Config) { c.MemoryBytes = story.memoryBytes })
				s.mu.Lock()
				s.config.OwnMachine = true
				s.mu.Unlock()
				r := s.replicas.Open(testRepo)
				defer r.Close()
				must(r.Confirm(w.Context())).Release()
				story.act(s)
				time.Sleep(3 * roundGap)
				if changed := swaps() > before; changed == story.onlyReads {
					w.Errorf("changed is %v, want %v", changed, !story.onlyReads)
				}
			})
		})
	}
}

func askRoomForPush(s *server) {
	r := s.replicas.Open(testRepo)
	defer r.Close()
	if r.CheckRoom(&wal.Entry{Push: &wal.Push{}}) == nil {
		s.Error("there is room for a push")
	}
}
