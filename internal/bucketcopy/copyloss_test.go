package bucketcopy_test

import (
	"fmt"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/bucket/buckettest"
)

// Whichever key of a repository the copy loses, a pass that succeeds leaves a copy that can be verified.
func TestPassNoticesEachFileThatTheCopyHasLost(t *testing.T) {
	t.Parallel()
	source, whole := newSource(t), buckettest.NewMemory()
	life[0](source)
	source.settle("acme/web")
	from := source.bucket.Copy()
	c := open(t, from, whole)
	pass(t, c)
	must(0, c.Save(t.Context()))
	want, failed := factsOf(t, whole), 0
	for key := range keysOf(whole, "") {
		if strings.HasPrefix(key, "copy/") {
			continue
		}
		t.Run(strings.ReplaceAll(key, "/", "|"), func(t *testing.T) {
			to := whole.Copy()
			must(0, to.Delete(t.Context(), key))
			if _, err := open(t, from, to).Pass(t.Context()); err == nil {
				wantSame(t, factsOf(t, to), want)
			} else if strings.Contains(err.Error(), "--bucket COPY --from SOURCE") {
				failed++
			} else {
				t.Errorf("the pass gives %v; want it to say how to repair the copy", err)
			}
		})
	}
	if failed < 4 {
		t.Errorf("%d passes failed; want one each for at least a pack, a record, an LFS object and a pin", failed)
	}
}

func TestNewCopyNoticesAnIndexThatTheSourceHasLost(t *testing.T) {
	t.Parallel()
	source := newSource(t)
	source.commit("acme/web", "one")
	from := source.bucket.Copy()
	must(0, from.Delete(t.Context(), "index/acme/web"))
	report, err := open(t, from, buckettest.NewMemory()).Pass(t.Context())
	if !strings.Contains(fmt.Sprint(err), "acme/web: the bucket has lost this repository's index") || report.Damaged != 1 {
		t.Errorf("the pass gives %+v, %v; want it to name the repository", report, err)
	}
}
