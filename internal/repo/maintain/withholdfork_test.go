package maintain

import (
	"testing"

	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
)

// orphanShowsLogo forks a repository before any collection has withheld "logo", and collects the fork once something has become of the parent.
// The fork must keep the object of a branch that it has deleted itself.
func orphanShowsLogo(t *testing.T, befall func(parent *server)) (shown bool) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.dropLFS()
		key := s.state().NewLFSKey(oidOf("ours"))
		must(bucket.Write(w.Context(), w.bucket, key.String(), []byte("ours")))
		s.log(wal.Entry{AddLFS: &wal.AddLFS{Key: key, Folder: s.state().LFSFolder()}})
		pointer := object{kind: git.TypeBlob, body: []byte("version https://git-lfs.github.com/spec/v1\noid sha256:" + key.OID + "\nsize 4\n")}
		ours := s.push("ours", git.ID{}, adding(pointer))
		fork := s.fork(child)
		fork.delete("ours", ours)
		befall(s)
		w.outliveRetention()
		if report := fork.gc(); len(report.HeldBack) > 0 {
			w.Errorf("the fork's collection says %q", report.HeldBack)
		}
		fork.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
			if len(must(snap.FindLFS(w.Context(), replica.LFSReader{}, []string{key.OID}))) == 0 {
				w.Error("the fork has lost the object of its own branch")
			}
		})
		shown = fork.showsLogo()
	})
	return shown
}

func TestEarlyForkOfADeletedParentLacksTheLFSObjectOfADroppedValue(t *testing.T) {
	t.Parallel()
	for name, befall := range map[string]func(*server){
		"deleted":               (*server).deleteRepository,
		"collected and deleted": func(s *server) { s.gc(); s.deleteRepository() },
		"deleted and collected": func(s *server) { s.deleteRepository(); s.outliveRetention(); s.gc() },
		"reused":                func(s *server) { s.deleteAndReuse() },
		"undeleted":             func(s *server) { s.deleteAndUndelete() },
		"renamed":               func(s *server) { s.rename(grandchild) },
	} {
		if orphanShowsLogo(t, befall) {
			t.Errorf("once the parent is %s, a reader of the fork gets the object", name)
		}
	}
}

func TestEarlyForkOfAnErasedParentLacksTheLFSObjectOfADroppedValue(t *testing.T) {
	knownbug.ShowsIf(t, "orphaned-fork-serves-a-dropped-lfs-object", orphanShowsLogo(t, (*server).destroy), "a reader of the fork gets the object")
}
