// Package submodule reads the names of a commit's relative submodules. Git resolves their URLs against
// the parent's, so a server must know them to tell a submodule's request from one for its parent.
package submodule

import (
	"path"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
)

const (
	// MaxFileBytes bounds the .gitmodules that is read.
	MaxFileBytes = 1 << 20
	// maxRemembered bounds the commits and files whose names a Reader keeps.
	maxRemembered = 4096
)

// NamesIn returns how the relative URLs of a .gitmodules end: /lib for ../lib.git, and /corp/tool for ../../corp/tool.
func NamesIn(content []byte) (names []string) {
	for _, url := range git.SubmoduleURLs(content) {
		if strings.HasPrefix(url, "../") || strings.HasPrefix(url, "./") {
			names = append(names, strings.TrimSuffix(path.Join("/", url), ".git"))
		}
	}
	return names
}

// A Reader finds the names of commits, many of which have the same file.
type Reader struct {
	Objects *pack.Set
	// Limit, unless zero, bounds the names that it gives for one commit.
	Limit int
	// ReadBytes counts the objects' bytes that it has read.
	ReadBytes int64

	known map[git.ID][]string
}

// Names returns those of a commit. They must not be changed.
func (r *Reader) Names(commit git.ID) ([]string, error) { return r.remembered(commit, r.ofCommit) }

func (r *Reader) remembered(id git.ID, find func(git.ID) ([]string, error)) ([]string, error) {
	if names, ok := r.known[id]; ok {
		return names, nil
	}
	names, err := find(id)
	if err != nil {
		return nil, err
	}
	if r.known == nil || len(r.known) >= maxRemembered {
		r.known = map[git.ID][]string{}
	}
	r.known[id] = names
	return names, nil
}

func (r *Reader) ofCommit(id git.ID) ([]string, error) {
	body, err := r.read(id)
	if err != nil {
		return nil, err
	}
	commit, err := git.ParseCommit(body)
	if err == nil {
		body, err = r.read(commit.Tree)
	}
	if err != nil {
		return nil, err
	}
	it := git.IterTree(id.Hash(), body)
	for it.Next() {
		if string(it.Entry.Name) == git.Gitmodules.String() && it.Entry.Mode.Type() == git.TypeBlob {
			return r.remembered(it.Entry.ID, r.ofFile)
		}
	}
	return nil, it.Err()
}

func (r *Reader) ofFile(id git.ID) ([]string, error) {
	if o, err := r.Objects.Get(id); err != nil || o.Size > MaxFileBytes {
		return nil, err
	}
	content, err := r.read(id)
	names := NamesIn(content)
	if r.Limit > 0 && len(names) > r.Limit {
		names = slices.Clone(names[:r.Limit])
	}
	return names, err
}

func (r *Reader) read(id git.ID) ([]byte, error) {
	_, body, err := r.Objects.Read(id)
	r.ReadBytes += int64(len(body))
	return body, err
}
