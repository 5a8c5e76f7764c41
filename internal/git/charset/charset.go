// Package charset is for Git's text, which need not be UTF-8. A commit may name its
// encoding, and [ParseCommit] recodes it. Names and content are only bytes: see [Exact].
package charset

import (
	"bytes"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/ianaindex"

	"kedge.dev/kedge/internal/git"
)

// Exact returns the bytes of a text that JSON cannot carry, and nil for one that it can.
func Exact(text string) []byte {
	if utf8.ValidString(text) {
		return nil
	}
	return []byte(text)
}

// ParseCommit reads a commit as git log shows it: recoded to UTF-8, if it names another encoding.
// If that cannot be done, the text stays as it is stored, and unread is the encoding's name.
func ParseCommit(body []byte) (c git.Commit, unread string, err error) {
	headers, _, _ := bytes.Cut(body, []byte("\n\n"))
	if _, rest, named := bytes.Cut(headers, []byte("\nencoding ")); named {
		name, _, _ := bytes.Cut(rest, []byte("\n"))
		// A text that is valid UTF-8 needs no recoding, unless it switches between character sets by escapes.
		if recoded := toUTF8(body, string(name)); recoded != nil {
			body = recoded
		} else if !utf8.Valid(body) || bytes.ContainsRune(body, '\x1b') {
			unread = string(name)
		}
	}
	c, err = git.ParseCommit(body)
	return c, unread, err
}

// toUTF8 returns nil unless the commit is in that encoding.
func toUTF8(body []byte, name string) []byte {
	e := Find(name)
	if e == nil {
		return nil
	}
	recoded, err := e.NewDecoder().Bytes(body)
	ids, _, _ := bytes.Cut(body, []byte("author ")) // They are ASCII, which UTF-16 and EBCDIC would garble.
	if err != nil || bytes.ContainsRune(recoded, utf8.RuneError) || !bytes.HasPrefix(recoded, ids) {
		return nil
	}
	return recoded
}

// iconvNames respells the names that Git takes from iconv, and that neither index has.
var iconvNames = strings.NewReplacer(
	"latin-9", "iso-8859-15", "latin9", "iso-8859-15", "latin-", "latin", "iso8859-", "iso-8859-", "iso8859", "iso-8859-",
	"eucjp", "euc-jp", "euckr", "euc-kr", "euc-cn", "gbk", "koi8r", "koi8-r",
	"cp874", "windows-874", "cp932", "windows-31j", "cp949", "euc-kr", "cp950", "big5",
)

// Find returns the encoding that iconv knows by a name, or nil. It asks IANA's index first, since HTML's takes Latin-1 for Windows-1252.
func Find(name string) encoding.Encoding {
	name = iconvNames.Replace(strings.ToLower(name))
	e, _ := ianaindex.IANA.Encoding(name)
	if e == nil {
		e, _ = htmlindex.Get(name)
	}
	return e
}
