package git

import (
	"bytes"
	"fmt"
	"strings"
)

// maxSectionBytes bounds a section's name, which every variable in it repeats.
const maxSectionBytes = 4096

// scanConfig calls fn with each "section.subsection.key" and value of a file in
// Git's configuration syntax. Git acts on what precedes a syntax error and
// fsck only warns of one, so an error ends the scan but is not returned.
func scanConfig(text []byte, fn func(variable, value string) error) error {
	s := configScanner{rest: bytes.TrimPrefix(text, []byte("\ufeff"))}
	section := ""
	for ok := true; ok && len(s.rest) > 0; {
		switch c := s.next(); {
		case isConfigSpace(c):
		case c == '#' || c == ';':
			s.skipLine()
		case c == '[':
			if section, ok = s.section(); ok && len(section) > maxSectionBytes {
				return fmt.Errorf("a section's name is longer than %d bytes", maxSectionBytes)
			}
		case isLetter(c):
			var key, value string
			if key, value, ok = s.setting(c); !ok {
				break
			}
			// Git handles both as C strings.
			variable, _, _ := strings.Cut(section+"."+key, "\x00")
			value, _, _ = strings.Cut(value, "\x00")
			if err := fn(variable, value); err != nil {
				return err
			}
		default:
			ok = false
		}
	}
	return nil
}

type configScanner struct{ rest []byte }

// next reads CR LF, and the end of the text, as a newline.
func (s *configScanner) next() byte {
	if bytes.HasPrefix(s.rest, []byte("\r\n")) {
		s.rest = s.rest[1:]
	}
	if len(s.rest) == 0 {
		return '\n'
	}
	c := s.rest[0]
	s.rest = s.rest[1:]
	return c
}

func (s *configScanner) skipLine() { _, s.rest, _ = bytes.Cut(s.rest, []byte("\n")) }

// section reads `name]` or `name "subsection"]`.
func (s *configScanner) section() (string, bool) {
	var name []byte
	c := s.next()
	for ; isKeyByte(c) || c == '.'; c = s.next() {
		name = append(name, lower(c))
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
	var name []byte
	for ; isKeyByte(c); c = s.next() {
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
	for c := s.next(); c != '\n'; c = s.next() {
		switch {
		case !quoted && (c == '#' || c == ';'):
			s.skipLine()
			return strings.TrimRight(string(value), " "), true
		case !quoted && isConfigSpace(c):
			if len(value) > 0 {
				value = append(value, ' ')
			}
		case c == '"':
			quoted = !quoted
		case c == '\\':
			c = s.next()
			if c == '\n' {
				continue
			}
			i := strings.IndexByte(`tbn\"`, c)
			if i < 0 {
				return "", false
			}
			value = append(value, "\t\b\n\\\""[i])
		default:
			value = append(value, c)
		}
	}
	return strings.TrimRight(string(value), " "), !quoted
}

func isConfigSpace(c byte) bool { return c == ' ' || c == '\t' || c == '\n' || c == '\r' }
func isLetter(c byte) bool      { return lower(c)-'a' < 26 }
func isKeyByte(c byte) bool     { return isLetter(c) || c-'0' < 10 || c == '-' }
