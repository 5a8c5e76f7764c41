package maintain

import (
	"bytes"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/refs"
	"kedge.dev/kedge/internal/log/wal"
)

// A table is stored before the entry that names it, and that may be refused.
func TestRescueTakesNoRefFromATableThatTheLogNeverAccepted(t *testing.T) {
	t.Parallel()
	for writer, version := range map[string]uint64{"a restore": 0, "an undelete": 1 << 30} {
		inWorld(t, func(w *world) {
			s := w.start()
			first := s.push("main", git.ID{}, adding(blob(1, 100)))
			main := s.push("main", first, adding(blob(2, 100), first))
			stray, table := refs.NewMap(), new(bytes.Buffer)
			for _, name := range []string{"refs/heads/main", "refs/heads/never-accepted"} {
				stray.Set(refs.Ref{Ref: git.Ref{Name: name, ID: first}, Version: version}, 0)
			}
			must(stray.FlushAll(table))
			must(bucket.Write(w.Context(), w.bucket, testRepo.NewKey(s.state().Generation, wal.KindTable), table.Bytes()))
			if tips := s.rescueWithoutManifest(); len(tips) != 41 || tips["main"] != main {
				t.Errorf("beside the table of %s, main is %v and never-accepted is %v, among %d; want the 41 that were pushed, with main at %v",
					writer, tips["main"], tips["never-accepted"], len(tips), main)
			}
		})
	}
}
