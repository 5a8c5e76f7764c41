package auth

import "strings"

// TagPrefix starts the name of every tag.
const TagPrefix = "refs/tags/"

// A View is the refs that start with Prefix, and the one called Name. It says which are listed beside the
// default branch, or which a token may write. The zero View is no view, and has all refs.
type View struct {
	Prefix string
	// Name is empty, or else Prefix without its last character.
	Name string
}

// ParseView reads a view as a token or the URL /only/VIEW spells it. It is of branches, unless it is "refs" or under that.
func ParseView(text string) View {
	if text == "" {
		return View{}
	}
	if text != "refs" && !strings.HasPrefix(text, "refs/") {
		text = "refs/heads/" + text
	}
	return parsePrefix(text)
}

// parsePrefix gives a view and a token's ref prefix their one meaning. Git cannot tell a server "x" from "x/" at the end
// of a URL, so "x" is that name and that folder, and never "xy". To mean every name that starts so, a prefix ends in a
// star, or in a character with which a name would not end.
func parsePrefix(text string) View {
	if strings.ContainsAny(text[len(text)-1:], "*/-_.") {
		return View{Prefix: strings.TrimSuffix(text, "*")}
	}
	return View{Prefix: text + "/", Name: text}
}

// writable returns the refs of one of a grant's RefPrefixes. The right to land on a branch gives none on the folder of that name.
func writable(prefix string) View {
	v := parsePrefix(prefix)
	if strings.HasPrefix(v.Name, LandingPrefix) {
		v.Prefix = v.Name + " " // No ref has a space.
	}
	return v
}

// IsZero reports whether v is no view.
func (v View) IsZero() bool { return v == View{} }

// Has reports whether a ref is in the view.
func (v View) Has(ref string) bool {
	return strings.HasPrefix(ref, v.Prefix) || (v.Name != "" && ref == v.Name)
}

// Names reports whether a ref may be asked for by its name. A view is there to shorten lists, and a job needs
// the tags of its dependencies, so a token's view hides no tag from one who knows what it is called.
func (v View) Names(ref string) bool { return v.Has(ref) || strings.HasPrefix(ref, TagPrefix) }

// Contains reports whether v has all that other does. If neither of two views contains the other, they share no ref.
func (v View) Contains(other View) bool {
	return strings.HasPrefix(other.Prefix, v.Prefix) && (other.Name == "" || v.Has(other.Name))
}

// Shown returns the grant's view. It is zero if the holder can see all refs, as with the active view, or with no grant.
func (g *Grant) Shown() View {
	if g == nil || g.View == ActiveView {
		return View{}
	}
	return ParseView(g.View)
}
