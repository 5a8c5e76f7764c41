package admin

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"kedge.dev/kedge/internal/git"
)

// A source is a repository on this machine that is being imported.
type source struct {
	gitDir
	// refs are those to import, in order.
	refs []git.Ref
	// defaultBranch is a full ref name, or empty if HEAD is detached. The branch need not exist.
	defaultBranch string
	// locked is set if the folder is our own copy of a URL.
	locked *os.File
}

func openSource(ctx context.Context, o ImportOptions) (*source, error) {
	if info, err := os.Stat(o.From); err != nil || !info.IsDir() {
		return fetchSource(ctx, o)
	}
	s := &source{gitDir: gitDir(o.From)}
	// Git would go on to the folders above, and find whichever repository encloses this one.
	if _, err := s.output(ctx, nil, "rev-parse", "--resolve-git-dir", ".git"); err != nil {
		if _, err := s.output(ctx, nil, "rev-parse", "--resolve-git-dir", "."); err != nil {
			return nil, fmt.Errorf("%s is not a Git repository (%w)", o.From, err)
		}
	}
	switch kind, err := s.output(ctx, nil, "rev-parse", "--is-shallow-repository"); {
	case err != nil:
		return nil, err
	case strings.HasPrefix(kind, "true"):
		return nil, errors.New("the source is a shallow clone; run git fetch --unshallow in it first")
	}
	s.defaultBranch, _ = s.output(ctx, nil, "symbolic-ref", "--quiet", "HEAD") // It fails if HEAD is detached.
	if err := s.checkReadable(ctx); err != nil {
		return nil, err
	}
	return s, s.readRefs(ctx)
}

// checkReadable fails for a folder of refs that cannot be read, which Git takes for an empty one.
func (d gitDir) checkReadable(ctx context.Context) error {
	dir, err := d.commonDir(ctx)
	if err != nil {
		return err
	}
	return fs.WalkDir(os.DirFS(dir), "refs", func(_ string, _ fs.DirEntry, err error) error {
		if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EIO) {
			return fmt.Errorf("read the refs of %s: %w", dir, err)
		}
		return nil // A source that is in use makes and removes folders.
	})
}

func (d gitDir) commonDir(ctx context.Context) (string, error) {
	return d.output(ctx, nil, "rev-parse", "--path-format=absolute", "--git-common-dir")
}

// fetchSource mirrors a URL, in a folder where a second attempt will find it.
func fetchSource(ctx context.Context, o ImportOptions) (_ *source, err error) {
	dir := filepath.Join(o.WorkDir, fmt.Sprintf("import-%.12x.git", sha256.Sum256([]byte(string(o.Repo)+" "+o.From))))
	isNew := os.Mkdir(dir, 0o700) == nil
	from := o.From
	if _, err := os.Stat(from); err == nil { // A bundle, which Git will look for from inside dir.
		if from, err = absolute(from); err != nil {
			return nil, err
		}
	}
	s := &source{gitDir: gitDir(dir)}
	if s.locked, err = s.lock(ctx, o.Progress); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			s.locked.Close()
		}
	}()
	if err := s.removeStaleLocks(); err != nil {
		return nil, err
	}
	had := s.ownHash(ctx)
	if err := s.initBare(ctx, had); err != nil {
		return nil, err
	}
	offered, head, err := s.list(ctx, from)
	if err != nil {
		if isNew {
			_ = os.RemoveAll(dir) // It only takes room.
		}
		return nil, fmt.Errorf("the source is neither a folder nor a URL that git can fetch: %w", err)
	}
	if h, told := hashOfRefs(offered); told && h != had {
		if err := cmp.Or(s.empty(), s.initBare(ctx, h)); err != nil {
			return nil, err
		}
	}
	o.Progress("Fetching the source into " + dir)
	// Without --update-shallow, Git skips the refs whose history is cut, and succeeds.
	fetch := s.command(ctx, "fetch", "--prune", "--update-shallow", "--no-auto-gc", "--no-write-fetch-head", "--", from, "+refs/*:refs/*")
	fetch.Stderr = o.GitOutput
	if err := fetch.Run(); err != nil {
		return nil, errors.New("git could not fetch the source; run the same command to try again")
	}
	if _, err := os.Stat(s.path("shallow")); err == nil {
		return nil, errors.Join(errors.New("the source is a shallow clone; import a repository that has all its history"), os.RemoveAll(dir))
	}
	if err := s.readRefs(ctx); err != nil {
		return nil, err
	}
	if err := s.checkFetched(ctx, from, offered); err != nil {
		return nil, err
	}
	s.defaultBranch, err = s.defaultBranchAt(ctx, from, head)
	return s, err
}

// list returns a URL's refs, and its HEAD, which has a name only if the URL says which.
// It uses protocol v0, whose list a Kedge never shortens.
func (d gitDir) list(ctx context.Context, url string) (refs map[string]git.ID, head git.Ref, err error) {
	l := newListing()
	err = d.lines(ctx, nil, l.add, "-c", "protocol.version=0", "ls-remote", "--symref", "--", url)
	return l.refs, l.head, err
}

// A listing is what git ls-remote --symref prints.
type listing struct {
	// refs has a zero value for one that is damaged.
	refs map[string]git.ID
	head git.Ref
	// aliases has the targets of the other symbolic refs.
	aliases map[string]string
	// complaint is what Git said of refs that it left out.
	complaint string
}

func newListing() listing {
	return listing{refs: make(map[string]git.ID), aliases: make(map[string]string)}
}

func (l *listing) add(line string) error {
	value, name, _ := strings.Cut(line, "\t")
	id, err := git.ParseID(value)
	switch target, symbolic := strings.CutPrefix(value, "ref: "); {
	case name == "HEAD" && symbolic:
		l.head.Name = target
	case symbolic:
		l.aliases[name] = target
	case err != nil:
		return fmt.Errorf("git listed a malformed ref: %.120q", line)
	case name == "HEAD":
		l.head.ID = id
	case strings.HasPrefix(name, "refs/") && !strings.HasSuffix(name, "^{}"):
		l.refs[name] = id
	}
	return nil
}

// checkFetched fails if the mirror lacks a ref that the URL offered before the fetch, and still does.
func (s *source) checkFetched(ctx context.Context, url string, offered map[string]git.ID) error {
	for _, ref := range s.refs {
		delete(offered, ref.Name)
	}
	if len(offered) == 0 {
		return nil
	}
	still, _, err := s.list(ctx, url)
	var absent []git.Ref
	for name := range offered {
		if !still[name].IsZero() {
			absent = append(absent, git.Ref{Name: name})
		}
	}
	if err != nil || len(absent) == 0 {
		return err
	}
	return fmt.Errorf("git did not fetch %d refs of the source: %s", len(absent), nameSome(absent))
}

// defaultBranchAt returns the branch that a clone of the URL would be on, if that is known.
func (s *source) defaultBranchAt(ctx context.Context, url string, head git.Ref) (string, error) {
	if head.Name != "" {
		return head.Name, nil
	}
	if !head.ID.IsZero() { // A bundle has no symbolic refs.
		same := slices.DeleteFunc(slices.Clone(s.refs), func(ref git.Ref) bool { return ref.ID != head.ID || !isBranch(ref.Name) })
		if len(same) != 1 {
			return "", nil
		}
		return same[0].Name, nil
	}
	// Only a clone is told of a default branch that has no commit. It fetches nothing.
	const unknown = "kedge-unknown"
	clone := gitDir(s.path("unborn"))
	_ = os.RemoveAll(string(clone)) // If one is left, the next step says so.
	defer os.RemoveAll(string(clone))
	err := s.run(ctx, nil, io.Discard, "-c", "init.defaultBranch="+unknown, "clone", "--bare", "--single-branch", "--no-tags", "--template=", "--", url, "unborn")
	if err != nil {
		return "", err
	}
	name, err := clone.output(ctx, nil, "symbolic-ref", "HEAD")
	if name == "refs/heads/"+unknown {
		name = ""
	}
	return name, err
}

func isBranch(name string) bool { return strings.HasPrefix(name, "refs/heads/") }

// readRefs takes a symbolic ref for an ordinary one, as a clone does. Kedge has none but HEAD.
func (s *source) readRefs(ctx context.Context) error {
	return s.eachRef(ctx, func(r *bufio.Reader) error {
		lines := bufio.NewScanner(r)
		for lines.Scan() {
			ref, err := parseRef(lines.Text())
			if err != nil {
				return err
			}
			s.refs = append(s.refs, ref)
		}
		return lines.Err()
	})
}

// existing returns those of the ids that the source has.
func (s *source) existing(ctx context.Context, ids []git.ID) (map[git.ID]bool, error) {
	found := make(map[git.ID]bool)
	if len(ids) == 0 {
		return found, nil
	}
	err := s.lines(ctx, revisions(ids, nil), func(line string) error {
		if id, err := git.ParseID([]byte(line)); err == nil { // Other lines end in "missing".
			found[id] = true
		}
		return nil
	}, "cat-file", "--buffer", "--batch-check=%(objectname)")
	return found, err
}

// estimatePackSize is zero only if the pack would have no objects.
func (s *source) estimatePackSize(ctx context.Context, c contents) (int64, error) {
	size, err := s.output(ctx, revisions(c.tips, c.known), "rev-list", "--objects", "--disk-usage", "--stdin")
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

func (s *source) writePack(ctx context.Context, w io.Writer, c contents) error {
	args := []string{"pack-objects", "--revs", "--thin", "--delta-base-offset", "--stdout", "--quiet"}
	if c.noDeltas {
		// A sparse walk packs a folder again if it has moved.
		args = append(args, "--depth=0", "--no-use-bitmap-index", "--no-sparse")
	}
	return s.run(ctx, revisions(c.tips, c.known), w, args...)
}
