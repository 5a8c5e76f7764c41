package land

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/compose"
)

// A copy has a header, with a mark for each commit that it stands for. Its author would not do, since many changes may share one.
// So the record goes wherever Git takes the copy. Anyone can write that header, so it only says where to look. See copies.go.

const (
	marksHeader = "\nkedge-landed"
	// maxMarks bounds those of one commit.
	maxMarks = 16
)

// markOf is stored in commits, so it is fixed. It hides the id, by which a reader could fetch what a squash has left out.
func markOf(id git.ID) likeness {
	sum := sha256.Sum256(id.Bytes())
	return likeness(binary.BigEndian.Uint64(sum[:]))
}

// sealOf is fixed too. It takes a commit without the header, and is mixed into each of its marks. Git keeps the header
// when it amends a commit, but that is no longer the landing's result, so its marks must then match nothing.
func sealOf(unmarked []byte) uint64 {
	sum := sha256.Sum256(unmarked)
	return binary.BigEndian.Uint64(sum[:])
}

// marksOf takes the newest commit first. Of too many it keeps that and the oldest, on which the others build.
func marksOf(commits []git.ID) (marks []likeness) {
	for i, id := range commits {
		if i == 0 || len(commits)-i < maxMarks {
			marks = append(marks, markOf(id))
		}
	}
	return marks
}

// CommitBody returns a commit that a server makes, and that is no copy. If it could pass for an earlier release's, it has a mark that matches nothing.
func CommitBody(c git.Commit) []byte { return bodyOf(c, nil) }

func bodyOf(c git.Commit, marks []likeness) []byte {
	if len(marks) == 0 && likenessesOf(c) != nil {
		marks = []likeness{0}
	}
	return withMarks(compose.CommitBody(c), marks)
}

func withMarks(body []byte, marks []likeness) []byte {
	if len(marks) == 0 {
		return body
	}
	header, end, seal := []byte(marksHeader), bytes.Index(body, []byte("\n\n")), sealOf(body)
	for _, mark := range marks {
		header = fmt.Appendf(header, " %016x", uint64(mark)^seal)
	}
	return slices.Insert(body, end, header...)
}

func marksIn(body []byte) (marks []likeness) {
	headers, _, _ := bytes.Cut(body, []byte("\n\n"))
	before, value, isMarked := bytes.Cut(headers, []byte(marksHeader+" "))
	if !isMarked {
		return nil
	}
	value, _, _ = bytes.Cut(value, []byte("\n"))
	seal := sealOf(slices.Concat(before, body[len(before)+len(marksHeader+" ")+len(value):]))
	for word := range bytes.FieldsSeq(value) {
		mark, err := strconv.ParseUint(string(word), 16, 64)
		if err != nil || len(marks) == maxMarks {
			break
		}
		marks = append(marks, likeness(mark^seal))
	}
	return marks
}

// hasMarked reports whether a commit with another's mark has made that one's changes from a base, or had them already.
func (k *stack) hasMarked(d *draft, made, parent, from, c commitAt) (is bool, err error) {
	for _, trees := range [][2]git.ID{{made.Tree, parent.Tree}, {made.Tree, made.Tree}, {parent.Tree, parent.Tree}} {
		if is, err = k.mergesTo(d, trees[0], from.Tree, trees[1], c.Tree); is || err != nil {
			break
		}
	}
	return is, err
}

// checkNoPartLanded refuses a source if one of some commits has its mark on a squash that may have a part of its changes.
func (k *stack) checkNoPartLanded(d *draft, p parting, commits []commitAt) error {
	for _, c := range commits {
		squashes, err := k.unrecordedAlike(d, p, markOf(c.id))
		for i := 0; i < len(squashes) && err == nil; i++ {
			_, err = k.hasChanges(d, p, squashes[i], c.id)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
