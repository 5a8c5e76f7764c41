package commit

import (
	"bytes"
	"testing"

	"kedge.dev/kedge/internal/log/wal"
)

func sampleHead() Head {
	index := new(wal.Index).Next()
	record, _ := wal.NewRecord(0, []wal.Proposal{newProposal()})
	index.Append(record)
	return Head{Index: index, Version: `"etag"`, encoded: index.Encode()}
}

func FuzzHead(f *testing.F) {
	for _, head := range []Head{{}, {Index: new(wal.Index)}, sampleHead()} {
		f.Add(head.AppendTo(nil))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		head, err := ParseHead(data)
		if err != nil {
			return
		}
		if again := must(ParseHead(head.AppendTo(nil))); again.Version != head.Version || again.After(head) || head.After(again) {
			t.Fatalf("%+v is passed on as %+v", head, again)
		}
	})
}

// A call that is taken must make a record that every replica can read.
func FuzzCommitCall(f *testing.F) {
	for _, known := range []Head{{}, sampleHead()} {
		body := wal.AppendField(wal.AppendField(nil, []byte(testRepo)), known.AppendTo(nil))
		f.Add(append(body, proposalOf(wal.Entry{Push: &wal.Push{Updates: []wal.Update{{Name: "refs/x"}}}, Inline: []byte("pack")}).Bytes...))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		repo, _, proposals, err := parseCommitCall(body)
		if err != nil {
			return
		}
		record, data := wal.NewRecord(0, proposals)
		entries := must(record.Decode(repo, data))
		last := len(proposals) - 1
		if len(entries) != len(proposals) || entries[last].ID != proposals[last].ID || !bytes.HasSuffix(body, proposals[last].Bytes) {
			t.Fatalf("the record holds %v", entries)
		}
	})
}
