package browse

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"kedge.dev/kedge/internal/git"
)

const (
	// A page of a log ends once it has gone through maxLogBytes of commits and trees.
	maxLogBytes = maxParsedBytes / 4
	// maxLogTips bounds the lines of history that a log follows at once.
	maxLogTips = 512
	// A commit is returned with no more than this of its message, of each name
	// and address, and of its parents.
	maxMessageBytes = 64 << 10
	maxPersonBytes  = 1 << 10
	maxParents      = maxLogTips + 1
)

// A Commit is a commit, with its parts read.
type Commit struct {
	ID        git.ID   `json:"id"`
	Tree      git.ID   `json:"tree"`
	Parents   []git.ID `json:"parents"`
	Author    Person   `json:"author"`
	Committer Person   `json:"committer"`
	Message   string   `json:"message"`
}

// A Person is who wrote or committed a change, and when.
type Person struct {
	Name  string    `json:"name"`
	Email string    `json:"email"`
	Time  time.Time `json:"time,omitzero"`
}

// Subject returns the first line of the message.
func (c Commit) Subject() string {
	line, _, _ := strings.Cut(c.Message, "\n")
	return line
}

func (r *Repository) commit(id git.ID) (Commit, error) {
	body, err := r.metadata(id)
	if err != nil {
		return Commit{}, err
	}
	c, err := git.ParseCommit(body)
	return Commit{
		ID: id, Tree: c.Tree, Parents: append([]git.ID{}, c.Parents[:min(len(c.Parents), maxParents)]...),
		Author: personOf(c.Author), Committer: personOf(c.Committer), Message: clip(c.Message, maxMessageBytes),
	}, err
}

func clip(text []byte, limit int) string { return string(text[:min(len(text), limit)]) }

// personOf leaves out a date that cannot be written in RFC 3339.
func personOf(ident git.Ident) Person {
	const lastUnix = 253402000000
	name, email, date := ident.Split()
	p := Person{Name: clip(name, maxPersonBytes), Email: clip(email, maxPersonBytes)}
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

// A tip is a commit that a log has yet to look at.
type tip struct {
	id    git.ID
	level uint32
}

// A LogCursor is the commits from which a page of a log starts.
type LogCursor []git.ID

// String returns the cursor as it travels in a URL, which is empty at the end.
func (c LogCursor) String() string {
	ids := make([]string, len(c))
	for i, id := range c {
		ids[i] = id.String()
	}
	return strings.Join(ids, ".")
}

// ParseLogCursor is the inverse of [LogCursor.String].
func ParseLogCursor(text string) (c LogCursor, ok bool) {
	for part := range strings.SplitSeq(text, ".") {
		id, err := git.ParseID(part)
		if err != nil {
			return nil, false
		}
		c = append(c, id)
	}
	return c, true
}

// Log returns up to limit commits from the history of the given ones, each before
// its parents, and the commits from which the next page starts. With a path, it
// returns those that differ there from all their parents, and a page may be short.
func (r *Repository) Log(from LogCursor, path string, limit int) (page []Commit, next LogCursor, err error) {
	tips, err := r.addTips(nil, from)
	for end := r.parsedBytes + maxLogBytes; err == nil && len(tips) > 0 && len(page) < limit && r.parsedBytes < end; {
		c, err := r.commit(tips[len(tips)-1].id)
		if err != nil {
			return nil, nil, err
		}
		follow, changed, err := r.simplify(c, path)
		if err == nil {
			tips, err = r.addTips(tips[:len(tips)-1], follow)
		}
		if err := cmp.Or(err, r.ctx.Err()); err != nil {
			return nil, nil, err
		}
		if changed {
			page = append(page, c)
		}
	}
	for _, t := range tips {
		next = append(next, t.id)
	}
	return page, next, err
}

// addTips keeps tips sorted by level. Since the highest is always taken first, a
// commit cannot be reached again once it has been, and no visited set is needed.
func (r *Repository) addTips(tips []tip, ids []git.ID) ([]tip, error) {
	for _, id := range ids {
		o, err := r.object(id, git.TypeCommit)
		if err != nil {
			return nil, err
		}
		t := tip{id, o.Level}
		i, found := slices.BinarySearchFunc(tips, t, func(a, b tip) int {
			return cmp.Or(cmp.Compare(a.level, b.level), a.id.Compare(b.id))
		})
		if !found {
			tips = slices.Insert(tips, i, t)
		}
		if len(tips) > maxLogTips {
			return nil, fmt.Errorf("a history of over %d parallel lines is %w", maxLogTips, ErrTooLarge)
		}
	}
	return tips, nil
}

// simplify says whether a commit changed a path and, as Git does, follows only
// the first parent that has the same there, if one has.
func (r *Repository) simplify(c Commit, path string) (follow []git.ID, changed bool, err error) {
	if path == "" {
		return c.Parents, true, nil
	}
	own, err := r.Entry(c.Tree, path)
	if err != nil && !errors.Is(err, ErrNotFound) {
		return nil, false, err
	}
	for _, id := range c.Parents {
		parent, err := r.commit(id)
		if err != nil {
			return nil, false, err
		}
		theirs, err := r.Entry(parent.Tree, path)
		if err != nil && !errors.Is(err, ErrNotFound) {
			return nil, false, err
		}
		if theirs == own {
			return []git.ID{id}, false, nil
		}
	}
	return c.Parents, len(c.Parents) > 0 || !own.ID.IsZero(), nil
}
