package admin

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"kedge.dev/kedge/internal/git"
)

const (
	// lackingFile keeps [mirrorCache.lacking] from one run to the next.
	lackingFile = "lacking-lfs.json"
	// Each fetch adds a pack. They are merged once there are maxCachedPacks.
	maxCachedPacks = 32
)

// A mirrorCache is a bare repository that objects pass through. It has none of the source's refs, so a kill leaves none locked,
// and no two names clash. Its own refs only tell a fetch what it need not bring.
type mirrorCache struct {
	source
	// config is Git's, during a pass. It names both sides as remotes, and keeps Kedge's token off command lines.
	config []byte
	// lacking is the LFS objects that the source did not have.
	lacking pointers
}

func newMirrorCache(o MirrorOptions, other string) *mirrorCache {
	name := fmt.Sprintf("mirror-%.12x.git", sha256.Sum256(fmt.Append(nil, o.Repo, " ", other, " ", o.Push)))
	return &mirrorCache{source: source{gitDir: gitDir(filepath.Join(o.WorkDir, name))}, config: []byte(cacheConfig)}
}

// cacheConfig has each fetch kept as a pack, which appears whole or not at all.
const cacheConfig = "[core]\nrepositoryformatversion = 0\nbare = true\n[fetch]\nunpackLimit = 1\n"

func (c *mirrorCache) set(section, subsection, name, value string) {
	escape := strings.NewReplacer(`\`, `\\`, `"`, `\"`).Replace
	c.config = fmt.Appendf(c.config, "[%s \"%s\"]\n%s = \"%s\"\n", section, escape(subsection), name, escape(value))
}

// open waits until no other process is in a pass of this mirror.
func (c *mirrorCache) open(ctx context.Context) (unlock func(), isNew bool, err error) {
	if err := os.MkdirAll(string(c.gitDir), 0o700); err != nil {
		return nil, false, err
	}
	dir, err := os.Open(string(c.gitDir))
	if err != nil {
		return nil, false, err
	}
	if err = syscall.Flock(int(dir.Fd()), syscall.LOCK_EX); err == nil {
		isNew, err = c.load(ctx)
	}
	if err == nil {
		err = c.replaceFile("config", c.config)
	}
	if err != nil {
		return nil, false, errors.Join(err, dir.Close())
	}
	return func() {
		_ = os.Remove(c.path("config")) // Only its owner could read it.
		dir.Close()
	}, isNew, nil
}

func (c *mirrorCache) load(ctx context.Context) (isNew bool, err error) {
	c.lacking = make(pointers)
	text, err := os.ReadFile(c.path(lackingFile))
	if err == nil && json.Unmarshal(text, &c.lacking) == nil {
		return false, c.dropLFS() // A kill may have cut one short.
	}
	left, err := os.ReadDir(string(c.gitDir))
	for _, entry := range left {
		err = errors.Join(err, os.RemoveAll(c.path(entry.Name())))
	}
	if err == nil {
		err = c.initBare(ctx)
	}
	if err != nil {
		return true, err
	}
	return true, c.setLacking(make(pointers))
}

func (c *mirrorCache) remove() error { return os.RemoveAll(string(c.gitDir)) }

func (c *mirrorCache) replaceFile(name string, content []byte) error {
	if err := os.WriteFile(c.path(name+".draft"), content, 0o600); err != nil {
		return err
	}
	return os.Rename(c.path(name+".draft"), c.path(name))
}

func (c *mirrorCache) setLacking(lacking pointers) error {
	c.lacking = lacking
	text, err := json.Marshal(lacking)
	if err != nil {
		return err
	}
	return c.replaceFile(lackingFile, text)
}

func (c *mirrorCache) hasLFS(oid string) bool {
	_, err := os.Stat(c.path(filepath.Join("lfs", "objects", oid[:2], oid[2:4], oid)))
	return err == nil
}

func (c *mirrorCache) dropLFS() error { return os.RemoveAll(c.path("lfs")) }

// remember gives refs to some objects, and keeps the newest of its other refs. They are few, since each fetch reads them all twice.
func (c *mirrorCache) remember(ids []git.ID) error {
	var lines []string
	for _, id := range ids {
		lines = append(lines, fmt.Sprintf("%s refs/fetched/%[1]s\n", id))
	}
	earlier, _ := os.ReadFile(c.path("packed-refs")) // Without them, fetches only bring more.
	lines = distinct(slices.AppendSeq(lines, strings.Lines(string(earlier))))
	kept := min(len(lines), min(len(ids), sampleTips)+recentTips)
	return c.replaceFile("packed-refs", []byte(strings.Join(lines[:kept], "")))
}

func (c *mirrorCache) mergePacks(ctx context.Context) error {
	packs, err := fs.Glob(os.DirFS(string(c.gitDir)), "objects/pack/*.pack")
	if err != nil || len(packs) < maxCachedPacks {
		return err
	}
	return c.run(ctx, nil, io.Discard, "repack", "--geometric=2", "-d", "-n", "--window=0", "--no-write-bitmap-index", "--quiet")
}

// distinct keeps the first of each.
func distinct[T comparable](all []T) []T {
	seen := make(map[T]bool, len(all))
	return slices.DeleteFunc(all, func(item T) bool {
		was := seen[item]
		seen[item] = true
		return was
	})
}
