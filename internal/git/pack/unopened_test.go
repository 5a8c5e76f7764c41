package pack

import (
	"errors"
	"slices"
	"testing"
)

func TestPackWithPrefixesIsOpenedOnlyForItsOwnObjects(t *testing.T) {
	whole, broken := store(t, wholes(0, 3)...), new(unreadable)
	_, source := onDemand(whole, whole.Size())
	s := NewSet(nil, WithPrefixes(whole.Size(), whole.AppendPrefixes(nil), source), WithPrefixes(100, store(t, wholes(3, 6)...).AppendPrefixes(nil), broken))
	for n := range 3 {
		checkRead(t, s, n)
	}
	if _, found, err := s.First(blobID(6)); found || err != nil || broken.tries.Load() > 0 {
		t.Errorf("an object of neither pack: found is %v after %d reads of the other: %v", found, broken.tries.Load(), err)
	}
	if _, _, err := s.Find(blobID(4)); !errors.Is(err, errUnreadable) {
		t.Errorf("an object of the unreadable pack gave %v, want its error", err)
	}
	if _, err := s.Opened(); !errors.Is(err, errUnreadable) {
		t.Errorf("opening every pack gave %v, want the error of the unreadable one", err)
	}
}

func TestPlaceOfIsWhereFilesHasThePack(t *testing.T) {
	s := NewSet(nil)
	for n := range 20 {
		f := store(t, wholes(n, n+40)...)
		if n%5 == 0 {
			f, _ = onDemand(f, f.Size()-f.filterStart)
			must(0, f.Open(t.Context()))
		}
		s = s.With(f)
	}
	for want, f := range slices.Concat(s.Files(), []*File{store(t, wholes(0, 9)...)}) {
		if place, ok := s.PlaceOf(must(f.At(7))); ok != (want < 20) || (ok && place != want) {
			t.Errorf("pack %d of 20 has the place %d, %v", want, place, ok)
		}
	}
}
