package maintain

import (
	"testing"
	"time"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
)

func TestAnswerKeepsTheWithheldPack(t *testing.T) {
	inWorld(t, func(w *world) {
		primary, reader := w.start(), w.start()
		primary.push("main", git.ID{}, adding(blob(1, 10)))
		drop := func(n int) {
			id := primary.push("art", git.ID{}, adding(blob(n, 2*pack.BlockBytes)))
			primary.dropByMirror("refs/heads/art", id)
		}
		drop(2)
		primary.gc()
		key := primary.state().Withheld.Link.Key
		drop(3)
		_, end := reader.answer()
		time.Sleep(time.Second)
		primary.gc()
		if replaced := primary.state().Withheld.Link.Key != key; !replaced || !w.hasKey(key) {
			t.Errorf("the pack was replaced: %t, and kept for the answer: %t", replaced, w.hasKey(key))
		}
		end()
	})
}
