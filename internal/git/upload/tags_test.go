package upload

import (
	"iter"
	"testing"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
)

type oneTag struct{ Repository }

func (oneTag) TagsVersion() uint64 { return 1 }

func (oneTag) Refs(string, string) iter.Seq2[git.Ref, error] {
	return func(yield func(git.Ref, error) bool) { yield(git.Ref{Peeled: hashtest.ID(1)}, nil) }
}

// A starved Meter never gets a turn.
type starved struct{ cost.Free }

func (starved) Work(int64) error { return cost.ErrBusy }

// Every fetch of the repository may be waiting for the scan.
func TestScanOfTagsWaitsForNoTurn(t *testing.T) {
	if tags, err := new(tagCache).of(cost.With(t.Context(), starved{}), oneTag{}); err != nil || len(tags) != 1 {
		t.Errorf("got %d tags, and %v", len(tags), err)
	}
}
