package auth

import (
	"errors"
	"reflect"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestGrantScope(t *testing.T) {
	g := agentGrant()
	for repo, want := range map[string]bool{"acme/web": true, "other/web": true, "other/web2": false, "acme2/web": false, "": false} {
		if g.Allows(repo, Read) != want || g.Allows(repo, Write) != want || g.Allows(repo, Admin) {
			t.Errorf("wrong access to %q", repo)
		}
	}
	for ref, want := range map[string]bool{"refs/heads/agent/1": true, "refs/heads/agent": false, "refs/tags/agent/1": false} {
		if g.MayWrite(ref) != want {
			t.Errorf("MayWrite(%q) is %v", ref, !want)
		}
	}
	g.Access = Read
	if g.MayWrite("refs/heads/agent/1") {
		t.Error("a reader may write")
	}
}

func TestNarrow(t *testing.T) {
	parent := agentGrant()
	got, err := parent.Narrow(Grant{ID: "id", Repos: []string{"acme/w*"}, View: "refs/heads/agent/4", Parents: []string{"chosen"}})
	want := parent
	want.ID, want.Repos, want.View, want.Parents = got.ID, []string{"acme/w*"}, "refs/heads/agent/4", []string{"root", "id"}
	if err != nil || got.ID == parent.ID || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
	for _, wider := range []Grant{
		{Subject: "someone else"},
		{Repos: []string{"acme*"}},
		{Repos: []string{"acme/web", "other/web*"}},
		{Access: Admin},
		{RefPrefixes: []string{"refs/heads/"}},
		{View: "refs"},
		{Expires: parent.Expires.Add(time.Second)},
	} {
		if _, err := parent.Narrow(wider); !errors.Is(err, ErrWider) {
			t.Errorf("%+v: %v", wider, err)
		}
	}
}

func TestNarrowedGrantNeverAllowsMore(t *testing.T) {
	patterns, refs := rapid.StringMatching(`[ab]{1,2}\*?`), rapid.StringMatching(`refs/(for/)?[ab/-]{0,2}\*?`)
	draw := func(t *rapid.T, least int) Grant {
		return Grant{
			Repos:       rapid.SliceOfN(patterns, least, 2).Draw(t, "repos"),
			Access:      Access(rapid.IntRange(least, int(Admin)).Draw(t, "access")),
			RefPrefixes: rapid.SliceOfN(refs, 0, 2).Draw(t, "prefixes"),
			Expires:     noon,
		}
	}
	rapid.Check(t, func(t *rapid.T) {
		parent := draw(t, 1)
		child, err := parent.Narrow(draw(t, 0))
		if err != nil {
			return
		}
		for _, name := range []string{"a", "b", "aa", "ab", "ba", "bb", "aac", "abc", "bac", "bbc", "ac", "bc", "c", "a/a", "a-a", "b/a", "ab/a"} {
			widerRepo := child.Allows(name, child.Access) && !parent.Allows(name, child.Access)
			widerRef := child.MayWrite("refs/"+name) && !parent.MayWrite("refs/"+name)
			widerLanding := child.MayWrite(LandingPrefix+name) && !parent.MayWrite(LandingPrefix+name)
			if widerRepo || widerRef || widerLanding {
				t.Fatalf("%+v reaches %s, and its parent %+v does not", child, name, parent)
			}
		}
	})
}
