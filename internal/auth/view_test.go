package auth

import (
	"slices"
	"strings"
	"testing"
)

var viewedRefs = strings.Fields("heads/a heads/a-1 heads/a.1 heads/a/1 heads/a/1/x heads/a/12 heads/a_1 heads/ab heads/refs heads/refsync/x tags/a tagsoup/a")

var shownByView = map[string]string{
	"":             strings.Join(viewedRefs, " "),
	"refs":         strings.Join(viewedRefs, " "),
	"refs/*":       strings.Join(viewedRefs, " "),
	"a":            "heads/a heads/a/1 heads/a/1/x heads/a/12",
	"refs/heads/a": "heads/a heads/a/1 heads/a/1/x heads/a/12",
	"a/":           "heads/a/1 heads/a/1/x heads/a/12",
	"a/*":          "heads/a/1 heads/a/1/x heads/a/12",
	"a/1":          "heads/a/1 heads/a/1/x",
	"a*":           "heads/a heads/a-1 heads/a.1 heads/a/1 heads/a/1/x heads/a/12 heads/a_1 heads/ab",
	"a-":           "heads/a-1",
	"a.":           "heads/a.1",
	"a_":           "heads/a_1",
	"refs/tags":    "tags/a",
	"refsync/":     "heads/refsync/x",
	// A token with the view refs/heads/ may have been narrowed to this.
	"refs*": "heads/refs heads/refsync/x",
}

func TestWhatAViewHas(t *testing.T) {
	for text, want := range shownByView {
		shown := slices.DeleteFunc(slices.Clone(viewedRefs), func(ref string) bool { return !ParseView(text).Has("refs/" + ref) })
		if got := strings.Join(shown, " "); got != want {
			t.Errorf("%q shows %q, want %q", text, got, want)
		}
	}
}

func TestRefPrefixCoversWhatItsViewShows(t *testing.T) {
	for text := range shownByView {
		prefix := text
		if !strings.HasPrefix(text, "refs/") {
			prefix = "refs/heads/" + text
		}
		g := agentGrant()
		g.RefPrefixes = []string{prefix}
		if err := g.check(); err != nil {
			t.Errorf("%q: %v", prefix, err)
		}
		for _, ref := range viewedRefs {
			if got, want := g.MayWrite("refs/"+ref), ParseView(prefix).Has("refs/"+ref); got != want {
				t.Errorf("with the prefix %q, MayWrite(refs/%s) is %t; want %t, as the view has it", prefix, ref, got, want)
			}
		}
	}
}

func TestRightToLandOnABranchCoversNoOther(t *testing.T) {
	for prefix, want := range map[string]string{"a": "a", "a/": "a/1", "a*": "a a/1 ab"} {
		g := agentGrant()
		g.RefPrefixes = []string{LandingPrefix + prefix}
		covered := slices.DeleteFunc([]string{"a", "a/1", "ab"}, func(branch string) bool { return !g.MayWrite(LandingPrefix + branch) })
		if got := strings.Join(covered, " "); got != want {
			t.Errorf("%q lands on %q, want %q", prefix, got, want)
		}
	}
}

func TestNarrowedViewShowsNoMore(t *testing.T) {
	narrows := func(from, to string) bool {
		parent := agentGrant()
		parent.View = from
		_, err := parent.Narrow(Grant{View: to})
		return err == nil
	}
	for from, allowed := range shownByView {
		for to, shown := range shownByView {
			more := slices.ContainsFunc(strings.Fields(shown), func(ref string) bool { return !slices.Contains(strings.Fields(allowed), ref) })
			if to != "" && more && narrows(from, to) {
				t.Errorf("%q can be narrowed to %q, which shows more", from, to)
			}
		}
	}
	for _, pair := range [][2]string{{"a", "a"}, {"a", "a/"}, {"a/", "a/1"}, {"a*", "a"}, {"a*", "a-"}, {"refs", "a"}} {
		if !narrows(pair[0], pair[1]) {
			t.Errorf("%q cannot be narrowed to %q", pair[0], pair[1])
		}
	}
}
