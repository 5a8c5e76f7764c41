package console

import (
	"cmp"
	"net/url"
	"regexp"
	"strings"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/browse"
)

// A location is where in a repository a visitor is. It makes the links from there.
type location struct {
	Repo wal.Repo
	// Ref is the revision that was asked for, or empty for the default branch.
	Ref string

	// The rest is known once the repository has been read.
	DefaultBranch string
	Position      wal.Position
	Public        bool
}

func (p *location) describe(r *browse.Repository) {
	p.DefaultBranch, p.Position, p.Public = r.DefaultBranch(), r.Position, r.Now.Settings.PublicRead
}

// URL returns a page of the repository. Its parameters are names and values in
// turn, of which the empty ones are left out.
func (p location) URL(page string, parameters ...string) string {
	return link(strings.TrimSuffix("repos/"+string(p.Repo)+"/"+page, "/"), parameters...)
}

// File returns the page of a file or folder at this revision.
func (p location) File(path string) string { return p.URL("", "ref", p.Ref, "path", path) }

// Raw returns the download of a file at this revision.
func (p location) Raw(path string) string { return p.URL("raw", "ref", p.Ref, "path", path) }

// Commit returns the page of a commit.
func (p location) Commit(id git.ID) string { return p.URL("commits/" + id.String()) }

// CommitFor returns the page of a commit, with the checks that count for a branch.
func (p location) CommitFor(branch string, id git.ID) string {
	return p.URL("commits/"+id.String(), "target", branch)
}

// Source returns the comparison of a landing's source with its target. A view may hide the ref that the servers keep for one.
func (p location) Source(w browse.Wait) string {
	if strings.HasPrefix(w.Source, wal.KeptPrefix) {
		w.Source = w.Commit.String()
	}
	return p.URL("compare", "source", w.Source, "target", w.Target)
}

// A waiting is a landing that waits, and the page of its candidate, if it is in one.
type waiting struct {
	browse.Wait
	CandidateURL string
}

// Waiting is for the template "waits".
func (p location) Waiting(w browse.Wait) waiting {
	if w.Candidate.IsZero() {
		return waiting{Wait: w}
	}
	return waiting{w, p.CommitFor(w.Target, w.Candidate)}
}

// Revision returns the short name of what is being shown.
func (p location) Revision() string {
	if id, err := git.ParseID(p.Ref); err == nil {
		return shortID(id)
	}
	return shortRef(cmp.Or(p.Ref, p.DefaultBranch))
}

var plainWord = regexp.MustCompile(`^[\w./:-]+$`)

// Refspec is for a shell, and pushes even a detached HEAD to the default branch. Whoever named that may be hostile.
func (p location) Refspec() string {
	refspec := "HEAD:" + p.DefaultBranch
	if plainWord.MatchString(refspec) {
		return refspec
	}
	return "'" + strings.ReplaceAll(refspec, "'", `'\''`) + "'"
}

// A crumb is one step of a path.
type crumb struct{ Name, URL string }

// Crumbs returns the steps to a path, the repository's root first.
func (p location) Crumbs(path string) []crumb {
	// maxCrumbs keeps the links of a deep path from growing as its square.
	const maxCrumbs = 24
	_, name, _ := strings.Cut(string(p.Repo), "/")
	crumbs := []crumb{{name, p.File("")}}
	if path == "" {
		return crumbs
	}
	names := strings.SplitN(path, "/", maxCrumbs)
	for i, name := range names {
		crumbs = append(crumbs, crumb{name, p.File(strings.Join(names[:i+1], "/"))})
	}
	return crumbs
}

func link(page string, parameters ...string) string {
	query := url.Values{}
	for i := 0; i+1 < len(parameters); i += 2 {
		if parameters[i+1] != "" {
			query.Set(parameters[i], parameters[i+1])
		}
	}
	// A slash needs no escape in a query, and is easier to read without.
	return (&url.URL{Path: Prefix + page, RawQuery: strings.ReplaceAll(query.Encode(), "%2F", "/")}).String()
}
