package git

import (
	"strings"
	"testing"
)

func TestLFSPointersAreThoseThatACheckoutFollows(t *testing.T) {
	want := strings.Repeat("a", 64)
	plain := "version https://git-lfs.github.com/spec/v1\noid sha256:" + want + "\nsize 5\n"
	extension := "ext-0-zip sha256:" + strings.Repeat("b", 64) + "\n"
	with := func(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(plain) }
	for _, blob := range []string{
		plain, "\n\u00a0" + plain, with("\n", "\r\n"), with("\n", "\n\n"), with("5\n", "5"), with(" 5", " +05"),
		with("git-lfs.", "hawser."), with("https://git-lfs.github.com/spec/v1", "http://git-media.io/v/2"),
		extension + "\r\n" + plain, with("oid", extension+"oid"), with("size", extension+"size"),
		plain + strings.Repeat(" ", LFSPointerBytes) + "anything",
	} {
		if oid, size, ok := ParseLFSPointer([]byte(blob)); oid != want || size != 5 || !ok {
			t.Errorf("%.200q gives %q, %d, %v", blob, oid, size, ok)
		}
		for n := range 12 {
			if !MayBeLFSPointer([]byte(blob[:n])) {
				t.Errorf("the start %q rules out a pointer", blob[:n])
			}
		}
	}
	for _, start := range []string{"// Copy", "var a = ", "\npackage", "\x89PNG", "export d"} {
		if MayBeLFSPointer([]byte(start)) {
			t.Errorf("the start %q does not rule out a pointer", start)
		}
	}
	for _, blob := range []string{
		"", with(" 5", " 0"), with(" 5", " -5"), with("/v1", "/v2"), with("aa\n", "\n"), "Such as:\n" + plain,
		plain + strings.Repeat("That is a pointer.\n", 100), strings.Repeat(" ", LFSPointerBytes) + plain,
	} {
		if _, _, ok := ParseLFSPointer([]byte(blob)); ok {
			t.Errorf("%.200q is taken for a pointer", blob)
		}
	}
}
