package attributes

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/encoding/unicode/utf32"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/charset"
)

// CheckoutNames are the attributes whose values [CheckoutOf] takes.
var CheckoutNames = []string{"ident", "text", "crlf", "eol", "working-tree-encoding"}

// A Checkout is what Git does to a file on its way out of a repository, with no configuration
// and not on Windows. So it runs no filter. The zero value changes nothing.
type Checkout struct {
	ident bool
	// crlf is for every file, unless auto limits it to those that look like text with LF alone.
	crlf, auto bool
	encoding   string
}

// CheckoutOf takes a file's values for [CheckoutNames].
func CheckoutOf(values []Value) Checkout {
	ident, text, oldText, eol, encoding := values[0], values[1], values[2], values[3], values[4]
	if !slices.Contains([]Value{Set, Unset, "=auto", "=input"}, text) {
		text = oldText
	}
	return Checkout{ident: ident == Set, crlf: eol == "=crlf" && text != Unset, auto: eol == "=crlf" && text == "=auto", encoding: encoding.Text()}
}

// idKeyword leaves alone the ids of other systems, which have spaces in them.
var idKeyword = regexp.MustCompile(`\$Id(?::(?:[^$\n][^$\n ]* ?)?)?\$`)

// MaxBytes bounds the length of what Apply returns.
func (c Checkout) MaxBytes(content []byte) int64 {
	size := int64(len(content) + bytes.Count(content, []byte("\n")) + 3*git.MaxIDBytes*bytes.Count(content, []byte("$Id")))
	if c.encoding != "" {
		return 4 * (size + 1)
	}
	return size
}

// Apply returns a blob as it is checked out. It does not change content.
func (c Checkout) Apply(id git.ID, content []byte) []byte {
	if c.ident {
		content = idKeyword.ReplaceAllLiteral(content, []byte("$Id: "+id.String()+" $"))
	}
	if c.crlf && (!c.auto || isPlainText(content)) {
		content = bytes.ReplaceAll(bytes.ReplaceAll(content, []byte("\r\n"), []byte("\n")), []byte("\n"), []byte("\r\n"))
	}
	// As in Git, a file that cannot be encoded is left as it is.
	if to := encodingOf(c.encoding); to != nil && len(content) > 0 && utf8.Valid(content) {
		if encoded, err := to.NewEncoder().Bytes(content); err == nil {
			return encoded
		}
	}
	return content
}

// isPlainText reports whether content has no CR or NUL, and 128 other bytes for each control character.
func isPlainText(content []byte) bool {
	content = bytes.TrimSuffix(content, []byte("\x1a")) // The end of a file in DOS.
	controls := 0
	for _, char := range content {
		switch {
		case char == 0 || char == '\r':
			return false
		case char == 0x7f, char < ' ' && strings.IndexByte("\n\b\t\f\x1b", char) < 0:
			controls++
		}
	}
	return len(content)-controls-bytes.Count(content, []byte("\n")) >= 128*controls
}

// wideEncodings have the byte orders of glibc on a little-endian machine, and two names of Git's own.
var wideEncodings = map[string]encoding.Encoding{
	"UTF16":      unicode.UTF16(unicode.LittleEndian, unicode.UseBOM),
	"UTF16LE":    unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM),
	"UTF16BE":    unicode.UTF16(unicode.BigEndian, unicode.IgnoreBOM),
	"UTF16LEBOM": unicode.UTF16(unicode.LittleEndian, unicode.UseBOM),
	"UTF16BEBOM": unicode.UTF16(unicode.BigEndian, unicode.UseBOM),
	"UTF32":      utf32.UTF32(utf32.LittleEndian, utf32.UseBOM),
	"UTF32LE":    utf32.UTF32(utf32.LittleEndian, utf32.IgnoreBOM),
	"UTF32BE":    utf32.UTF32(utf32.BigEndian, utf32.IgnoreBOM),
}

func encodingOf(name string) encoding.Encoding {
	if wide := wideEncodings[strings.ToUpper(strings.ReplaceAll(name, "-", ""))]; wide != nil {
		return wide
	}
	return charset.Find(name)
}
