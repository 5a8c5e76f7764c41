package rewrite_test

import (
	"bytes"
	"testing"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/rewrite"
	"kedge.dev/kedge/internal/git/scratch"
)

type stepCounter struct {
	cost.Free
	steps int
}

func (c *stepCounter) Work(int64) error {
	c.steps++
	return nil
}

func TestMergesShareOneWalkFromTheTip(t *testing.T) {
	t.Parallel()
	const commits = 1000
	repo := gittest.New(t)
	edit(repo, "main", "", 3, commits+1)
	files := arrive(t, repo, commits, commits/10, "--thin").Files()
	write := func(i int, tip string, line *rewrite.Line) ([]byte, int) {
		job := rewrite.Job{Source: pack.NewSet(nil, files...), Before: pack.NewSet(nil, files[:i]...), Tip: repo.ID(tip), Line: line, Reverse: true, Budget: ample()}
		job.Forms, job.Count = rewrite.All(files[i : i+1])
		space := scratch.NewSpace(t.TempDir(), 1<<30)
		defer space.Close()
		var out bytes.Buffer
		var meter stepCounter
		if err := job.Write(cost.With(t.Context(), &meter), &out, space); err != nil {
			t.Fatal(err)
		}
		return out.Bytes(), meter.steps
	}
	shared := rewrite.NewLine()
	for _, merge := range []struct {
		pack     int
		tip      string
		minSaved int
	}{{4, "main~70", 0}, {2, "main", commits / 3}, {7, "main", 0}, {1, "main", commits / 2}, {1, "main~500", commits / 5}} {
		want, alone := write(merge.pack, merge.tip, nil)
		got, steps := write(merge.pack, merge.tip, shared)
		if !bytes.Equal(got, want) || alone-steps < merge.minSaved {
			t.Errorf("%+v: wrote %d bytes in %d steps; want the same %d, in fewer than %d", merge, len(got), steps, len(want), alone)
		}
	}
}
