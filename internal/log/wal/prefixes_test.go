package wal

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestListedPrefixesAreBoundedAndPrivate(t *testing.T) {
	r, begun := newRecent(), time.UnixMilli(0)
	flood := func(actor string, round int) {
		var prefixes []string
		for i := range 2 * MaxTouchedPrefixes {
			prefixes = append(prefixes, fmt.Sprint("refs/", round, "/", i))
		}
		r.addPrefixes(&Entry{Actor: actor}, prefixes)
	}
	r.addPrefixes(&Entry{Actor: "ann"}, []string{"refs/tags/"})
	for round := range 99 {
		flood("greedy", round)
	}
	if got := r.Prefixes("ann", begun); !slices.Equal(got, []string{"refs/tags/"}) {
		t.Errorf("after another's flood, Ann has %d prefixes", len(got))
	}
	if got := r.Prefixes("greedy", begun); len(got) != maxActorPrefixes || got[0] != "refs/98/0" {
		t.Errorf("one actor has %d prefixes, from %q", len(got), got[0])
	}
	if got := r.Prefixes("ann", begun.Add(2*prefixLifetime)); got != nil {
		t.Errorf("%q never expire", got)
	}
	for round := range 99 {
		flood(fmt.Sprint("actor", round), round)
	}
	if len(r.listed) != maxListedPrefixes {
		t.Errorf("the state has %d prefixes", len(r.listed))
	}
}
