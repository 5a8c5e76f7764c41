package browse

import (
	"errors"
	"fmt"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/attributes"
	"kedge.dev/kedge/internal/log/history"
)

// rules is the .gitattributes of one tree.
type rules struct{ tree *attributes.Tree }

func rulesOf(r *Repository, tree git.ID, names ...string) rules {
	return rules{attributes.New(r.ctx, stored{r}, tree, names...)}
}

func (r rules) of(path string) ([]attributes.Value, error) {
	values, err := r.tree.Of(path)
	if errors.Is(err, attributes.ErrTooLarge) {
		err = fmt.Errorf("the rules of .gitattributes are %w", ErrTooLarge)
	}
	return values, err
}

// textRules say which files diffs and searches take for text.
type textRules struct{ rules }

func textRulesOf(r *Repository, tree git.ID) textRules { return textRules{rulesOf(r, tree, "diff")} }

// diffRules say which files a diff or a search takes for text. Whoever made the changes must not choose that, so they are the
// default branch's, and hide a file only if the rules from before the changes did too.
type diffRules struct{ trusted, before textRules }

func diffRulesOf(r *Repository, from git.ID) (diffRules, error) {
	trusted, err := trustedTree(r)
	return diffRules{textRulesOf(r, trusted), textRulesOf(r, from)}, err
}

// trustedTree returns that of the default branch. It is zero in a fork, whose default branch may itself be under review.
func trustedTree(r *Repository) (git.ID, error) {
	if _, isFork := r.Now.Parent(); isFork {
		return git.ID{}, nil
	}
	trusted, err := r.Resolve("")
	if errors.Is(err, ErrNotFound) || errors.Is(err, history.ErrPurged) {
		return git.ID{}, nil
	}
	return trusted.Tree, err
}

func (r diffRules) natureOf(path string, mode git.Mode) (nature, error) {
	n, err := r.trusted.natureOf(path, mode)
	if err != nil || !n.binary {
		return n, err
	}
	n, err = r.before.natureOf(path, mode)
	if errors.Is(err, ErrTooLarge) {
		return nature{}, nil
	}
	return n, err
}

// A nature says that a file is text or binary whatever is in it. If it is zero, the content decides.
type nature struct{ text, binary bool }

func (r textRules) natureOf(path string, mode git.Mode) (nature, error) {
	if !isRegular(mode) {
		return nature{}, nil
	}
	values, err := r.of(path)
	if err != nil {
		return nature{}, err
	}
	return nature{text: values[0] == attributes.Set, binary: values[0] == attributes.Unset}, nil
}

func (n nature) isBinary(content []byte) bool { return n.binary || (!n.text && git.IsBinary(content)) }

func isRegular(mode git.Mode) bool {
	return mode.Canonical() == git.ModeFile || mode.Canonical() == git.ModeExecutable
}
