package admin

import (
	"bufio"
	"bytes"
	"io"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
)

func FuzzAnswers(f *testing.F) {
	id := hashtest.Hex("a")
	f.Add([]byte("# v2 git bundle\n" + id + " HEAD\n" + id + " refs/heads/main\n\nPACK"))
	f.Add([]byte("0006#\n0000003d" + id + " refs/heads/main\n0000"))
	f.Add([]byte("0017\x01000eunpack ok\n00000000"))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = readListing(bytes.NewReader(data))
		_, _ = copyRefs(io.Discard, bufio.NewReader(bytes.NewReader(data)))
		git.ParseLFSPointer(data)
		_, _ = NewSettings([]string{string(data)})
		if readReport(bytes.NewReader(data)) == nil && !bytes.Contains(data, []byte("0000")) {
			t.Error("half a report passed for success")
		}
	})
}
