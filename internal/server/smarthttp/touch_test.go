package smarthttp

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/pack"
)

// An outage is a pack whose bucket is down. Each read of it stands for a long wait.
type outage struct {
	pack.Source
	waits int
}

func (o *outage) Tail(context.Context) ([]byte, error) {
	o.waits++
	return nil, bucket.ErrUnavailable
}

func TestListingWaitsForAnOutageOnceAndShowsOnlyStoredBases(t *testing.T) {
	var data bytes.Buffer
	here := hashtest.Sum(git.TypeBlob, nil)
	w, err := pack.NewWriter(&data, 1, nil)
	if err == nil {
		err = errors.Join(w.Add(pack.Object{ID: here, Type: git.TypeBlob}, nil), w.Close())
	}
	file, errOpen := pack.Open(data.Bytes())
	if err := errors.Join(err, errOpen); err != nil {
		t.Fatal(err)
	}
	if got := storedOf(pack.NewSet(nil, file), []git.ID{hashtest.ID(1), here, hashtest.ID(2)}); !slices.Equal(got, []git.ID{here}) {
		t.Errorf("the bases are %v, want only the stored one, %v", got, here)
	}

	down := new(outage)
	got := storedOf(pack.NewSet(nil, file, pack.OnDemand(1<<20, nil, down)), []git.ID{here, hashtest.ID(1), hashtest.ID(2), hashtest.ID(3)})
	if !slices.Equal(got, []git.ID{here}) || down.waits != 1 {
		t.Errorf("in an outage the bases are %v after %d waits, want %v after one", got, down.waits, here)
	}
}
