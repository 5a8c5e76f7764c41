package api

import (
	"bytes"
	"cmp"
	"errors"
	"net/http"
	"strings"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/attributes"
	"kedge.dev/kedge/internal/git/compose"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/browse"
	"kedge.dev/kedge/internal/repo/land"
	"kedge.dev/kedge/internal/repo/push"
)

const (
	// maxFileEdits bounds the files of one commit.
	maxFileEdits = 10_000
	// maxConflictBytes bounds the paths that a refusal lists, since it may be logged.
	maxConflictBytes = 8 << 10
)

// A NewCommit asks for a commit on a branch.
type NewCommit struct {
	Branch string `json:"branch"`
	// Old is the value that the branch must have, and so the commit's parent. The
	// zero ID means that it must not exist, and nil that any value will do.
	Old *git.ID `json:"old,omitempty"`
	// Base is the commit that the edits were made against. It is the parent if the
	// branch is new, and then defaults to the default branch. Otherwise the edits
	// may touch nothing that differs between it and the branch.
	Base    string `json:"base,omitempty"`
	Message string `json:"message"`
	// Author defaults to the token's subject, and Committer to the author.
	Author    *browse.Person `json:"author,omitempty"`
	Committer *browse.Person `json:"committer,omitempty"`
	Files     []FileEdit     `json:"files,omitempty"`
	// Patch is the output of git diff, against Base if there is one, and otherwise against the parent.
	Patch          string   `json:"patch,omitempty"`
	Options        []string `json:"options,omitempty"`
	IdempotencyKey string   `json:"idempotency_key,omitempty"`

	ExactBranch []byte `json:"branch_base64,omitzero"`
	ExactPatch  []byte `json:"patch_base64,omitzero"`
}

// A FileEdit has one of Content, Base64 and Delete.
type FileEdit struct {
	Path    string  `json:"path"`
	Content *string `json:"content,omitempty"`
	Base64  []byte  `json:"content_base64,omitzero"`
	Delete  bool    `json:"delete,omitempty"`
	Mode    string  `json:"mode,omitempty"`

	ExactPath []byte `json:"path_base64,omitzero"`
}

// Committed is the commit that a branch was given.
type Committed struct {
	Position wal.Position `json:"position"`
	Ref      string       `json:"ref"`
	ID       git.ID       `json:"id"`
	NoChange
}

var fileModes = map[string]git.Mode{"": 0, "100644": git.ModeFile, "100755": git.ModeExecutable, "120000": git.ModeSymlink}

func (f FileEdit) check() (compose.Edit, error) {
	if err := takeExact("path", &f.Path, f.ExactPath); err != nil {
		return compose.Edit{}, err
	}
	mode, known := fileModes[f.Mode]
	edit := compose.Edit{Path: f.Path, Delete: f.Delete, Content: f.Base64, Mode: mode}
	switch {
	case strings.Contains(f.Path, `\`) && f.ExactPath == nil && !f.Delete:
		return edit, invalid("%.200q has a backslash: put / between the names of a path, or give it as path_base64 if that is one name", f.Path)
	case !known:
		return edit, invalid("the mode of %.200q must be 100644, 100755 or 120000", f.Path)
	case f.Content != nil && f.Base64 != nil, f.Delete != (f.Content == nil && f.Base64 == nil):
		return edit, invalid("%.200q needs one of content, content_base64 and delete", f.Path)
	case f.Content != nil:
		edit.Content = []byte(*f.Content)
	}
	return edit, nil
}

func createCommit(x *exchange) (err error) {
	var request NewCommit
	if err := x.decodeChange(&request); err != nil {
		return err
	}
	err = cmp.Or(takeExact("branch", &request.Branch, request.ExactBranch), takeExact("patch", &request.Patch, request.ExactPatch))
	switch {
	case err != nil:
		return err
	case request.Branch == "" || request.Message == "":
		return invalid("a commit needs a branch and a message")
	case len(request.Files) > maxFileEdits:
		return invalid("a commit may change up to %d files", maxFileEdits)
	}
	edits := make([]compose.Edit, len(request.Files))
	for i, f := range request.Files {
		if edits[i], err = f.check(); err != nil {
			return err
		}
	}
	key := request.IdempotencyKey
	request.Branch, request.IdempotencyKey = git.FullRefName(request.Branch), ""
	c := change{isCommit: true, refs: []string{request.Branch}, key: key, request: request, anyOld: request.Old == nil}
	lostRace := false
	c.apply = func(r *browse.Repository, identity wal.Request) (*wal.Receipt, error) {
		landing, parent, err := draftCommit(x, r, request, edits)
		switch {
		case errors.Is(err, errOldIsGone):
			return nil, c.refusal(wal.Verdict{Code: wal.Moved, Position: r.Now.Position})
		case err != nil:
			return nil, err
		}
		landing.Identity = identity
		old := *landing.Old
		contended := c.anyOld && (lostRace || x.Gate.Lander.Contended(r.Now.State, request.Branch))
		landingsOnly := r.Now.Settings.Permit(wal.Update{Name: request.Branch, Old: old, New: old}, x.caller.Actor()) == wal.ProtectedFromPush
		if !old.IsZero() && land.IsBranch(request.Branch) && (contended || landingsOnly) {
			landing.Old = request.Old
			result, err := x.caller.Land(x.ctx, landing)
			return accepted(result.Position, result.ID), c.explain(err)
		}
		if c.anyOld {
			if err := x.caller.CheckLate(x.ctx, r.Now, landing); err != nil {
				return nil, c.explain(err)
			}
		}
		receipt, err := pushCommit(x, c, r, landing, parent)
		lostRace = errors.Is(err, replica.ErrOvertaken)
		return receipt, err
	}
	receipt, err := makeChange(x, c)
	if err != nil {
		return err
	}
	return x.reply(http.StatusCreated, Committed{Position: receipt.Verdict.Position, Ref: request.Branch, ID: receipt.New})
}

// draftCommit describes a commit as a landing on the branch's expected value, and returns its parent.
func draftCommit(x *exchange, r *browse.Repository, request NewCommit, edits []compose.Edit) (l land.Request, parent browse.Commit, err error) {
	old, parent, err := request.start(r)
	if err != nil {
		return l, parent, err
	}
	l.Change = land.Change{Branch: request.Branch, Strategy: land.Edit, Old: &old, Message: request.Message}
	l.Options = request.Options
	if l.Edits, err = withPatch(x, r, request, parent, edits); err != nil {
		return l, parent, err
	}
	if request.Base != "" && !old.IsZero() {
		l.Base, err = request.checkBase(r, parent, l.Edits)
	} else if request.Patch != "" {
		l.Base = parent.Tree
		l.Patch, l.Patched = request.Patch, len(l.Edits)-len(edits)
	}
	if err == nil {
		l.Author, err = identOf(x, request.Author)
	}
	if err == nil {
		l.Committer, err = identOf(x, cmp.Or(request.Committer, request.Author))
	}
	return l, parent, err
}

// pushCommit makes the commit here, which is quicker than landing it unless others are changing the branch.
func pushCommit(x *exchange, c change, r *browse.Repository, l land.Request, parent browse.Commit) (_ *wal.Receipt, err error) {
	commit := git.Commit{Author: l.Author, Committer: l.Committer, Message: []byte(l.Message)}
	if !parent.ID.IsZero() {
		commit.Parents = []git.ID{parent.ID}
	}
	objects := compose.Pack{Hash: r.Hash()}
	if commit.Tree, err = objects.Tree(r.Objects(), parent.Tree, l.Edits); err != nil {
		return nil, err
	}
	id, err := objects.Add(git.TypeCommit, land.CommitBody(commit))
	if err != nil {
		return nil, err
	}
	return pushChange(x, c, r, push.Request{
		Updates: []wal.Update{{Name: l.Branch, Old: *l.Old, New: id, ForwardOnly: true}},
		Options: l.Options, Identity: l.Identity, Pack: bytes.NewReader(objects.Bytes()),
	})
}

// withPatch adds the edits that a request's patch makes.
func withPatch(x *exchange, r *browse.Repository, request NewCommit, against browse.Commit, edits []compose.Edit) ([]compose.Edit, error) {
	if request.Patch == "" {
		return edits, nil
	}
	patch, err := compose.ParsePatch(x.ctx, request.Patch)
	if err == nil && len(patch) > maxFileEdits {
		err = invalid("a commit may change up to %d files", maxFileEdits)
	}
	if err == nil && request.Base != "" {
		against, err = r.Resolve(request.Base)
	}
	if err != nil {
		return nil, err
	}
	patched, err := patch.Edits(x.ctx, attributes.Packs{Set: r.Objects()}, against.Tree)
	return append(patched, edits...), err
}

// checkBase refuses edits that would overwrite what their author has not seen. It returns the base's tree.
func (n NewCommit) checkBase(r *browse.Repository, parent browse.Commit, edits []compose.Edit) (git.ID, error) {
	base, err := r.Resolve(n.Base)
	if err != nil {
		return git.ID{}, err
	}
	isWithheld, err := r.IsWithheld(base.ID)
	if err != nil {
		return git.ID{}, err
	}
	paths, err := compose.Conflicts(r.Objects(), base.Tree, parent.Tree, edits)
	if isWithheld && len(paths) == 0 {
		return parent.Tree, err // The edited paths are the same there.
	} else if err != nil || len(paths) == 0 {
		return base.Tree, err
	}
	e := problem(http.StatusConflict, "%d of the edited paths changed between the base %s and the branch's %s, first %.200q",
		len(paths), base.ID, parent.ID, paths[0])
	e.Ref = n.Branch
	room := maxConflictBytes
	for _, path := range paths {
		room -= len(path)
		if room < 0 {
			break
		}
		e.Paths = append(e.Paths, path)
	}
	e.ExactPaths = exactList(e.Paths)
	return git.ID{}, e
}

var errOldIsGone = errors.New("the expected value is not stored")

// start returns the branch's expected value, and the parent, which may be zero.
// An expected value that is not the current one is left for the log to refuse.
func (n NewCommit) start(r *browse.Repository) (old git.ID, parent browse.Commit, err error) {
	current, _, err := r.Now.Refs.Get(n.Branch)
	if err != nil {
		return old, parent, err
	}
	old = *cmp.Or(n.Old, &current.ID)
	if old.IsZero() {
		if parent, err = r.Resolve(n.Base); n.Base == "" && errors.Is(err, browse.ErrNotFound) {
			err = nil
		}
		return old, parent, err
	}
	if parent, err = r.Resolve(old.String()); errors.Is(err, browse.ErrNotFound) && old != current.ID {
		return old, parent, errOldIsGone
	}
	return old, parent, err
}

func identOf(x *exchange, given *browse.Person) (git.Ident, error) {
	p := *cmp.Or(given, new(browse.Person))
	if err := cmp.Or(takeExact("name", &p.Name, p.ExactName), takeExact("email", &p.Email, p.ExactEmail)); err != nil {
		return nil, err
	}
	when := p.Time
	if when.IsZero() {
		when = x.Now().UTC()
	}
	return compose.Ident(cmp.Or(p.Name, compose.DefaultName(x.caller.Actor())), p.Email, when)
}
