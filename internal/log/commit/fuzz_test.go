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
		push := proposalOf(wal.Entry{Push: &wal.Push{Updates: []wal.Update{{Name: "refs/x"}}}, Inline: []byte("pack")})
		f.Add(commitCallOf(testRepo, known, parcel{proposals: []wal.Proposal{push}}))
		f.Add(commitCallOf(testRepo, known, parcel{stored: &wal.StoredRecord{Record: sampleHead().Index.Tail[0]}}))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		repo, _, p, err := parseCommitCall(body)
		proposals := p.proposals
		if err != nil || len(proposals) == 0 {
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
