package ingest_test

import (
	"bytes"
	"crypto/rand"
	"encoding/hex"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/ingest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/scratch"
)

// Each round would use up some of the budgets, if it did not give them back.
func TestAModestPushTouchesNoDisk(t *testing.T) {
	scratch.LendHeap(2 * scratch.LentBytes)
	defer scratch.LendHeap(0)
	noise := make([]byte, 3<<20)
	rand.Read(noise)
	asset := blob(string(noise))
	edited := blob(asset.body + "edited")
	data := craft(edited.on(asset), asset)
	for range 20 {
		result := receive(t, data, ingest.Options{Hash: hashtest.Hash, TempDir: func() string {
			t.Error("the push has made a temporary file")
			return t.TempDir()
		}})
		checkHolds(t, pack.NewSet(nil), result.File, asset, edited)
		result.Close()
	}
}

// BenchmarkOneAsset checks a push of 2 MiB, which is one large blob.
func BenchmarkOneAsset(b *testing.B) {
	scratch.LendHeap(2 * scratch.LentBytes)
	defer scratch.LendHeap(0)
	noise := make([]byte, 2<<20)
	rand.Read(noise)
	for name, body := range map[string]string{"noise": string(noise), "text": hex.EncodeToString(noise)} {
		b.Run(name, func(b *testing.B) {
			data, dir := craft(blob(body)), b.TempDir()
			options := ingest.Options{Hash: hashtest.Hash, Live: pack.NewSet(nil), Tips: []git.ID{blob(body).id()}, TempDir: func() string { return dir }}
			b.SetBytes(int64(len(data)))
			b.ReportAllocs()
			for b.Loop() {
				result, err := ingest.Receive(b.Context(), bytes.NewReader(data), options)
				if err != nil {
					b.Fatal(err)
				}
				result.Close()
			}
		})
	}
}
