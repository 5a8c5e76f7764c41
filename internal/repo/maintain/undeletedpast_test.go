package maintain

import (
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/wal"
)

func TestUndeleteOntoAUsedNameKeepsItsPast(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s := w.start()
		s.pushMany(git.ID{}, 0, 2)
		s.on(renamed).pushMany(git.ID{}, 2, 2)
		s.on(renamed).deleteRepository()
		if len(s.rename(renamed).state().Past) == 0 {
			t.Error("its history has been left behind")
		}
	})
}

func TestDepartureFromBeforeAnUndeleteIsFound(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s := w.start()
		old := s.push("topic", git.ID{}, adding(blob(1, 100)))
		s.delete("topic", old)
		for _, name := range []wal.Repo{testRepo, renamed} {
			s = s.rename(name)
			found := 0
			for e, err := range history.Find(w.Context(), s.state(), readFrom(w.bucket), 0, []history.Departure{{Ref: "refs/heads/topic", From: old}}) {
				found += len(must(e, err).Updates)
			}
			if found != 1 {
				t.Errorf("%s has %d departures; want the branch's deletion", name, found)
			}
		}
	})
}
