package wal

import (
	"bytes"
	"testing"
)

func TestMarkedRecordIsReadWithoutItsLink(t *testing.T) {
	// The pack ends like a mark, and must not be taken for one.
	pack := NewWriteNonce().After([]byte("pack"))
	record, data := NewRecord(0, []Proposal{must(Propose(&Entry{Push: &Push{}, Inline: pack}))})
	once := WithNewWriteNonce(data)
	twice := WithNewWriteNonce(once)
	for _, object := range [][]byte{once, twice} {
		entries, err := record.Decode("acme/app", object)
		if err != nil || !bytes.Equal(entries[0].Inline, pack) || !bytes.HasPrefix(object, data) || len(object) != len(data)+WriteNonceBytes {
			t.Errorf("a record of %d bytes became %d: %v", len(data), len(object), err)
		}
	}
	if bytes.Equal(once, twice) {
		t.Error("two writes have one mark")
	}
}
