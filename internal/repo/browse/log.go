package browse

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/charset"
	"kedge.dev/kedge/internal/git/paths"
	"kedge.dev/kedge/internal/git/walk"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// A page of a log ends once it has gone through maxLogBytes of commits and trees. Even
	// with no filters, that is enough for 50,000 commits of a large project.
	maxLogBytes = 8 * maxParsedBytes
	// maxLogTips bounds the lines of history that a log follows at once, and maxCursorTips those of SHA-1 that fit in a URL.
	maxLogTips    = 1 << 21
	maxCursorTips = 512
	// tipBytes is the memory of one, in a slice that grows.
	tipBytes = 48
	// A commit is returned with no more than this of its message, of each name
	// and address.
	maxMessageBytes = 64 << 10
	maxPersonBytes  = 1 << 10
)

// A Commit is a commit, with its parts read.
type Commit struct {
	ID        git.ID   `json:"id"`
	Tree      git.ID   `json:"tree"`
	Parents   []git.ID `json:"parents"`
	Author    Person   `json:"author"`
	Committer Person   `json:"committer"`
	Message   string   `json:"message"`
	// ExactMessage, like each field so named, is nil unless the text is not UTF-8.
	ExactMessage []byte `json:"message_base64,omitzero"`
}

// A Person is who wrote or committed a change, and when.
type Person struct {
	Name  string    `json:"name"`
	Email string    `json:"email"`
	Time  time.Time `json:"time,omitzero"`

	ExactName  []byte `json:"name_base64,omitzero"`
	ExactEmail []byte `json:"email_base64,omitzero"`
}

// Subject returns the first line of the message.
func (c Commit) Subject() string {
	line, _, _ := strings.Cut(c.Message, "\n")
	return line
}

// Cut reports whether the message may go on beyond what was read.
func (c Commit) Cut() bool { return len(c.Message) >= maxMessageBytes }

func (c Commit) textBytes() int {
	people := len(c.Author.Name) + len(c.Author.Email) + len(c.Committer.Name) + len(c.Committer.Email)
	return len(c.Message) + len(c.ExactMessage) + people + len(c.Parents)*git.MaxIDBytes
}

func (r *Repository) commit(id git.ID) (Commit, error) {
	body, err := r.metadata(id)
	if err != nil {
		return Commit{}, err
	}
	c, _, err := charset.ParseCommit(body)
	message := clip(c.Message, maxMessageBytes)
	return Commit{
		ID: id, Tree: c.Tree, Parents: append([]git.ID{}, c.Parents...),
		Author: personOf(c.Author), Committer: personOf(c.Committer), Message: message, ExactMessage: charset.Exact(message),
	}, err
}

// clip cuts no character of UTF-8 in two.
func clip(text []byte, limit int) string {
	end := min(len(text), limit)
	for end < len(text) && end > max(0, limit-utf8.UTFMax+1) && !utf8.RuneStart(text[end]) {
		end--
	}
	return string(text[:end])
}

// personOf leaves out a date that cannot be written in RFC 3339.
func personOf(ident git.Ident) Person {
	const lastUnix = 253402000000
	name, email, date := ident.Split()
	p := Person{Name: clip(name, maxPersonBytes), Email: clip(email, maxPersonBytes)}
	p.ExactName = charset.Exact(p.Name)
	p.ExactEmail = charset.Exact(p.Email)
	_, zone, _ := strings.Cut(string(date), " ")
	offset, _ := strconv.Atoi(zone)
	if offset <= -2300 || offset >= 2300 {
		offset = 0
	}
	if ident.Time() < lastUnix {
		p.Time = time.Unix(ident.Time(), 0).In(time.FixedZone("", offset/100*3600+offset%100*60))
	}
	return p
}

// A LogCursor is where a page of a log starts. It has no tips at the end.
type LogCursor struct {
	Tips []git.ID
	// Resume, unless zero, is the highest commit that earlier pages have not passed. A branch that takes
	// many landings has more lines than a URL can name, so they are found again from earlier tips.
	Resume git.ID
	// Continues says that the page is not the first.
	Continues bool
}

// String returns the cursor as it travels in a URL, which is empty at the end.
func (c LogCursor) String() string {
	ids := make([]string, len(c.Tips))
	for i, id := range c.Tips {
		ids[i] = id.String()
	}
	if c.Resume.IsZero() {
		return strings.Join(ids, ".")
	}
	return strings.Join(ids, ".") + "-" + c.Resume.String()
}

// ParseLogCursor is the inverse of [LogCursor.String].
func ParseLogCursor(text string) (c LogCursor, ok bool) {
	text, resume, resumes := strings.Cut(text, "-")
	if resumes && c.Resume.UnmarshalText([]byte(resume)) != nil {
		return LogCursor{}, false
	}
	for part := range strings.SplitSeq(text, ".") {
		id, err := git.ParseID(part)
		if err != nil {
			return LogCursor{}, false
		}
		c.Tips = append(c.Tips, id)
	}
	c.Continues = true
	return c, true
}

var notLiteral = regexp.MustCompile(`[*?\\]|^:|^\.\.(/|$)`)

// Log returns up to limit commits from the history of the given ones, each before
// its parents, and where the next page starts. With a path, it
// returns those that differ there from all their parents.
func (r *Repository) Log(from LogCursor, path string, limit int) (page []Commit, next LogCursor, err error) {
	names, filters := splitPath(path), paths.Filters(nil)
	var used func()
	if len(names) > 0 {
		filters, used = pathFilters(r)
	}
	hash, before := paths.HashOf(names), r.parsedBytes
	var open walk.Queue
	resume := walk.Ranked{Level: math.MaxUint32}
	if !from.Resume.IsZero() {
		resume, err = tipOf(r, from.Resume)
	}
	if err == nil {
		err = addTips(r, &open, from.Tips)
	}
	for parsed := 0; err == nil && len(open) > 0; {
		top := open[0]
		if parsed >= maxLogBytes && top.Compare(resume) >= 0 {
			return nil, next, fmt.Errorf("a history that has had so many parallel lines for so long is %w", ErrTooLarge)
		} else if parsed >= maxLogBytes {
			break
		}
		var c Commit
		var follow []git.ID
		changed := false
		var verdict paths.Verdict
		if c.ID, verdict, err = filters.Skip(r.ctx, top.ID, hash); c.ID != top.ID {
			follow = []git.ID{c.ID}
			used()
		} else if err == nil {
			c, follow, changed, err = simplify(r, c.ID, pathspec{names, strings.HasSuffix(path, "/")}, verdict)
		}
		changed = changed && top.Compare(resume) <= 0
		// The page ends before a commit that it has no room for, so the next is not empty.
		if changed && r.pageIsFull(len(page), limit) {
			break
		}
		if changed {
			page, err = append(page, c), r.keep(c.textBytes())
		}
		for len(open) > 0 && open[0] == top {
			open.Pop()
		}
		if err = cmp.Or(err, cost.Check(r.ctx)); err == nil {
			err = addTips(r, &open, follow)
		}
		parsed += r.parsedBytes - before
		r.parsedBytes = before // No tree is kept.
	}
	if err != nil {
		return nil, next, err
	}
	// Git would take such a path for a pattern, or refuse it, so an empty history would mislead.
	if len(page)+len(open) == 0 && !from.Continues && notLiteral.MatchString(strings.Join(names, "/")) {
		return nil, next, fmt.Errorf("path %.200q %w: give it from the repository's root, with / between its names, and no pattern", path, ErrNotFound)
	}
	return page, cursorAfter(from, open), nil
}

// cursorAfter returns where the page starts that follows the one from a cursor.
func cursorAfter(from LogCursor, open walk.Queue) LogCursor {
	named := make(map[git.ID]bool)
	for _, t := range open {
		named[t.ID] = true
		if len(named)*t.ID.Hash().Size() > maxCursorTips*git.SHA1.Size() {
			return LogCursor{Tips: from.Tips, Resume: open[0].ID}
		}
	}
	return LogCursor{Tips: slices.SortedFunc(maps.Keys(named), git.ID.Compare)}
}

// pathFilters returns those of the changed-path filters that can be read, and a function that counts their use.
func pathFilters(r *Repository) (filters paths.Filters, used func()) {
	for _, d := range r.Now.DerivedOf(wal.KindPaths) {
		if file, err := r.Now.ReadDerived(r.ctx, d); err == nil {
			filters = append(filters, paths.Open(file.Bytes, file.Repair, file.IsAsPut))
			used = sync.OnceFunc(file.Used)
		}
	}
	return filters, used
}

func tipOf(r *Repository, id git.ID) (walk.Ranked, error) {
	o, err := r.object(id, git.TypeCommit)
	return walk.Ranked{ID: id, Level: o.Level}, err
}

func addTips(r *Repository, open *walk.Queue, ids []git.ID) error {
	room := cap(*open)
	for _, id := range ids {
		t, err := tipOf(r, id)
		if err != nil {
			return err
		}
		open.Push(t)
	}
	switch {
	case len(*open) > maxLogTips:
		return fmt.Errorf("a history of over %d parallel lines is %w", maxLogTips, ErrTooLarge)
	case cap(*open) > max(room, maxCursorTips):
		return cost.Of(r.ctx).Reserve("lines", int64(cap(*open)*tipBytes))
	}
	return nil
}

// A pathspec is the path of a log. As in Git, one that ends in a slash matches no file of that name.
type pathspec struct {
	names      []string
	onlyFolder bool
}

// simplify says whether a commit changed a path and, as Git does, follows only
// the first parent that has the same there, if one has.
func simplify(r *Repository, id git.ID, path pathspec, known paths.Verdict) (c Commit, follow []git.ID, changed bool, err error) {
	if c, err = r.commit(id); err != nil || path.names == nil {
		return c, c.Parents, err == nil, err
	}
	if path.onlyFolder {
		known = paths.Unknown
	}
	switch {
	case known == paths.Differs && len(c.Parents) <= 2:
		return c, c.Parents, true, nil
	case known == paths.SameAsSecond && len(c.Parents) >= 2:
		return c, c.Parents[1:2], false, nil
	case len(c.Parents) == 0:
		same, err := sameAt(r, c.Tree, git.ID{}, path)
		return c, nil, err == nil && !same && c.Tree != r.Hash().Sum(git.TypeTree, nil), err
	}
	for _, id := range c.Parents {
		parent, err := r.commit(id)
		if err != nil {
			return c, nil, false, err
		}
		if same, err := sameAt(r, c.Tree, parent.Tree, path); same || err != nil {
			return c, []git.ID{id}, false, err
		}
	}
	return c, c.Parents, true, nil
}

// sameAt reports whether two trees have the same at a path. It stops at the first folder that they share.
func sameAt(r *Repository, tree, other git.ID, path pathspec) (bool, error) {
	a, b := git.TreeEntry{Mode: git.ModeTree, ID: tree}, git.TreeEntry{Mode: git.ModeTree, ID: other}
	for names := path.names; len(names) > 0 && !paths.Same(a, b); names = names[1:] {
		var errA, errB error
		a, errA = r.child(a, names[0])
		b, errB = r.child(b, names[0])
		if err := cmp.Or(errA, errB); err != nil {
			return false, err
		}
	}
	isFolder := a.Mode.Type() == git.TypeTree || b.Mode.Type() == git.TypeTree
	return paths.Same(a, b) || (path.onlyFolder && !isFolder), nil
}
