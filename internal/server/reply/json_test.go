package reply_test

import (
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/server/reply"
)

type pieces struct {
	strings.Builder
	longest int
}

func (p *pieces) Write(piece []byte) (int, error) {
	p.longest = max(p.longest, len(piece))
	return p.Builder.Write(piece)
}

func TestJSONIsWrittenInPieces(t *testing.T) {
	const count = 100_000
	var out pieces
	if err := reply.WriteJSON(&out, slices.Repeat([]string{"<\xff"}, count)); err != nil {
		t.Fatal(err)
	}
	if want := "[" + strings.Repeat("\"<\ufffd\",", count-1) + "\"<\ufffd\"]\n"; out.String() != want {
		t.Errorf("got %.40q; want %.40q", out.String(), want)
	}
	if out.longest > reply.ChunkBytes {
		t.Errorf("one piece had %d bytes", out.longest)
	}
}
