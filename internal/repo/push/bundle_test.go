package push

import (
	"bufio"
	"errors"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/git/hashtest"
)

func TestBundleRefs(t *testing.T) {
	for header, want := range map[string]string{
		"-ID needed\nID HEAD\nID refs/heads/a\nID refs/heads/a-b\nID refs/heads/b/c\n\n": "",

		"ID refs/heads/a\nID refs/heads/a-b\nID refs/heads/a/b\n\n": "both refs/heads/a and refs/heads/a/b",
		"ID refs/heads/b\nID refs/heads/a\n\n":                      "sorted",
		"ID refs/heads/a\nID refs/heads/a\n\n":                      "each once",
		"ID refs/heads/a..b\n\n":                                    "a..b",
		"ID refs/heads/a\n":                                         "cut short",
		"abc refs/heads/a\n\n":                                      "malformed",
	} {
		text, said := strings.ReplaceAll(header, "ID", hashtest.Hex("a")), ""
		for _, err := range bundleRefs(bufio.NewReader(strings.NewReader(text)), hashtest.Hash) {
			if refusal, ok := errors.AsType[*Refusal](err); ok {
				said = refusal.Reason
			}
		}
		if !strings.Contains(said, want) || (want == "") != (said == "") {
			t.Errorf("%q is refused with %q; want %q", header, said, want)
		}
	}
}
