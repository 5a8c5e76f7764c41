package wal

import (
	"fmt"
	"testing"
)

func TestTableCoversItsUnconfirmedKeysWithinABound(t *testing.T) {
	key := func(by string, n int, unconfirmed bool) LFSKey {
		return LFSKey{OID: fmt.Sprintf("%064x", n), Private: PrivateLFS{Uploader: UploaderOf(by), Size: 1, Unconfirmed: unconfirmed}}
	}
	for _, flood := range []struct{ uploaders, each int }{{0, 0}, {1, 1000}, {100, 3}, {1000, 1}} {
		keys := []LFSKey{key("ann", 0, false), key("ann", 1, true)}
		for n := range flood.uploaders * flood.each {
			keys = append(keys, key(fmt.Sprint(n/flood.each), 2+n, true))
		}
		table, _ := NewLFSTable("table", keys)
		for _, key := range keys[1:] {
			if !table.MayHaveUnconfirmed(key.Confirmed()) {
				t.Fatalf("%v: %s is not covered", flood, key)
			}
		}
		if len(table.Unconfirmed) > maxUnconfirmed || table.MayHaveUnconfirmed(keys[0]) != (flood.uploaders > maxUnconfirmed) {
			t.Errorf("%v: %d hashes; want few, and Ann's confirmed key spared unless the uploaders are too many", flood, len(table.Unconfirmed))
		}
	}
}
