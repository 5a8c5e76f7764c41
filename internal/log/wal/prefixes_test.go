package wal

import (
	"fmt"
	"slices"
	"strings"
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

func TestLaterRefusalsTakeNoRefOutOfAListing(t *testing.T) {
	r := newRecent()
	name := func(round, i int) string { return fmt.Sprint("refs/heads/work/", round, "/", i, " ") }
	const actors, rounds = 40, 120
	for round := range rounds {
		var prefixes []string
		for i := range MaxTouchedPrefixes {
			prefixes = append(prefixes, name(round, i))
		}
		r.addPrefixes(&Entry{Actor: fmt.Sprint(round % actors)}, prefixes)
	}
	for round := range rounds {
		listed := r.Prefixes(fmt.Sprint(round%actors), time.UnixMilli(0))
		for i := range MaxTouchedPrefixes {
			if !slices.ContainsFunc(listed, func(prefix string) bool { return strings.HasPrefix(name(round, i), prefix) }) {
				t.Fatalf("%s is no longer listed", name(round, i))
			}
		}
	}
}
