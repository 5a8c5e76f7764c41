package attributes

import (
	"cmp"
	"iter"
	"slices"
	"strconv"
	"strings"
)

const (
	blanks = " \t\r\n"
	// Git ignores a line of ignoredLineBytes or more.
	ignoredLineBytes = 2048
	stateBytes       = 48
)

// A state is one attribute, as a line gives it.
type state struct {
	name  string
	value Value
}

type rule struct {
	number  int
	pattern pattern
	states  []state
}

// A file is those rules of one .gitattributes that bear on the attributes asked for, in order.
type file struct {
	// byName has the rules that spell out a file's name. Git LFS writes them by the thousand.
	byName map[string][]*rule
	others []*rule
}

// candidates yields the rules that may match a name, from last to first.
func (f *file) candidates(name string) iter.Seq[*rule] {
	return func(yield func(*rule) bool) {
		for a, b := f.byName[name], f.others; len(a)+len(b) > 0; a = a[:len(a)-1] {
			if len(a) == 0 || (len(b) > 0 && b[len(b)-1].number > a[len(a)-1].number) {
				a, b = b, a
			}
			if !yield(a[len(a)-1]) {
				return
			}
		}
	}
}

// parse reads a file. Only the root's may define macros, which hold for the lines before them too.
func (t *Tree) parse(content string, isRoot bool) (*file, error) {
	const stepsPerByte = 8
	content, _, _ = strings.Cut(strings.TrimPrefix(content, "\ufeff"), "\x00")
	type line struct {
		pattern string
		states  []state
	}
	var lines []line
	for text := range strings.SplitSeq(content, "\n") {
		pattern, states, ok := parseLine(text)
		memoryBytes := itemBytes + stateBytes*len(states)
		switch macro, isMacro := strings.CutPrefix(pattern, "[attr]"); {
		case !ok:
			memoryBytes = 0
		case !isMacro || macro == "":
			lines = append(lines, line{pattern, states})
		case isRoot:
			name, _ := cutWord(macro)
			t.macros[name] = states
		}
		if err := cmp.Or(t.step(stepsPerByte*(1+len(text))), t.keep(int64(memoryBytes))); err != nil {
			return nil, err
		}
	}
	f := &file{byName: make(map[string][]*rule)}
	isIdle := func(s state) bool { return t.macros[s.name] == nil && !slices.Contains(t.names, s.name) }
	for number, l := range lines {
		r := &rule{number: number, states: slices.DeleteFunc(l.states, isIdle)}
		if len(r.states) == 0 || !r.pattern.compile(l.pattern) {
			continue
		}
		if name, ok := r.pattern.onlyName(); ok {
			f.byName[name] = append(f.byName[name], r)
		} else {
			f.others = append(f.others, r)
		}
		if err := cmp.Or(t.step(stepsPerByte*len(l.pattern)), t.keep(int64(tokenBytes*cap(r.pattern.middle)))); err != nil {
			return nil, err
		}
	}
	return f, nil
}

// parseLine reports false for a line that Git ignores.
func parseLine(line string) (pattern string, states []state, ok bool) {
	pattern, rest := cutWord(line)
	if pattern == "" || pattern[0] == '#' || len(line) >= ignoredLineBytes {
		return "", nil, false
	}
	if text, after, ok := unquote(strings.TrimLeft(line, blanks)); ok {
		pattern, _, _ = strings.Cut(text, "\x00")
		rest = after
	}
	for word, rest := cutWord(rest); word != ""; word, rest = cutWord(rest) {
		name, _, hasText := strings.Cut(word, "=")
		s := state{name, Set}
		switch {
		case word[0] == '-':
			s = state{name[1:], Unset}
		case word[0] == '!':
			s = state{name[1:], Unspecified}
		case hasText:
			s.value = Value(word[len(name):])
		}
		if !isName(s.name) {
			return "", nil, false
		}
		states = append(states, s)
	}
	return pattern, states, !strings.HasPrefix(pattern, "!")
}

func cutWord(text string) (word, rest string) {
	text = strings.TrimLeft(text, blanks)
	if end := strings.IndexAny(text, blanks); end >= 0 {
		return text[:end], text[end:]
	}
	return text, ""
}

func isName(name string) bool {
	const allowed = "-._0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ"
	return name != "" && name[0] != '-' && strings.TrimLeft(name, allowed) == "" && !strings.HasPrefix(name, "builtin_")
}

// unquote reads the C string at the start of text. Git has fewer escapes than Go, and takes any bytes.
func unquote(text string) (inside, rest string, ok bool) {
	var out []byte
	for rest, ok = strings.CutPrefix(text, `"`); ok && rest != ""; {
		switch {
		case rest[0] == '"':
			return string(out), rest[1:], true
		case rest[0] != '\\':
			out = append(out, rest[0])
			rest = rest[1:]
		default:
			char, _, tail, err := strconv.UnquoteChar(rest, '"')
			ok = err == nil && !strings.Contains("xuU", rest[1:2])
			out = append(out, byte(char))
			rest = tail
		}
	}
	return "", "", false
}
