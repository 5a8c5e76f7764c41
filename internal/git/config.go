package git

import (
	"bytes"
	"fmt"
	"strings"
)

// maxSectionBytes bounds a section's name.
const maxSectionBytes = 4096

// A setting gives a value to the variable that is named by its prefix and then its key. Millions can share
// one long prefix, so it is not copied, and only the first setting of each section has isFirst.
type setting struct {
	prefix, key, value string
	isFirst            bool
}

// scanConfig calls fn with each setting that any build of Git
// finds in a configuration file. Builds differ: where C's char is signed, as on x86, Git
// reads a blob's byte 0xff as the end of the file, and yet does not always stop there.
func scanConfig(text []byte, fn func(setting) error) error {
	if err := newConfigScanner(text, false).scan(fn); err != nil || bytes.IndexByte(text, signedEOF) < 0 {
		return err
	}
	return newConfigScanner(text, true).scan(fn)
}

const signedEOF = 0xff

// A configScanner reads a file exactly as one build of Git does.
type configScanner struct {
	rest   []byte
	signed bool
	// ended is set at the first end of file. If that was a signedEOF, more can be read.
	ended bool
}

func newConfigScanner(text []byte, signed bool) *configScanner {
	if !signed { // Signed bytes never equal those of the byte order mark.
		text = bytes.TrimPrefix(text, []byte("\ufeff"))
	}
	return &configScanner{rest: text, signed: signed}
}

// scan ends at a syntax error but does not return it: Git acts on what precedes
// one, and fsck only warns.
func (s *configScanner) scan(fn func(setting) error) error {
	next, isCut := setting{isFirst: true}, false
	for {
		switch c := s.skipComment(s.next()); {
		case c == '\n' && s.ended:
			return nil
		case isConfigSpace(c):
		case c == '[':
			section, ok := s.section()
			if !ok {
				return nil
			}
			if len(section) > maxSectionBytes {
				return fmt.Errorf("a section's name is longer than %d bytes", maxSectionBytes)
			}
			// Git handles names and values as C strings. After a NUL in a section, its own last part is every setting's key.
			section, _, isCut = strings.Cut(section+".", "\x00")
			keyStart := strings.LastIndexByte(section, '.') + 1
			next = setting{prefix: section[:keyStart], key: section[keyStart:], isFirst: true}
		case isLetter(c):
			key, value, ok := s.setting(c)
			if !ok {
				return nil
			}
			if !isCut {
				next.key = key
			}
			next.value, _, _ = strings.Cut(value, "\x00")
			if err := fn(next); err != nil {
				return err
			}
			next.isFirst = false
		default:
			return nil
		}
	}
}

func (s *configScanner) atEOF() bool { return len(s.rest) == 0 || (s.signed && s.rest[0] == signedEOF) }

func (s *configScanner) skip() { s.rest = s.rest[min(1, len(s.rest)):] }

// next reads CR LF, and an end of file, as a newline. An end of file after a CR is lost.
func (s *configScanner) next() byte {
	if s.atEOF() {
		s.skip()
		s.ended = true
		return '\n'
	}
	if bytes.HasPrefix(s.rest, []byte("\r\n")) {
		s.skip()
	}
	c := s.rest[0]
	s.skip()
	if c == '\r' && s.atEOF() {
		s.skip()
	}
	return c
}

// skipComment returns c, or the newline that ends the comment that c starts.
func (s *configScanner) skipComment(c byte) byte {
	for inComment := c == '#' || c == ';'; inComment && c != '\n'; {
		c = s.next()
	}
	return c
}

// section reads `name]` or `name "subsection"]`.
func (s *configScanner) section() (string, bool) {
	var name []byte
	c := s.next()
	for ; isKeyByte(c) || c == '.'; c = s.next() {
		name = append(name, lower(c))
	}
	if s.ended {
		return "", false
	}
	if !isConfigSpace(c) {
		return string(name), c == ']' && len(name) > 0
	}
	for c != '\n' && isConfigSpace(c) {
		c = s.next()
	}
	if c != '"' {
		return "", false
	}
	name = append(name, '.')
	for c = s.next(); c != '"'; c = s.next() {
		if c == '\\' {
			c = s.next()
		}
		if c == '\n' {
			return "", false
		}
		name = append(name, c)
	}
	return string(name), s.next() == ']'
}

// setting reads `key` or `key = value`, of which c was the first byte.
func (s *configScanner) setting(c byte) (key, value string, ok bool) {
	name := []byte{lower(c)}
	for c = s.next(); isKeyByte(c) && !s.ended; c = s.next() {
		name = append(name, lower(c))
	}
	for c == ' ' || c == '\t' {
		c = s.next()
	}
	if c != '=' {
		return string(name), "", c == '\n'
	}
	value, ok = s.value()
	return string(name), value, ok
}

func (s *configScanner) value() (string, bool) {
	var value []byte
	quoted := false
	kept := 0 // the length of value without the unquoted space at its end
	for {
		c := s.next()
		if !quoted {
			c = s.skipComment(c)
		}
		switch {
		case c == '\n':
			return string(value[:kept]), !quoted
		case !quoted && isConfigSpace(c):
			// Older versions of Git put a blank here. No check tells the two apart.
			if len(value) > 0 {
				value = append(value, c)
			}
			continue
		case c == '"':
			quoted = !quoted
		case c == '\\':
			c = s.next()
			if i := strings.IndexByte(`tbn\"`, c); i >= 0 {
				value = append(value, "\t\b\n\\\""[i])
			} else if c != '\n' {
				return "", false
			}
		default:
			value = append(value, c)
		}
		kept = len(value)
	}
}

func isConfigSpace(c byte) bool { return c == ' ' || c == '\t' || c == '\n' || c == '\r' }
func isLetter(c byte) bool      { return lower(c)-'a' < 26 }
func isKeyByte(c byte) bool     { return isLetter(c) || c-'0' < 10 || c == '-' }
