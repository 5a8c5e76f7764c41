package wal

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/log/refs"
)

// People and scripts ask for refs by short names. For "main" Git takes refs/main, then refs/tags/main, and only
// then the branch; for "origin/main" it takes a tag of that name before the remote's branch. But git clone --branch
// and the API take a branch before a tag. So whoever may write such a name decides what others get for a protected one.

const (
	branchPrefix = "refs/heads/"
	tagPrefix    = "refs/tags/"
)

// Namesakes keeps one actor from giving a protected ref's short name to another ref.
type Namesakes struct {
	// all are the protections as they are set, and binding as they bind the actor.
	all, binding []Protection
	// named is the patterns that have the actor among their writers.
	named []string
	admin bool
	// intended lets a protected ref be made beside a namesake or an alias.
	intended bool
}

// NamesakesOfPush returns the rule for a push.
func (s Settings) NamesakesOfPush(actor string, rights DefaultBranchRights) Namesakes {
	n := Namesakes{all: s.Protections, binding: s.For(actor).Protections, admin: rights == MayChangeDefault}
	for _, p := range s.Protections {
		if slices.Contains(p.Writers, actor) {
			n.named = append(n.named, p.Pattern)
		}
	}
	return n
}

// Forbid reports whether an update writes a ref that would be taken for a protected one, or
// makes a protected one for which another would be taken.
func (n Namesakes) Forbid(u Update, before, after *refs.Map) (bool, error) {
	if len(n.all) == 0 || u.New.IsZero() || u.Old == u.New {
		return false, nil
	}
	if short, isBranch := strings.CutPrefix(u.Name, branchPrefix); isBranch && !u.Old.IsZero() {
		return n.forbidMove(u.Name, tagPrefix+short, before)
	}
	// A tag at its branch's commit hides all later ones, and a branch at its tag's can then be moved. Only
	// who does it tells that from a release. One who is trusted may also bring both at once, as an import does.
	shadowed := shadowedBy(u)
	trusted := n.admin || n.isWriterOf(u.Name) || slices.ContainsFunc(shadowed, n.isWriterOf)
	if trusted {
		if forbidden, err := n.forbidIn(u, shadowed, before, trusted); !forbidden {
			return false, err
		}
	}
	return n.forbidIn(u, shadowed, after, trusted)
}

// forbidReplacement reports whether a ref would have Git show another object in place of one, which a protected ref may reach.
func (n Namesakes) forbidReplacement(name string) bool {
	return strings.HasPrefix(name, "refs/replace/") && !n.admin && !n.isWriterOf(name) && slices.ContainsFunc(n.binding, Protection.guardsValue)
}

// forbidMove judges a move of a branch, which may be older than its tag, or than the tag's protection.
// A branch that is protected too is left to its own rules, so that work on a release can go on.
func (n Namesakes) forbidMove(branch, tag string, present *refs.Map) (bool, error) {
	guards := func(name string) func(Protection) bool {
		return func(p Protection) bool { return p.guardsValue() && Matches(p.Pattern, name) }
	}
	if n.admin || !slices.ContainsFunc(n.binding, guards(tag)) || n.isWriterOf(tag) || slices.ContainsFunc(n.all, guards(branch)) {
		return false, nil
	}
	_, exists, err := present.Get(tag)
	return exists, err
}

func (n Namesakes) isWriterOf(name string) bool {
	return slices.ContainsFunc(n.named, func(pattern string) bool { return Matches(pattern, name) })
}

func (n Namesakes) forbidIn(u Update, shadowed []string, present *refs.Map, trusted bool) (bool, error) {
	for _, name := range shadowed {
		// Without such a protection, the actor could give the ref itself any value.
		covers := func(p Protection) bool { return p.guardsValue() && Matches(p.Pattern, name) }
		if !slices.ContainsFunc(n.binding, covers) {
			continue
		}
		ref, exists, err := present.Get(name)
		if err != nil {
			return false, err
		}
		release := exists && trusted && sameCommit(u, ref)
		if slices.ContainsFunc(n.binding, func(p Protection) bool { return covers(p) && p.forbidsShadow(u, name, exists, release) }) {
			return true, nil
		}
	}
	guards := func(p Protection) bool { return Matches(p.Pattern, u.Name) && p.guardsValue() }
	if n.intended || !u.Old.IsZero() || !slices.ContainsFunc(n.all, guards) {
		return false, nil
	}
	for _, name := range shadowsOf(u.Name) {
		ref, exists, err := present.Get(name)
		if err != nil || (exists && (!trusted || !sameCommit(u, ref))) {
			return err == nil, err
		}
	}
	return false, nil
}

func (p Protection) guardsValue() bool {
	return len(p.Writers) > 0 || p.NoForce || p.LandingsOnly || len(p.Checks) > 0
}

func sameCommit(u Update, ref refs.Ref) bool {
	return cmp.Or(u.Peeled, u.New) == cmp.Or(ref.Peeled, ref.ID)
}

// shadowsOf returns the names that can be taken for a branch's or a tag's.
func shadowsOf(name string) (names []string) {
	if short, isBranch := strings.CutPrefix(name, branchPrefix); isBranch {
		names = []string{"refs/" + short, tagPrefix + short, tagPrefix + "origin/" + short}
	} else if short, isTag := strings.CutPrefix(name, tagPrefix); isTag {
		names = []string{"refs/" + short, branchPrefix + short}
	}
	return names
}

// shadowedBy returns the names that an update's ref can be taken for.
func shadowedBy(u Update) []string {
	if short, isBranch := strings.CutPrefix(u.Name, branchPrefix); isBranch {
		return []string{tagPrefix + short}
	}
	short, isTag := strings.CutPrefix(u.Name, tagPrefix)
	var names []string
	if !isTag {
		short = strings.TrimPrefix(u.Name, "refs/")
		names = append(names, tagPrefix+short)
	}
	names = append(names, branchPrefix+short)
	// Of these refs a clone fetches only tags.
	if branch, tracks := strings.CutPrefix(strings.TrimPrefix(short, "remotes/"), "origin/"); tracks && isTag {
		names = append(names, branchPrefix+branch)
	}
	return names
}

// forbidsShadow judges an update of a ref that would be taken for one that the protection covers.
func (p Protection) forbidsShadow(u Update, name string, exists, release bool) bool {
	excluded := len(p.Writers) > 0
	switch {
	case p.Pattern == name:
		return true
	case exists:
		// A release's branch may be tagged with its own name, or be made from its tag.
		return excluded || !release
	}
	return p.reservesFolder() && !strings.HasPrefix(u.Name, branchPrefix)
}

// reservesFolder reports whether no shadow may be planted before its ref is made. Only a folder of names, such as release/*,
// is kept free of that: to protect every branch or tag, or v*, must not forbid all of the other kind.
func (p Protection) reservesFolder() bool {
	return len(p.Writers) > 0 && strings.HasSuffix(p.Pattern, "/*") && strings.Count(p.Pattern, "/") > strings.Count(branchPrefix, "/")
}

// Guards reports whether a protection limits the values that a ref can be given.
func (s Settings) Guards(name string) bool {
	return slices.ContainsFunc(s.Protections, func(p Protection) bool { return p.guardsValue() && Matches(p.Pattern, name) })
}

// A Shadow is a ref that would be taken for a protected one.
type Shadow struct{ Name, Protected string }

// shadowForms has the forms of namesakes, and then those of aliases.
var shadowForms = append([]aliasForm{
	{prefix: "refs/", of: branchPrefix}, {prefix: tagPrefix, of: branchPrefix}, {prefix: "refs/", of: tagPrefix}, {prefix: branchPrefix, of: tagPrefix},
}, aliasForms...)

// Shadows returns the refs that would be taken for ones which the settings guard, up to a limit.
func (s Settings) Shadows(ctx context.Context, present *refs.Map, limit int) ([]Shadow, error) {
	found, err := s.shadowsOfHead(present, limit)
	if err != nil {
		return nil, err
	}
	for _, p := range s.Protections {
		for _, form := range shadowForms {
			folders := Shadow{form.prefix, form.of}
			if form.full { // It does harm before the ref exists.
				folders.Protected = form.prefix
			}
			short, wild, guards := p.guardsIn(form.of)
			for from := short; guards && !form.weak && len(found) < limit; {
				name, err := firstInBoth(ctx, present, folders, short, from, wild)
				if err != nil {
					return nil, err
				}
				if name == "" {
					break
				}
				if shadow := (Shadow{form.prefix + name, form.of + name}); !slices.Contains(found, shadow) {
					found = append(found, shadow)
				}
				from = name + "\x00"
			}
		}
	}
	return found, nil
}

// guardsIn returns the short name that a protection guards in a folder, or if wild is set, how those names start.
func (p Protection) guardsIn(folder string) (short string, wild, guards bool) {
	prefix, wild := strings.CutSuffix(p.Pattern, "*")
	if short, inside := strings.CutPrefix(prefix, folder); inside {
		return short, wild, p.guardsValue()
	}
	return "", wild, wild && strings.HasPrefix(folder, prefix) && p.guardsValue()
}

// firstInBoth returns the first short name, not before from, that both folders have. It is short itself, or if wild
// is set any that starts with it. Each folder skips to the other's next name, so the work is bounded by the smaller.
func firstInBoth(ctx context.Context, present *refs.Map, folders Shadow, short, from string, wild bool) (string, error) {
	for i := 0; ; i++ {
		folder, next := []string{folders.Name, folders.Protected}[i%2], ""
		for ref, err := range present.From(folder+short, folder+from) {
			if err != nil {
				return "", err
			}
			next = ref.Name[len(folder):]
			break
		}
		if err := cost.Check(ctx); err != nil || next == "" || (!wild && next != short) {
			return "", err
		}
		if next == from && i > 0 {
			return next, nil
		}
		from = next
	}
}
