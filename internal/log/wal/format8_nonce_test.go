package wal

import (
	"bytes"
	"testing"
)

func TestMarkedRecordIsReadWithoutItsLink(t *testing.T) {
	nonce := append([]byte{0}, bytes.Repeat([]byte{7}, len(Nonce{}))...)
	pack := append([]byte("pack"), nonce...) // Its end must not be taken for the record's nonce.
	record, data := NewRecord(0, []Proposal{must(Propose(&Entry{Push: &Push{}, Inline: pack}))})
	for _, object := range [][]byte{data, append(bytes.Clone(data), nonce...)} {
		entries, err := record.Decode("acme/app", object)
		if err != nil || len(entries) != 1 || !bytes.Equal(entries[0].Inline, pack) || !bytes.Equal(WithoutWriteNonce(object), data) {
			t.Errorf("an object of %d bytes is not read as its record of %d: %v", len(object), len(data), err)
		}
	}
}
