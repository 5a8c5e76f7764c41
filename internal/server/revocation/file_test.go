package revocation

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"kedge.dev/kedge/internal/bucket/buckettest"
)

func TestRevocationOutlastsARestoreThatOnlyADiskOutlasts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, path := buckettest.NewMemory(), filepath.Join(t.TempDir(), "revoked")
		startWithFile := func(b *buckettest.Memory) *List {
			config := start(t, b).config
			config.File = path
			return New(config)
		}
		l := startWithFile(b)
		revoke(t, l, "earlier", "")
		backup := b.Copy()
		revoke(t, l, token.ID, "")
		l.Close()
		saved, _ := os.ReadFile(path)
		if err := os.WriteFile(path, append([]byte("damage\n"), saved...), 0o600); err != nil {
			t.Fatal(err)
		}
		l = startWithFile(backup)
		defer l.Close()
		if err := l.Check(t.Context(), token); !errors.Is(err, errRevoked) {
			t.Errorf("the server with the disk gives %v", err)
		}
		if err := start(t, backup).Check(t.Context(), token); !errors.Is(err, errRevoked) {
			t.Errorf("a new server then gives %v", err)
		}
	})
}
