package auth

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"kedge.dev/kedge/token"
)

// Access is how much a grant allows.
type Access = token.Access

// The levels of access.
const (
	Read  = token.Read
	Write = token.Write
	Admin = token.Admin
)

const (
	// MaxParents bounds how many times a grant can be narrowed in a row.
	MaxParents = 8

	// ActiveView is the view that only shortens lists. The branch or folder of the
	// same name is the view "refs/heads/active".
	ActiveView = "active"

	// LandingPrefix and the short name of a branch make the ref that stands for landing on it.
	LandingPrefix = "refs/for/"

	// maxNameBytes bounds a grant's id, subject and agent.
	maxNameBytes = 256
)

// ErrWider reports an attempt to narrow a grant into one that allows more.
var ErrWider = errors.New("wider than the token it comes from")

// A Grant is what the holder of a token may do. Verified grants are shared
// between requests and must not be changed.
type Grant struct {
	// ID names the token, so that it can be revoked.
	ID string
	// Subject is who holds the token.
	Subject string
	// Agent, unless empty, tells apart those who act as one subject. It has a name
	// for each narrowing that gave one, with slashes between them.
	Agent string
	// Repos lists patterns: a name such as "acme/web", or a prefix of names
	// followed by a star, such as "acme/*" or "*".
	Repos  []string
	Access Access
	// RefPrefixes, unless empty, limits writes to the refs that one of them covers,
	// whatever the access. Each matches whole names, as a view does.
	RefPrefixes []string
	// View, unless empty, trims listings as the URL /only/VIEW does, or is [ActiveView].
	// It hides no objects: a reader may fetch any of them by id.
	View string
	// NoCreate takes away the right to create repositories, whatever the access.
	NoCreate bool
	// Checks lists the checks that it may report, in patterns like those of Repos. See [Grant.MayReport].
	Checks  []string
	Expires time.Time
	// Parents lists the ids of the tokens that this one was narrowed from,
	// oldest first, so that revoking one revokes its descendants.
	Parents []string
	// ChargedTo, unless empty, is the [Grant.Payer] of the token that this one was narrowed from.
	ChargedTo string
	// Issued is the iat of the token, or of the first that it was narrowed from. It is zero if that has none.
	Issued int64
	// Owner and OtherOwners are no part of a token. They tell a server that acts for another's request whose suspension stops it.
	// The first is that of the request's repository, and is empty if no suspension does.
	Owner       string
	OtherOwners []string `cbor:",omitempty"`

	// ancestor, unless empty, is the issuer's token that this is, or was narrowed from.
	ancestor string
	signers  []Signer
}

// Payer returns the owner whose share of a server the token uses: by default, that of its first repository.
func (g *Grant) Payer() string {
	owner, _, _ := strings.Cut(g.Repos[0], "/")
	return cmp.Or(g.ChargedTo, owner)
}

// Lineage returns the ids of the grant's ancestors, oldest first, and then its own.
func (g *Grant) Lineage() []string { return slices.Concat(g.Parents, []string{g.ID}) }

// Holder identifies who uses the token. It is the same for a token that is minted
// again with the same subject, agent and ref prefixes, and differs otherwise.
func (g *Grant) Holder() string {
	return fmt.Sprintf("%q%q%q", g.Subject, g.Agent, slices.Compact(slices.Sorted(slices.Values(g.RefPrefixes))))
}

// Allows reports whether the grant gives that access to the repository.
func (g *Grant) Allows(repo string, access Access) bool {
	return access <= g.Access && g.coversRepo(repo)
}

// Administers reports whether the grant has admin access to every ref of a repository, or of all that match a prefix and a star.
func (g *Grant) Administers(repos string) bool { return g.Allows(repos, Admin) && g.CoversAllRefs() }

// MayWrite reports whether the grant may change the ref, in a repository that
// it allows.
func (g *Grant) MayWrite(ref string) bool {
	return g.Access >= Write && g.coversRef(ref)
}

// MayReport reports whether the grant may report a check, or all those of a pattern, in a repository that it allows.
// Write access gives no such right. An administrator of all refs has it, since it could as well remove the protection.
func (g *Grant) MayReport(check string) bool {
	return covers(g.Checks, check) || (g.Access == Admin && g.CoversAllRefs())
}

func (g *Grant) coversRepo(name string) bool { return covers(g.Repos, name) }

// covers reports whether one of some patterns matches all that the given name
// or pattern does. A star can only come last, so one test serves for both.
func covers(patterns []string, name string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		if prefix, ok := strings.CutSuffix(pattern, "*"); ok {
			return strings.HasPrefix(name, prefix)
		}
		return name == pattern
	})
}

func (g *Grant) coversRef(ref string) bool {
	return len(g.RefPrefixes) == 0 || slices.ContainsFunc(g.RefPrefixes, func(prefix string) bool { return writable(prefix).Has(ref) })
}

// prefixesContain reports whether one of the grant's own prefixes covers all of some refs.
func (g *Grant) prefixesContain(refs View) bool {
	return slices.ContainsFunc(g.RefPrefixes, func(prefix string) bool { return writable(prefix).Contains(refs) })
}

// IsMeantFor reports whether the grant was made for a view: it has that view, or a prefix that covers the view's folder. It may be nil.
func (g *Grant) IsMeantFor(v View) bool {
	return g != nil && (g.Shown().Prefix == v.Prefix || g.prefixesContain(View{Prefix: v.Prefix}))
}

// OwnViews returns the refs that the grant was made for, beside a view that is asked for: each of its prefixes, and its
// own view. That is left out if the two share refs, since it then spans the branches of several writers. The grant may be nil.
func (g *Grant) OwnViews(asked View) (views []View) {
	if g == nil {
		return nil
	}
	for _, prefix := range g.RefPrefixes {
		views = append(views, writable(prefix))
	}
	if shown := g.Shown(); !shown.Contains(asked) && !asked.Contains(shown) {
		views = append(views, shown)
	}
	return views
}

// OnlyWrites is the reason for refusing a ref that the grant's prefixes do not cover.
func (g *Grant) OnlyWrites() string {
	return "the token may only write refs that start with " + strings.Join(g.RefPrefixes, " or ") +
		"; a prefix matches whole names and folders, unless it ends in *"
}

// CoversAllRefs reports whether the grant is limited neither to writing some refs, nor to seeing some.
func (g *Grant) CoversAllRefs() bool { return len(g.RefPrefixes) == 0 && g.Shown().IsZero() }

// Narrow returns a new grant with the limits in want, taking from g those that
// want leaves out. A list that is there but empty is refused. It fails with ErrWider if that would allow anything that g
// does not. The subject stays g's, or a holder could act in another's name.
// For the same reason, an agent's name is added to g's. Checks are never inherited, so that no agent
// gets them by an oversight, and a grant that asks for them has read access unless it asks for more.
func (g *Grant) Narrow(want Grant) (Grant, error) {
	if len(want.Checks) > 0 {
		want.Access = cmp.Or(want.Access, Read)
	}
	child := Grant{
		ID:          newID(g.Lineage()),
		Subject:     cmp.Or(want.Subject, g.Subject),
		Agent:       g.Agent,
		Repos:       orList(want.Repos, g.Repos),
		Access:      cmp.Or(want.Access, g.Access),
		RefPrefixes: orList(want.RefPrefixes, g.RefPrefixes),
		View:        cmp.Or(want.View, g.View),
		NoCreate:    want.NoCreate || g.NoCreate,
		Checks:      slices.Clone(want.Checks),
		Expires:     want.Expires,
		Parents:     append(slices.Clone(g.Parents), g.ID),
		Issued:      g.Issued,
		ancestor:    g.ancestor,
	}
	if want.Agent != "" {
		child.Agent = want.Agent
		if g.Agent != "" {
			child.Agent = g.Agent + "/" + want.Agent
		}
	}
	if child.Expires.IsZero() {
		child.Expires = g.Expires
	}
	if err := child.check(); err != nil {
		return Grant{}, err
	}
	if excess := g.excess(&child); excess != "" {
		return Grant{}, fmt.Errorf("%s: %w", excess, ErrWider)
	}
	// Otherwise a token for several owners could take a share for each name, or use up another's.
	if child.Payer() != g.Payer() && !g.Allows("*", Admin) {
		child.ChargedTo = g.Payer()
	}
	return child, nil
}

// newID returns a random id with a mark of each ancestor. No list of tokens is kept, so
// nothing else could tell whether an id is that of a token's descendant.
func newID(ancestors []string) string {
	random := rand.Text()
	id := random
	for _, ancestor := range ancestors {
		id += "-" + markOf(random, ancestor)
	}
	return withCheck(id)
}

// withCheck ends an id with a mark of itself, so that a garbled one is nobody's descendant.
func withCheck(id string) string { return id + "-" + markOf(id, "") }

func markOf(random, ancestor string) string {
	sum := sha256.Sum256([]byte(random + "-" + ancestor))
	return hex.EncodeToString(sum[:4])
}

// IsAncestorOf reports whether an id says that its token was narrowed from g, or from one of g's
// descendants. Anyone can make up such an id, so it is a guard against mistakes, and gives no right.
func (g *Grant) IsAncestorOf(id string) bool {
	marked := id[:max(0, strings.LastIndexByte(id, '-'))]
	parts := strings.Split(marked, "-")
	return id == withCheck(marked) && slices.Contains(parts[1:], markOf(parts[0], g.ID))
}

func orList(list, fallback []string) []string {
	if list == nil {
		list = fallback
	}
	return slices.Clone(list)
}

// excess names something that child allows and g does not, if anything.
func (g *Grant) excess(child *Grant) string {
	for _, pattern := range child.Repos {
		if !g.coversRepo(pattern) {
			return fmt.Sprintf("repository pattern %q", pattern)
		}
	}
	for _, prefix := range child.RefPrefixes {
		if len(g.RefPrefixes) > 0 && !g.prefixesContain(writable(prefix)) {
			return fmt.Sprintf("ref prefix %q", prefix)
		}
	}
	for _, check := range child.Checks {
		if !g.MayReport(check) {
			return fmt.Sprintf("check %q", check)
		}
	}
	switch {
	case child.Subject != g.Subject:
		return fmt.Sprintf("subject %q", child.Subject)
	case child.Access > g.Access:
		return child.Access.String() + " access"
	case !g.Shown().Contains(child.Shown()):
		return fmt.Sprintf("view %q", child.View)
	case child.Expires.After(g.Expires):
		return "expiry"
	}
	return ""
}

// maxYear is the last that a time in JSON can have. An exp in milliseconds is far beyond it.
const maxYear = 9999

// check refuses a grant that is incomplete or malformed.
func (g *Grant) check() error {
	switch {
	case len(g.Repos) == 0:
		return errors.New("no repository pattern")
	case g.RefPrefixes != nil && len(g.RefPrefixes) == 0:
		return errors.New("the list of ref prefixes is empty: leave it out for no limit, or give read access")
	case g.Checks != nil && len(g.Checks) == 0:
		return errors.New("the list of checks is empty: name some, or leave it out")
	case !g.Access.Valid():
		return errors.New("no access level")
	case g.Expires.IsZero():
		return errors.New("no expiry")
	case g.Expires.UTC().Year() > maxYear:
		return fmt.Errorf("it expires after the year %d: give exp in Unix seconds", maxYear)
	case max(len(g.ID), len(g.Subject), len(g.Agent)) > maxNameBytes:
		return fmt.Errorf("id, subject or agent longer than %d bytes", maxNameBytes)
	case len(g.Parents) > MaxParents:
		return fmt.Errorf("narrowed more than %d times", MaxParents)
	}
	for _, pattern := range g.Repos {
		if pattern == "" || strings.Contains(strings.TrimSuffix(pattern, "*"), "*") {
			return fmt.Errorf("repository pattern %q is not a name, or a prefix and a final *", pattern)
		}
	}
	for _, pattern := range g.Checks {
		if pattern == "" || strings.Contains(strings.TrimSuffix(pattern, "*"), "*") {
			return fmt.Errorf("check %q is not a name, or a prefix and a final *", pattern)
		}
	}
	for _, prefix := range g.RefPrefixes {
		if !strings.HasPrefix(prefix, "refs/") || strings.Contains(strings.TrimSuffix(prefix, "*"), "*") {
			return fmt.Errorf("ref prefix %q must start with refs/, and can have a * only at its end", prefix)
		}
	}
	return nil
}
