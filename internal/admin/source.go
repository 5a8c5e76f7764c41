package admin

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"kedge.dev/kedge/internal/git"
)

// A source is a repository on this machine that is being imported.
type source struct {
	gitDir
	// defaultBranch is a full ref name, or empty if HEAD is detached.
	defaultBranch string
	// mirror says that the folder is our own copy of a URL.
	mirror bool
}

func openSource(ctx context.Context, o ImportOptions) (*source, error) {
	if info, err := os.Stat(o.From); err != nil || !info.IsDir() {
		return fetchSource(ctx, o)
	}
	s := &source{gitDir: gitDir(o.From)}
	switch kind, err := s.output(ctx, nil, "rev-parse", "--is-shallow-repository", "--show-object-format"); {
	case err != nil:
		return nil, err
	case strings.HasPrefix(kind, "true"):
		return nil, errors.New("the source is a shallow clone; run git fetch --unshallow in it first")
	case !strings.HasSuffix(kind, "sha1"):
		return nil, errors.New("only SHA-1 repositories can be imported")
	}
	s.defaultBranch, _ = s.output(ctx, nil, "symbolic-ref", "--quiet", "HEAD") // It fails if HEAD is detached.
	return s, nil
}

// fetchSource mirrors a URL, in a folder where a second attempt will find it.
func fetchSource(ctx context.Context, o ImportOptions) (*source, error) {
	dir := filepath.Join(o.WorkDir, fmt.Sprintf("import-%.12x.git", sha256.Sum256([]byte(string(o.Repo)+" "+o.From))))
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	from := o.From
	if _, err := os.Stat(from); err == nil { // A bundle, which Git will look for from inside dir.
		if from, err = filepath.Abs(from); err != nil {
			return nil, err
		}
	}
	s := &source{gitDir: gitDir(dir), mirror: true}
	heads, err := s.output(ctx, nil, "ls-remote", "--symref", "--", from, "HEAD")
	if err != nil {
		_ = os.Remove(dir) // It stays if an earlier attempt left work in it.
		return nil, fmt.Errorf("the source is neither a folder nor a URL that git can fetch: %w", err)
	}
	if target, symbolic := strings.CutPrefix(heads, "ref: "); symbolic {
		s.defaultBranch, _, _ = strings.Cut(target, "\t")
	}
	if err := s.run(ctx, nil, io.Discard, "init", "--bare", "--template="); err != nil {
		return nil, err
	}
	o.Progress("Fetching the source into " + dir)
	fetch := s.command(ctx, "fetch", "--prune", "--no-auto-gc", "--no-write-fetch-head", "--", from, "+refs/*:refs/*")
	fetch.Stderr = o.GitOutput
	if err := fetch.Run(); err != nil {
		return nil, errors.New("git could not fetch the source; run the same command to try again")
	}
	return s, nil
}

// refs returns the refs to import, in order. Kedge has no symbolic refs but HEAD.
func (s *source) refs(ctx context.Context) (refs []git.Ref, err error) {
	err = s.lines(ctx, nil, func(line string) error {
		if line == "" {
			return nil
		}
		ref, err := parseRef(line)
		if ref.Name != ImportRef {
			refs = append(refs, ref)
		}
		return err
	}, "for-each-ref", "--format=%(if)%(symref)%(then)%(else)%(objectname) %(refname)%(end)")
	return refs, err
}

// existing returns those of the ids that the source has.
func (s *source) existing(ctx context.Context, ids []git.ID) (map[git.ID]bool, error) {
	found := make(map[git.ID]bool)
	err := s.lines(ctx, revisions(ids, nil), func(line string) error {
		if id, err := git.ParseID([]byte(line)); err == nil { // Other lines end in "missing".
			found[id] = true
		}
		return nil
	}, "cat-file", "--buffer", "--batch-check=%(objectname)")
	return found, err
}

// estimatePackSize estimates the size of a pack of the objects that are reachable
// from tips but not from known. It is zero only if there are none.
func (s *source) estimatePackSize(ctx context.Context, tips []git.ID, known map[git.ID]bool) (int64, error) {
	size, err := s.output(ctx, revisions(tips, known), "rev-list", "--objects", "--disk-usage", "--stdin")
	if err != nil {
		return 0, err
	}
	return strconv.ParseInt(size, 10, 64)
}

// firstParents returns the tip's first-parent history, oldest first, without what known reaches.
func (s *source) firstParents(ctx context.Context, tip git.ID, known map[git.ID]bool) (line []git.ID, err error) {
	err = s.lines(ctx, revisions([]git.ID{tip}, known), func(hex string) error {
		id, err := git.ParseID([]byte(hex))
		line = append(line, id)
		return err
	}, "rev-list", "--first-parent", "--reverse", "--stdin")
	return line, err
}

func (s *source) writePack(ctx context.Context, w io.Writer, c contents, known map[git.ID]bool) error {
	args := []string{"pack-objects", "--revs", "--thin", "--delta-base-offset", "--stdout", "--quiet"}
	if c.noDeltas {
		args = append(args, "--depth=0", "--no-use-bitmap-index")
	}
	return s.run(ctx, revisions(c.tips, known), w, args...)
}
