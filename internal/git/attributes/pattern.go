package attributes

import (
	"slices"
	"strings"
)

// A pattern is one of Git's wildmatch, which works on bytes. No pattern takes more steps than
// its length times the path's.
type pattern struct {
	// wholePath says that it is for the path from its file's folder, and not for the last name alone.
	wholePath, foldersOnly bool
	// It begins and ends with plain text, which settles most paths. With no wildcard, it is all suffix.
	prefix, suffix string
	middle         []token
}

type kind uint8

const (
	literal kind = iota // the byte in char
	oneOf               // a byte of set, but not a slash
	inName              // "*": any bytes but slashes
	anyText             // "**"
	folders             // "**/": nothing, or any bytes that end in a slash
)

const tokenBytes = 34

type token struct {
	kind kind
	char byte
	set  byteSet
}

type byteSet [32]byte

func (s *byteSet) has(b byte) bool { return s[b/8]&(1<<(b%8)) != 0 }

func (s *byteSet) add(first, last byte) {
	for b := int(first); b <= int(last); b++ {
		s[b/8] |= 1 << (b % 8)
	}
}

func (s *byteSet) invert() {
	for i := range s {
		s[i] = ^s[i]
	}
}

// classes has the first and last byte of each range.
var classes = map[string]string{
	"alnum": "09AZaz", "alpha": "AZaz", "blank": "  \t\t", "cntrl": "\x00\x1f\x7f\x7f", "digit": "09", "graph": "!~",
	"lower": "az", "print": " ~", "punct": "!/:@[`{~", "space": "  \t\n\r\r", "upper": "AZ", "xdigit": "09AFaf",
}

// compile reports false for a malformed pattern, which matches nothing.
func (p *pattern) compile(text string) bool {
	text, p.foldersOnly = strings.CutSuffix(text, "/")
	p.wholePath = strings.Contains(text, "/")
	text = strings.TrimPrefix(text, "/")
	var plain []byte
	for rest := text; rest != ""; {
		startsName := len(rest) == len(text) || text[len(text)-len(rest)-1] == '/'
		next, after, ok := cutToken(rest, startsName)
		rest = after
		switch {
		case !ok:
			return false
		case next.kind == literal:
			plain = append(plain, next.char)
			continue
		case p.middle == nil:
			p.prefix = string(plain)
		default:
			for _, char := range plain {
				p.middle = append(p.middle, token{char: char})
			}
		}
		p.middle = append(p.middle, next)
		plain = plain[:0]
	}
	p.suffix = string(plain)
	return true
}

func cutToken(text string, startsName bool) (t token, rest string, ok bool) {
	switch text[0] {
	case '?':
		t.kind = oneOf
		t.set.invert()
		return t, text[1:], true
	case '[':
		t.kind = oneOf
		rest, ok = t.set.parse(text[1:])
		return t, rest, ok
	case '*':
		rest = strings.TrimLeft(text, "*")
		crosses := startsName && len(text)-len(rest) > 1
		switch {
		case crosses && strings.HasPrefix(rest, "/"):
			return token{kind: folders}, rest[1:], true
		case crosses && (rest == "" || strings.HasPrefix(rest, `\/`)):
			return token{kind: anyText}, rest, true
		}
		return token{kind: inName}, rest, true
	}
	t.char, rest, ok = cutChar(text)
	return t, rest, ok
}

// cutChar takes one byte, which a backslash may precede.
func cutChar(text string) (char byte, rest string, ok bool) {
	text = strings.TrimPrefix(text, `\`)
	if text == "" {
		return 0, "", false
	}
	return text[0], text[1:], true
}

// parse reads what follows an opening bracket.
func (s *byteSet) parse(text string) (rest string, ok bool) {
	if strings.HasPrefix(text, "!") || strings.HasPrefix(text, "^") {
		text = text[1:]
		defer s.invert()
	}
	for ok = true; ok; {
		if text, ok = s.parseItem(text); ok && strings.HasPrefix(text, "]") {
			return text[1:], true
		}
	}
	return "", false
}

// parseItem reads a class, a range or a byte.
func (s *byteSet) parseItem(text string) (rest string, ok bool) {
	if inside, opens := strings.CutPrefix(text, "[:"); opens {
		inside, rest, _ = strings.Cut(inside, "]")
		if name, closes := strings.CutSuffix(inside, ":"); closes {
			ranges, known := classes[name]
			for ; ranges != ""; ranges = ranges[2:] {
				s.add(ranges[0], ranges[1])
			}
			return rest, known
		}
	}
	first, rest, ok := cutChar(text)
	last := first
	if len(rest) > 1 && rest[0] == '-' && rest[1] != ']' {
		last, rest, ok = cutChar(rest[1:])
	}
	s.add(first, max(first, last))
	return rest, ok
}

// Globs returns a test for the names that any of some patterns match, as Git matches the names of tags.
// A slash is like any other byte in those, so one that no name has stands in for it.
func Globs(texts []string) func(name string) bool {
	var patterns []pattern
	for _, text := range texts {
		if p := new(pattern); p.compile(strings.ReplaceAll(text, "/", "\x00")) {
			patterns = append(patterns, *p)
		}
	}
	return func(name string) bool {
		name = strings.ReplaceAll(name, "/", "\x00")
		return slices.ContainsFunc(patterns, func(p pattern) bool {
			matches, _ := p.match(name, name, false)
			return matches
		})
	}
}

// onlyName returns the last name of every path that matches, if there is just one.
func (p *pattern) onlyName() (string, bool) {
	slash := strings.LastIndexByte(p.suffix, '/')
	return p.suffix[slash+1:], slash >= 0 || p.middle == nil
}

// match is given a path from the folder of the pattern's file, and its last name.
func (p *pattern) match(path, name string, isFolder bool) (matches bool, steps int) {
	if !p.wholePath {
		path = name
	}
	steps = 4 + (len(p.prefix)+len(p.suffix))/32
	path, begins := strings.CutPrefix(path, p.prefix)
	path, ends := strings.CutSuffix(path, p.suffix)
	if !begins || !ends || (p.foldersOnly && !isFolder) {
		return false, steps
	}
	// reached[i] says that the tokens so far can match path[:i].
	reached := append(make([]bool, 0, 256), make([]bool, len(path)+1)...)
	reached[0] = true
	for i := range p.middle {
		steps += len(reached)
		if !p.middle[i].advance(path, reached) {
			break
		}
	}
	return reached[len(path)], steps
}

// advance moves each place that has been reached over the token, and reports whether any is left.
func (t *token) advance(path string, reached []bool) bool {
	// These are of the places before the move: the one just behind, and any behind.
	previous, earlier := reached[0], reached[0]
	reached[0] = reached[0] && t.kind >= inName
	alive := reached[0]
	for i := range len(path) {
		here, char := reached[i+1], path[i]
		switch t.kind {
		case literal:
			reached[i+1] = previous && char == t.char
		case oneOf:
			reached[i+1] = previous && char != '/' && t.set.has(char)
		case inName:
			reached[i+1] = here || (reached[i] && char != '/')
		case anyText:
			reached[i+1] = here || earlier
		case folders:
			reached[i+1] = here || (earlier && char == '/')
		}
		previous = here
		earlier = earlier || here
		alive = alive || reached[i+1]
	}
	return alive
}
