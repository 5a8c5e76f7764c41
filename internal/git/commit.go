package git

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"strconv"
)

// A Commit is a parsed commit object. Its byte slices alias the body.
type Commit struct {
	Tree    ID
	Parents []ID
	// Time is the committer's date in Unix seconds, or 0 if Git cannot read it.
	Time              int64
	Author, Committer Ident
	Message           []byte
}

// ParseCommit reads a commit. It requires only what a walk needs; Check
// validates the rest.
func ParseCommit(body []byte) (Commit, error) {
	var c Commit
	var err error
	h := headers(body)
	if c.Tree, err = h.id("tree"); err != nil {
		return Commit{}, err
	}
	for h.at("parent") {
		parent, err := h.id("parent")
		if err != nil {
			return Commit{}, err
		}
		c.Parents = append(c.Parents, parent)
	}
	c.Author, _ = h.take("author")
	dated := c.Author != nil && h.at("committer")
	for more := true; more; {
		_, more = h.take("author")
	}
	c.Committer, _ = h.take("committer")
	if dated {
		c.Time = c.Committer.Time()
	}
	c.Message = h.message()
	return c, nil
}

// A Tag is a parsed annotated tag. Its byte slices alias the body.
type Tag struct {
	Object ID
	Type   Type
	Name   []byte
	// Tagger is nil in the oldest tags.
	Tagger  Ident
	Message []byte
}

// ParseTag reads an annotated tag.
func ParseTag(body []byte) (Tag, error) {
	var t Tag
	var err error
	h := headers(body)
	if t.Object, err = h.id("object"); err != nil {
		return Tag{}, err
	}
	name, _ := h.take("type")
	var ok bool
	if t.Type, ok = parseType(string(name)); !ok {
		return Tag{}, errors.New("missing or bad type line")
	}
	if t.Name, ok = h.take("tag"); !ok {
		return Tag{}, errors.New("missing tag line")
	}
	t.Tagger, _ = h.take("tagger")
	t.Message = h.message()
	return t, nil
}

// An Ident says who and when: "Name <email> seconds zone".
type Ident []byte

// Split returns the name, the email address, and the date as "seconds zone". Old
// histories have stray brackets, so like Git it looks for the date after the last.
func (i Ident) Split() (name, email, date []byte) {
	name, rest, _ := bytes.Cut(i, []byte("<"))
	email, _, _ = bytes.Cut(rest, []byte(">"))
	if end := bytes.LastIndexByte(i, '>'); end >= 0 {
		date = bytes.TrimSpace(i[end+1:])
	}
	return bytes.TrimSpace(name), email, date
}

// Time returns the date in Unix seconds, or 0 if it is unreadable. As in Git's
// walks, one that is negative or overflows is later than any other.
func (i Ident) Time() int64 {
	_, _, date := i.Split()
	digits, negative := bytes.CutPrefix(date, []byte("-"))
	digits = digits[:len(digits)-len(bytes.TrimLeft(digits, "0123456789"))]
	seconds, _ := strconv.ParseInt(string(digits), 10, 64) // It saturates.
	if negative && seconds != 0 {
		return math.MaxInt64
	}
	return seconds
}

// headers is the unread part of a commit or tag, from the start of a line.
type headers []byte

func (h headers) at(key string) bool {
	return len(h) > len(key) && h[len(key)] == ' ' && string(h[:len(key)]) == key
}

// take consumes the next line if it is complete and has the given key.
func (h *headers) take(key string) (value []byte, ok bool) {
	if !h.at(key) {
		return nil, false
	}
	value, rest, ok := bytes.Cut((*h)[len(key)+1:], []byte("\n"))
	if !ok {
		return nil, false
	}
	*h = rest
	return value, true
}

func (h *headers) id(key string) (ID, error) {
	text, _ := h.take(key)
	id, err := ParseID(text)
	if err != nil {
		return ID{}, fmt.Errorf("missing or bad %s line", key)
	}
	return id, nil
}

// message returns what follows the first empty line.
func (h headers) message() []byte {
	if len(h) > 0 && h[0] == '\n' {
		return h[1:]
	}
	_, message, _ := bytes.Cut(h, []byte("\n\n"))
	return message
}

// Distinct returns ids without repeats, in their order. It may return the same slice.
func Distinct(ids []ID) []ID {
	if len(ids) < 2 {
		return ids
	}
	var kept []ID
	seen := map[ID]bool{}
	for _, id := range ids {
		if !seen[id] {
			seen[id] = true
			kept = append(kept, id)
		}
	}
	return kept
}
