package bench

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/gen"
	"kedge.dev/kedge/lab/report"
)

func TestFullDiskIsToldFromAMissingRef(t *testing.T) {
	subject := serve(t, nil)
	remote, tip := subject.Cluster.Remote(0, subject.Repository), subject.Model.Tip()
	for name, test := range map[string]struct {
		ref          string
		acknowledged *gen.Commit
		full         bool
		want         error
	}{
		"right":   {gen.Main, tip, false, nil},
		"full":    {gen.Main, tip, true, errOwnMachine},
		"stale":   {gen.Main, tip.Parent, false, errWrong},
		"missing": {"refs/heads/lost", tip, false, errWrong},
		"both":    {"refs/heads/lost", tip, true, errWrong},
	} {
		job, err := newRepository(t.TempDir(), remote, client.Git{})
		must(t, err)
		if test.full { // Git then succeeds, and leaves the file empty.
			must(t, os.Symlink(os.DevNull, filepath.Join(job.Dir, "FETCH_HEAD")))
		}
		q := query{kind: report.Fetch, ref: test.ref, Fetch: gen.Fetch{Want: test.acknowledged}}
		got := new(gitClients).fetch(t.Context(), job, remote, q).err
		if !errors.Is(got, test.want) || errors.Is(got, errWrong) != errors.Is(test.want, errWrong) {
			t.Errorf("%s: got %v, want %v", name, got, test.want)
		}
	}
}
