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
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
)

// minPointerBytes is less than any Git LFS pointer has.
const minPointerBytes = 110

// A longer .lfsconfig than maxLFSConfigBytes is not read, as in a push.
const maxLFSConfigBytes = 1 << 20

// pointers are the sizes of LFS objects, by their oids.
type pointers map[string]int64

// only returns some of the objects, and except the others.
func (p pointers) only(oids []string) pointers {
	chosen := make(pointers)
	for _, oid := range oids {
		chosen[oid] = p[oid]
	}
	return chosen
}

func (p pointers) except(others pointers) pointers {
	left := make(pointers)
	for oid, size := range p {
		if _, found := others[oid]; !found {
			left[oid] = size
		}
	}
	return left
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
	candidates, err := d.mayBePointers(ctx)
	if err != nil {
		return nil, err
	}
	return d.readPointers(ctx, revisions(candidates, nil))
}

// pointersOfTips is evenPaddedPointers for what some tips reach. It walks their history only if there is a pointer at all.
func (d gitDir) pointersOfTips(ctx context.Context, tips []git.ID) (pointers, error) {
	found := make(pointers)
	// Git's dumb protocol brings loose objects.
	loose, err := fs.Glob(os.DirFS(string(d)), "objects/??/*")
	if len(loose) > 0 {
		found, err = d.reachablePointers(ctx, revisions(tips, nil))
	}
	if err != nil {
		return nil, err
	}
	candidates, err := d.mayBePointers(ctx)
	if err != nil || len(candidates) == 0 {
		return found, err
	}
	slices.SortFunc(candidates, git.ID.Compare)
	var reached []git.ID
	err = d.lines(ctx, revisions(tips, nil), func(hex string) error {
		id, err := git.ParseID(hex)
		if _, found := slices.BinarySearchFunc(candidates, id, git.ID.Compare); found {
			reached = append(reached, id)
		}
		return err
	}, "rev-list", "--objects", "--no-object-names", "--stdin")
	if err != nil {
		return nil, err
	}
	packed, err := d.readPointers(ctx, revisions(reached, nil))
	maps.Copy(found, packed)
	return found, err
}

// keptElsewhere returns the objects that only such tips point to as name an LFS server in their .lfsconfig.
// A file that has one of the repository's own addresses or names in it does not count.
func (d gitDir) keptElsewhere(ctx context.Context, tips []git.ID, own ...string) (pointers, error) {
	var names strings.Builder
	for _, id := range tips {
		fmt.Fprintf(&names, "%s:.lfsconfig\n", id)
	}
	var configs []string
	err := d.lines(ctx, strings.NewReader(names.String()), func(line string) error {
		id, size := parseBlobLine(line)
		if size == 0 || size > maxLFSConfigBytes {
			id = ""
		}
		configs = append(configs, id)
		return nil
	}, "cat-file", "--buffer", "--batch-check")
	if err != nil {
		return nil, err
	}
	namesServer := map[string]bool{"": false}
	var away, here []git.ID
	for i, id := range configs {
		if _, read := namesServer[id]; !read {
			text, err := d.output(ctx, nil, "cat-file", "blob", id)
			if err != nil {
				return nil, err
			}
			isOwn := func(name string) bool {
				name = strings.TrimSuffix(name, ".git")
				return strings.Contains(text, name+".git") || strings.Contains(text, name+"/info/lfs")
			}
			namesServer[id] = git.NamesLFSServer([]byte(text)) && !slices.ContainsFunc(own, isOwn)
		}
		if namesServer[id] {
			away = append(away, tips[i])
		} else {
			here = append(here, tips[i])
		}
	}
	if len(away) == 0 {
		return nil, nil
	}
	elsewhere, errAway := d.reachablePointers(ctx, revisions(away, nil))
	expected, errHere := d.reachablePointers(ctx, revisions(here, nil))
	return elsewhere.except(expected), cmp.Or(errAway, errHere)
}

func (d gitDir) mayBePointers(ctx context.Context) (candidates []git.ID, err error) {
	indexes, err := fs.Glob(os.DirFS(string(d)), "objects/pack/*.idx")
	for i := 0; i < len(indexes) && err == nil; i++ {
		err = d.blobStarts(ctx, d.path(indexes[i]), func(id git.ID, start []byte) error {
			if git.MayBeLFSPointer(start) {
				candidates = append(candidates, id)
			}
			return ctx.Err()
		})
	}
	return candidates, err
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
	return found, d.eachPointer(ctx, ids, func(oid string, size int64) error {
		found[oid] = size
		return nil
	})
}

func (d gitDir) eachPointer(ctx context.Context, ids io.Reader, visit func(oid string, size int64) error) error {
	return d.stream(ctx, ids, func(r *bufio.Reader) error {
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
			if oid, objectSize, ok := git.ParseLFSPointer(start); ok && err == nil && strings.Contains(line, " blob ") {
				err = visit(oid, objectSize)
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
