package folder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/bucket"
)

// emptyName stands for the nothing between two slashes.
const emptyName = "%"

var capital = regexp.MustCompile(`\+[a-z]`)

// pathOf escapes what a file system could take for something else: capitals, other alphabets, and a leading dot.
// A capital takes two bytes, so that the longest name of a repository still fits in a file's.
func pathOf(key string) string {
	names := strings.Split(key, "/")
	for i, name := range names {
		var escaped []byte
		for j, c := range []byte(name) {
			switch {
			case c-'a' < 26 || c-'0' < 10 || c == '-' || c == '_' || (c == '.' && j > 0):
				escaped = append(escaped, c)
			case c-'A' < 26:
				escaped = append(escaped, '+', c-'A'+'a')
			default:
				escaped = fmt.Appendf(escaped, "%%%02x", c)
			}
		}
		names[i] = cmp.Or(string(escaped), emptyName)
	}
	return strings.Join(names, "/")
}

// PathOf returns the path of a key's file, below the store's folder.
func PathOf(key string) string { return pathOf(key) }

// NameOf is the inverse of [PathOf], for one name. It fails for a file that is not a key's.
func NameOf(file string) (name string, ok bool) {
	name, _ = url.PathUnescape(capital.ReplaceAllStringFunc(file, func(s string) string { return strings.ToUpper(s[1:]) }))
	return name, pathOf(name) == file
}

// List implements Bucket.
func (f *Folder) List(ctx context.Context, prefix, after string, limit int) ([]bucket.Info, error) {
	l := &listing{Folder: f, prefix: prefix, after: after, limit: limit}
	start, dir := prefix[:strings.LastIndex(prefix, "/")+1], "."
	if start != "" {
		dir = pathOf(strings.TrimSuffix(start, "/"))
	}
	err := l.walk(ctx, dir, start)
	return l.found, describe("list", prefix, cmp.Or(err, f.syncAbove(dir)))
}

type listing struct {
	*Folder
	prefix, after string
	limit         int
	found         []bucket.Info
}

// walk lists one folder, whose keys all begin with start.
func (l *listing) walk(ctx context.Context, dir, start string) error {
	entries, err := fs.ReadDir(l.root.FS(), dir)
	if isAbsent(err) {
		return nil
	}
	// With its slash, a folder sorts among files as its keys do.
	files := make(map[string]fs.DirEntry)
	var keys []string
	for _, entry := range entries {
		name, ok := NameOf(entry.Name())
		key := start + name
		if entry.IsDir() {
			key += "/"
		}
		mayBeAfter := key > l.after || (entry.IsDir() && strings.HasPrefix(l.after, key))
		if ok && strings.HasPrefix(key, l.prefix) && mayBeAfter {
			files[key] = entry
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	for _, key := range keys {
		if err = cmp.Or(err, ctx.Err()); err != nil || len(l.found) >= l.limit {
			break
		}
		if files[key].IsDir() {
			err = l.walk(ctx, path.Join(dir, files[key].Name()), key)
		} else {
			err = l.add(key)
		}
	}
	return cmp.Or(err, l.sync(dir))
}

func (l *listing) add(key string) error {
	_, info, err := l.read(key, false)
	if err == nil {
		l.found = append(l.found, info)
	} else if !errors.Is(err, bucket.ErrNotFound) {
		return err
	}
	return nil
}
