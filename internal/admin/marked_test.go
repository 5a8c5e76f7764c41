package admin_test

import (
	"strings"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
)

func TestImportNamesAnLFSObjectThatIsKnownToBeDamaged(t *testing.T) {
	importOntoDamagedLogo(t, "LOGO")
}

func TestImportNamesAnLFSObjectThatIsKnownToBeCutShort(t *testing.T) {
	importOntoDamagedLogo(t, "lo")
}

func importOntoDamagedLogo(t *testing.T, damaged string) {
	c, w, source := oneCommit(t)
	shared := t.TempDir()
	source.Git("config", "lfs.storage", shared)
	source.Commit(map[string]string{"logo": lfsPointer("logo")})
	write(t, lfsFile(shared, "logo"), "logo")
	w.run("import", "acme/art", source.Dir)
	store := buckettest.Open(t, c.Bucket, "bad")
	listed, err := bucket.ListAll(t.Context(), store, wal.DataPrefix)
	for _, o := range listed {
		if err == nil && o.Size > 0 && strings.Contains(o.Key, oidOf("logo")) {
			_, err = bucket.Write(t.Context(), store, o.Key, []byte(damaged))
		}
	}
	if err != nil || w.hasLFS("acme/art", "logo") {
		t.Fatal("the object was not damaged:", err)
	}
	source.Git("config", "lfs.storage", t.TempDir())
	w.incomplete(oidOf("logo"), "import", "acme/art", source.Dir)
}
