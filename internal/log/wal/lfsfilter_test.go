package wal

import (
	"fmt"
	"testing"
)

func TestFilterHasEveryConfirmedKeyWithinABound(t *testing.T) {
	keyOf := func(n int) LFSKey {
		return LFSKey{Incarnation: Incarnation{Repo: testRepo, Born: 1}, OID: fmt.Sprintf("%064x", n), Private: PrivateLFS{Uploader: UploaderOf("ann"), Size: 1}}
	}
	const others = 1000
	for _, count := range []int{0, 1, 100, maxFilterBytes / filterBytesPerKey, maxFilterBytes} {
		var keys []LFSKey
		for n := range count {
			keys = append(keys, keyOf(n))
		}
		table, mistaken := LFSTable{Confirmed: FilterConfirmed(keys)}, 0
		for n := range count + others {
			if has := table.MayHaveConfirmed(keyOf(n)); n < count && !has {
				t.Fatalf("of %d keys, it lacks one", count)
			} else if n >= count && has {
				mistaken++
			}
		}
		if len(table.Confirmed) > maxFilterBytes || mistaken > others/20 || (mistaken > 0 && count < maxFilterBytes) {
			t.Errorf("for %d keys it has %d bytes, and %d of %d others", count, len(table.Confirmed), mistaken, others)
		}
	}
}
