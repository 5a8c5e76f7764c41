package pack_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/pack"
)

type countedReader struct {
	data []byte
	read int
}

func (r *countedReader) ReadAt(p []byte, at int64) (int, error) {
	n, err := bytes.NewReader(r.data).ReadAt(p, at)
	r.read += n
	return n, err
}

func TestBlobStartsAgreeWithGitAndReadLittle(t *testing.T) {
	repo, g := gittest.New(t), gittest.NewGenerator(1)
	want, script := map[git.ID]string{}, ""
	add := func(blob string) {
		want[hashtest.Sum(git.TypeBlob, []byte(blob))] = blob[:min(len(blob), pack.StartBytes)]
		script += fmt.Sprintf("commit refs/heads/main\ncommitter A <a> 1 +0000\ndata 0\nM 644 inline f\ndata %d\n%s\n", len(blob), blob)
	}
	// Each version loses, gains or keeps some of its start, so deltas begin anywhere in their bases.
	for text := g.Text(300, 1000); len(want) < 100; add(text) {
		text = g.Pick("", "", "x", "version ") + text[g.IntN(2)*g.IntN(40):] + g.Text(2, 1000)
	}
	noise := make([]byte, 1<<20)
	for i := range noise {
		noise[i] = byte(g.Uint32())
	}
	for _, blob := range []string{"", "short", string(noise)} {
		add(blob)
	}
	repo.Pipe([]byte(script), "fast-import", "--quiet")
	for _, deltas := range []string{"--delta-base-offset", "--no-delta-base-offset"} {
		name := filepath.Join(t.TempDir(), "p")
		data := repo.Pipe(nil, "pack-objects", "-q", "--all", "--no-reuse-delta", "--stdout", deltas)
		repo.Pipe(data, "index-pack", "--stdin", name+".pack")
		listing, err := os.ReadFile(name + ".idx")
		if err != nil {
			t.Fatal(err)
		}
		var index []pack.Indexed
		for line := range strings.Lines(string(repo.Pipe(listing, "show-index"))) {
			var row pack.Indexed
			var id string
			_, _ = fmt.Sscan(line, &row.Offset, &id)
			row.ID, _ = git.ParseID(id)
			index = append(index, row)
		}
		r, blobs := &countedReader{data: data}, 0
		err = pack.BlobStarts(r, index, func(id git.ID, start []byte) error {
			blobs++
			if expected, isBlob := want[id]; !isBlob || string(start) != expected {
				t.Errorf("%s: %v starts with %q, want %q", deltas, id, start, expected)
			}
			return nil
		})
		if err != nil || blobs != len(want) || r.read > len(noise)/2 {
			t.Errorf("%s: found %d blobs of %d by reading %d bytes of %d: %v", deltas, blobs, len(want), r.read, len(data), err)
		}
	}
}

func TestCommitsAreFoundByTheStartOfTheirIDsWithOneScan(t *testing.T) {
	repo := gittest.New(t)
	repo.Grow(1, 10, 40)
	set := repo.Set()
	var want []git.ID
	low, high := hashtest.ID(0x40), hashtest.ID(0xc0)
	var blobRow []byte
	for o := range set.Files()[0].All() {
		if o.Type == git.TypeBlob {
			blobRow = set.Files()[0].Bytes()[bytes.LastIndex(set.Files()[0].Bytes(), o.ID.Bytes()):]
		} else if o.Type != git.TypeTree && o.ID.Compare(low) >= 0 && o.ID.Compare(high) <= 0 {
			want = append(want, o.ID)
		}
	}
	slices.SortFunc(want, git.ID.Compare)
	for range 2 {
		if got, err := set.CommitsBetween(low, high, 1000); err != nil || !slices.Equal(got, want) {
			t.Errorf("got %v, %v; want %v", got, err, want)
		}
		blobRow[0]++ // Only another scan would notice.
	}
	if _, err := set.Through(nil).CommitsBetween(low, high, 1000); err == nil {
		t.Error("a scan passed a damaged row")
	}
}
