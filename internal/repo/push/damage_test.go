package push_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/scratch/scratchtest"
	"kedge.dev/kedge/internal/log/refs"
	"kedge.dev/kedge/internal/repo/push"
)

// While the pack arrives, the disk gives the start of an earlier backup's table in place of this one's. Each of its blocks has a good CRC there.
func TestRestoreTakesNoRefsFromAnotherTable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &consenting{Proposer: openCopy(t), t: t}
		c.tag("old")
		c.tag("new")
		old, wanted := tagging(t, "old").Updates[0].New, tagging(t, "new").Updates[0].New
		name := func(i int) string { return fmt.Sprintf("refs/tags/%05d%s", i, strings.Repeat("x", 200)) }
		const count = 6000
		var earlier bytes.Buffer
		err := refs.WriteTable(&earlier, func(yield func(git.Ref, error) bool) {
			for i := 0; i < count && yield(git.Ref{Name: name(i), ID: old}, nil); i++ {
			}
		})
		if err != nil {
			t.Fatal(err)
		}
		header := bytes.NewBufferString(push.BundleSignature(hashtest.Hash))
		for i := range count {
			fmt.Fprintln(header, wanted, name(i))
		}
		header.WriteString("\n")
		harm := interlude(func() {
			if !scratchtest.Replace(t, c.TempDir(), 0, earlier.Bytes()[:64<<10]) {
				t.Error("the table is not on the disk")
			}
		})
		_, err = push.Restore(t.Context(), c, push.RestoreRequest{Bundle: io.MultiReader(header, harm)})
		if !errors.Is(err, refs.ErrCorrupt) {
			s, _ := c.Confirm(t.Context())
			defer s.Release()
			ref, _, _ := s.Refs.Get(name(0))
			t.Errorf("got %v, and a ref at %v; the backup has %v", err, ref.ID, wanted)
		}
	})
}
