package bucketcopy_test

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/bucketcopy"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
)

func TestPurgedPackThatLandsLateInTheCopyIsDeleted(t *testing.T) {
	t.Parallel()
	source, to, secret := newSource(t), buckettest.NewMemory(), noise(1)
	write(source.bucket, "format/level", "6")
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
	purge := func() {
		source.do("POST", "acme/app/purge", fmt.Sprintf(`{"objects": ["%v"]}`, git.Hash(git.TypeBlob, []byte(secret))))
		pass(t, c)
		if len(keysOf(to, pack)) > 0 {
			t.Fatal("the purge was not carried")
		}
	}
	purge()
	write(to, pack, content) // This is a request that the copier had given up, and repeated.
	pass(t, c)
	stays := len(keysOf(to, pack)) > 0
	purge()
	knownbug.ShowsIf(t, "purged-pack-stays-in-the-copy", stays, "a later pass left it there")
}
