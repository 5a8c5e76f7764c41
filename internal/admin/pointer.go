package admin

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strconv"
	"strings"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
)

// minPointerBytes is less than any Git LFS pointer has.
const minPointerBytes = 110

// pointers are the sizes of LFS objects, by their oids.
type pointers map[string]int64

// add notes the object that a blob points to, if any.
func (p pointers) add(blob []byte) {
	if oid, size, ok := git.ParseLFSPointer(blob); ok {
		p[oid] = size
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
		if id, size := parseBlobLine(line); size >= minPointerBytes && size <= git.LFSPointerBytes {
			candidates.WriteString(id + "\n")
		}
		return nil
	}, append([]string{"cat-file", "--buffer", "--batch-check"}, flags...)...)
	if err != nil {
		return nil, err
	}
	return d.readPointers(ctx, &candidates)
}

// evenPaddedPointers looks at every packed blob, however long. Git LFS neither makes, pushes nor fetches a long pointer,
// but a checkout follows it, so a backup needs its object.
func (d gitDir) evenPaddedPointers(ctx context.Context) (pointers, error) {
	indexes, err := fs.Glob(os.DirFS(string(d)), "objects/pack/*.idx")
	var candidates []byte
	for i := 0; i < len(indexes) && err == nil; i++ {
		err = d.blobStarts(ctx, d.path(indexes[i]), func(id git.ID, start []byte) error {
			if git.MayBeLFSPointer(start) {
				candidates = append(id.AppendHex(candidates), '\n')
			}
			return ctx.Err()
		})
	}
	if err != nil {
		return nil, err
	}
	return d.readPointers(ctx, bytes.NewReader(candidates))
}

func (d gitDir) blobStarts(ctx context.Context, indexPath string, fn func(git.ID, []byte) error) error {
	index, err := os.Open(indexPath)
	if err != nil {
		return err
	}
	defer index.Close()
	var rows []pack.Indexed
	err = d.lines(ctx, index, func(line string) (err error) {
		var row pack.Indexed
		offset, rest, _ := strings.Cut(line, " ")
		id, _, _ := strings.Cut(rest, " ")
		if row.Offset, err = strconv.ParseInt(offset, 10, 64); err == nil {
			row.ID, err = git.ParseID(id)
		}
		rows = append(rows, row)
		return err
	}, "show-index")
	if err != nil {
		return err
	}
	file, err := os.Open(strings.TrimSuffix(indexPath, "idx") + "pack")
	if err != nil {
		return err
	}
	defer file.Close()
	return pack.BlobStarts(file, rows, fn)
}

func (d gitDir) readPointers(ctx context.Context, ids io.Reader) (pointers, error) {
	found := make(pointers)
	return found, d.stream(ctx, ids, func(r *bufio.Reader) error {
		for {
			line, err := r.ReadString('\n')
			if errors.Is(err, io.EOF) {
				return nil
			} else if err != nil {
				return err
			}
			size, err := strconv.Atoi(strings.TrimSpace(line[strings.LastIndexByte(line, ' ')+1:]))
			if err != nil {
				return fmt.Errorf("git cat-file: %.120q", line)
			}
			start, err := r.Peek(min(size, git.LFSPointerBytes+1))
			if err == nil && strings.Contains(line, " blob ") {
				found.add(start)
			}
			if _, failure := r.Discard(size + len("\n")); err != nil || failure != nil {
				return cmp.Or(err, failure)
			}
		}
	}, "cat-file", "--buffer", "--batch")
}

// parseBlobLine reads "ID blob SIZE". For any other line the size is zero.
func parseBlobLine(line string) (id string, size int) {
	id, digits, _ := strings.Cut(strings.TrimSpace(line), " blob ")
	size, _ = strconv.Atoi(digits)
	return id, size
}
