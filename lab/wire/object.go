// Package wire is the lab's own reading and writing of Git's formats: object
// ids, trees, commits, pkt-lines, deltas and packs.
//
// It repeats a little of what the server's Git packages do, on purpose. The
// lab is the check, and a check that shared the server's parser would share
// its mistakes.
package wire

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"strconv"
	"time"
)

// ID names an object. The zero ID stands for "no such ref".
type ID [idBytes]byte

// hexIDBytes is the length of an ID in text.
const hexIDBytes = 2 * idBytes

// ParseID reads the hexadecimal digits at the start of text.
func ParseID(text []byte) (ID, error) {
	var id ID
	if len(text) < hexIDBytes {
		return id, fmt.Errorf("short object id %q", text)
	}
	if _, err := hex.Decode(id[:], text[:hexIDBytes]); err != nil {
		return id, fmt.Errorf("object id: %w", err)
	}
	return id, nil
}

func (id ID) String() string { return hex.EncodeToString(id[:]) }

// Type is the type of an object or of a pack's entry, as packs number them.
type Type uint8

// The types of objects, and the two ways a pack names a delta's base.
const (
	Commit   Type = 1
	Tree     Type = 2
	Blob     Type = 3
	Tag      Type = 4
	ofsDelta Type = 6
	refDelta Type = 7
)

var typeNames = [8]string{Commit: "commit", Tree: "tree", Blob: "blob", Tag: "tag"}

func (t Type) String() string { return typeNames[t] }

// Hash returns the id of the object with the given type and body.
func Hash(t Type, body []byte) ID {
	var buffer [32]byte
	header := append(append(buffer[:0], typeNames[t]...), ' ')
	header = append(strconv.AppendInt(header, int64(len(body)), 10), 0)
	h := newSum()
	h.Write(header)
	h.Write(body)
	var id ID
	h.Sum(id[:0])
	return id
}

// A Header is what the lab needs of a commit or a tag.
type Header struct {
	// Target is a commit's tree, or what a tag points at.
	Target  ID
	Parents []ID
	// Time is when it was committed.
	Time    time.Time
	Message []byte
}

// ParseHeader reads the body of a commit or a tag. Like Git, it takes a date
// that it cannot read for 1970.
func ParseHeader(body []byte) (h Header, err error) {
	lines, message, _ := bytes.Cut(body, []byte("\n\n"))
	h.Message, h.Time = message, time.Unix(0, 0)
	for line := range bytes.Lines(lines) {
		switch key, value, _ := bytes.Cut(line, []byte(" ")); string(key) {
		case "tree", "object":
			h.Target, err = ParseID(value)
		case "parent":
			var parent ID
			parent, err = ParseID(value)
			h.Parents = append(h.Parents, parent)
		case "committer":
			date := bytes.TrimSpace(value[bytes.LastIndexByte(value, '>')+1:])
			seconds, _, _ := bytes.Cut(date, []byte(" "))
			unix, _ := strconv.ParseInt(string(seconds), 10, 64)
			h.Time = time.Unix(unix, 0)
		}
		if err != nil {
			return h, err
		}
	}
	return h, nil
}
