package admin

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"regexp"
	"strconv"
	"strings"
)

// A Git LFS pointer blob has a size between these.
const (
	minPointerBytes = 110
	maxPointerBytes = 1024
)

// pointerForm takes all that git-lfs does: its older versions, CRLF, and blank lines anywhere.
var pointerForm = regexp.MustCompile(`^version (?:https://(?:git-lfs|hawser)\.github\.com/spec/v1|http://git-media\.io/v/2)\r?\n` +
	`(?:.*\n)*?oid sha256:([0-9a-f]{64})\r?\n(?:.*\n)*?size \+?([0-9]+)(?:\r?\n|$)`)

// pointers are the sizes of LFS objects, by their oids.
type pointers map[string]int64

// add notes the object that a blob points to, if any. Nobody asks for an empty one.
func (p pointers) add(blob []byte) {
	if match := pointerForm.FindSubmatch(bytes.TrimSpace(blob)); match != nil {
		if size, err := strconv.ParseInt(string(match[2]), 10, 64); err == nil && size > 0 {
			p[string(match[1])] = size
		}
	}
}

// allPointers looks at every blob of a repository, which is far faster than to walk its history.
func (d gitDir) allPointers(ctx context.Context) (pointers, error) {
	return d.pointersAmong(ctx, nil, "--batch-all-objects", "--unordered")
}

// reachablePointers takes the input of git rev-list.
func (d gitDir) reachablePointers(ctx context.Context, revisions io.Reader) (found pointers, err error) {
	err = d.stream(ctx, revisions, func(ids *bufio.Reader) (err error) {
		found, err = d.pointersAmong(ctx, ids)
		return err
	}, "rev-list", "--objects", "--no-object-names", "--stdin")
	return found, err
}

func (d gitDir) pointersAmong(ctx context.Context, ids io.Reader, flags ...string) (pointers, error) {
	var candidates bytes.Buffer
	err := d.lines(ctx, ids, func(line string) error {
		if id, size := parseBlobLine(line); size >= minPointerBytes && size <= maxPointerBytes {
			candidates.WriteString(id + "\n")
		}
		return nil
	}, append([]string{"cat-file", "--buffer", "--batch-check"}, flags...)...)
	if err != nil {
		return nil, err
	}
	found := make(pointers)
	return found, d.stream(ctx, &candidates, func(r *bufio.Reader) error {
		for {
			line, err := r.ReadString('\n')
			if errors.Is(err, io.EOF) {
				return nil
			}
			_, size := parseBlobLine(line)
			blob := make([]byte, size+len("\n"))
			if _, err := io.ReadFull(r, blob); err != nil {
				return err
			}
			found.add(blob)
		}
	}, "cat-file", "--buffer", "--batch")
}

// parseBlobLine reads "ID blob SIZE". For any other line the size is zero.
func parseBlobLine(line string) (id string, size int) {
	id, digits, _ := strings.Cut(strings.TrimSpace(line), " blob ")
	size, _ = strconv.Atoi(digits)
	return id, size
}
