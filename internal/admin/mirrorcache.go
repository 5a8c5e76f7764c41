package admin

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/git"
)

// Each fetch adds a pack. They are merged once there are maxCachedPacks.
const maxCachedPacks = 32

// A mirrorCache is a bare repository that objects pass through. It only saves downloads: no decision depends on what it has.
// It has none of the source's refs, so a kill leaves none locked, and no two names clash. Its own refs only tell a fetch what it need not bring.
type mirrorCache struct {
	source
	// config is Git's, during a pass. It names both sides as remotes, and keeps Kedge's token off command lines.
	config   []byte
	hash     git.Hash
	progress func(string)
}

func newMirrorCache(o MirrorOptions, other string) *mirrorCache {
	name := fmt.Sprintf("mirror-%.12x.git", sha256.Sum256(fmt.Append(nil, o.Repo, " ", other, " ", o.Push)))
	return &mirrorCache{source: source{gitDir: gitDir(filepath.Join(o.WorkDir, name))}, config: []byte(cacheConfig), progress: o.Progress}
}

const (
	// cacheConfig has each fetch kept as a pack, which appears whole or not at all.
	cacheConfig  = "[core]\nbare = true\n[fetch]\nunpackLimit = 1\n"
	sha1Config   = "[core]\nrepositoryformatversion = 0\n"
	sha256Config = "[core]\nrepositoryformatversion = 1\n[extensions]\nobjectformat = sha256\n"
	// sha256Mark is an empty file that tells the hash between passes, when there is no configuration.
	sha256Mark = "sha256"
)

func (c *mirrorCache) set(section, subsection, name, value string) {
	escape := strings.NewReplacer(`\`, `\\`, `"`, `\"`).Replace
	c.config = fmt.Appendf(c.config, "[%s \"%s\"]\n%s = \"%s\"\n", section, escape(subsection), name, escape(value))
}

// open waits until no other process is in a pass of this mirror.
func (c *mirrorCache) open(ctx context.Context) (unlock func(), isNew bool, err error) {
	dir, err := c.lock(ctx, c.progress)
	if err != nil {
		return nil, false, err
	}
	if isNew, err = c.load(ctx); err == nil {
		err = c.writeConfig()
	}
	if err != nil {
		return nil, false, errors.Join(err, dir.Close())
	}
	return func() {
		if c.isAt(dir) {
			_ = os.Remove(c.path("config")) // Only its owner could read it.
		}
		dir.Close()
	}, isNew, nil
}

// load begins anew unless the cache is complete. Its refs are written last, and removed first.
func (c *mirrorCache) load(ctx context.Context) (isNew bool, err error) {
	has := func(name string) bool {
		_, err := os.Stat(c.path(name))
		return err == nil
	}
	refs, err := os.Stat(c.path("packed-refs"))
	packs, _ := fs.Glob(os.DirFS(string(c.gitDir)), "objects/pack/*.pack")
	hasRefs := err == nil && (refs.Size() > 0 || len(packs) == 0)
	if hasRefs && has("refs") && has("objects") && !has("shallow") {
		if c.hash = git.SHA1; has(sha256Mark) {
			c.hash = git.SHA256
		}
		// A kill may have cut an LFS object short. With a bad HEAD, Git would say only that the source is no repository.
		return false, errors.Join(c.dropLFS(), c.replaceFile("HEAD", []byte("ref: "+git.DefaultBranch+"\n")))
	}
	return true, c.begin(ctx, c.hash)
}

// begin makes the cache anew.
func (c *mirrorCache) begin(ctx context.Context, h git.Hash) error {
	if err := c.empty(); err != nil {
		return err
	}
	c.hash = h
	err := c.initBare(ctx, h)
	if err == nil && h == git.SHA256 {
		err = c.replaceFile(sha256Mark, nil)
	}
	if err != nil {
		return err
	}
	return c.remember(nil)
}

// useHash begins anew if the cache has the other hash.
func (c *mirrorCache) useHash(ctx context.Context, h git.Hash) error {
	if h == c.hash {
		return nil
	}
	if err := c.begin(ctx, h); err != nil {
		return err
	}
	return c.writeConfig()
}

func (c *mirrorCache) writeConfig() error {
	if c.hash == git.SHA256 {
		return c.replaceFile("config", append([]byte(sha256Config), c.config...))
	}
	return c.replaceFile("config", append([]byte(sha1Config), c.config...))
}

// remove must be the last use of the lock, since another process can make the folder again at once.
func (c *mirrorCache) remove() error {
	if err := c.empty(); err != nil {
		return err
	}
	return os.Remove(string(c.gitDir))
}

func (c *mirrorCache) replaceFile(name string, content []byte) error {
	return replaceFile(c.path(name), content)
}

func replaceFile(path string, content []byte) error {
	if err := os.WriteFile(path+".draft", content, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".draft", path)
}

// beside returns the path of a file that is under the cache's lock, and outlasts a damaged cache.
func (c *mirrorCache) beside(extension string) string {
	return strings.TrimSuffix(string(c.gitDir), ".git") + extension
}

func lfsPath(oid string) string { return filepath.Join("lfs", "objects", oid[:2], oid[2:4], oid) }

func (d gitDir) hasLFS(oid string) bool {
	_, err := os.Stat(d.path(lfsPath(oid)))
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

// errUnreadable marks a failure to read the cache that Git has not reported.
var errUnreadable = errors.New("read the cache")

// isDamaged reports whether a failure is the cache's fault. It checks the cache only if the failure was about objects.
func (c *mirrorCache) isDamaged(ctx context.Context, err error) bool {
	_, ofGit := errors.AsType[*gitError](err)
	mayName := ofGit || errors.Is(err, errRefused)
	if suspect := errors.Is(err, errUnreadable) || (mayName && ofObjects.MatchString(err.Error())); !suspect {
		return false
	}
	// A whole fsck would also object to what the source's own objects say.
	err = c.run(ctx, nil, io.Discard, "fsck", "--connectivity-only", "--no-dangling", "--no-progress")
	if indexes, _ := fs.Glob(os.DirFS(string(c.gitDir)), "objects/pack/*.idx"); err == nil && len(indexes) > 0 {
		err = c.run(ctx, nil, io.Discard, append([]string{"verify-pack"}, indexes...)...)
	}
	if loose, _ := fs.Glob(os.DirFS(string(c.gitDir)), "objects/??/[0-9a-f]*"); err == nil && len(loose) > 0 {
		ids := strings.NewReplacer("objects", "", "/", "").Replace(strings.Join(loose, "\n") + "\n")
		err = c.run(ctx, strings.NewReader(ids), io.Discard, "pack-objects", "--stdout", "--window=0", "--quiet")
	}
	return err != nil && ctx.Err() == nil
}

var ofObjects = regexp.MustCompile(`corrupt|unpacker error|bad (\w+ )?object|packfile|object file|missing object|Error scanning|Error getting local refs|index file|inflate|unable to read|missing (blob|tree|commit)|packed-refs|necessary objects|unresolved delta|not a git repository \(`)
