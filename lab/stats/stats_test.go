package stats_test

import (
	"testing"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/gen"
	"kedge.dev/kedge/lab/stats"
)

func TestAGeneratedHistoryHasRealShape(t *testing.T) {
	spec := gen.Spec{Seed: 1, Shape: gen.Real, Files: 500, Commits: 1500, BulkBytes: 8 << 20}
	model, err := gen.Open(t.Context(), spec, t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	git := client.Git{Dir: t.TempDir()}
	if err := model.WriteBare(t.Context(), git.Dir); err != nil {
		t.Fatal(err)
	}
	figures, err := stats.Describe(t.Context(), git)
	if err != nil {
		t.Fatal(err)
	}
	ranges := map[string][2]float64{
		"commits of the default branch": {1500, 1500},
		"merges, %":                     {5, 26},
		"tags":                          {9, 10},
		"files a commit: median":        {1, 3},
		"files a commit: p99":           {15, 60},
		"of them added, %":              {3, 20},
		"of them deleted, %":            {1, 6},
		"of them renamed, %":            {1, 6},
		"files at the tip":              {490, 510},
		"blobs: deltas, %":              {70, 99},
		"pack, MB":                      {8.4, 20},
	}
	for _, f := range figures {
		if want, ok := ranges[f.Name]; ok && want[0] <= f.Value && f.Value <= want[1] {
			delete(ranges, f.Name)
		}
	}
	if len(ranges) > 0 {
		t.Errorf("want %v, got %v", ranges, figures)
	}
}
