package git_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
)

func TestParse(t *testing.T) {
	c, err := git.ParseCommit([]byte(strings.Replace(commitText, "\n", "\nparent "+emptyBlob.String()+"\n", 1)))
	name, email, date := c.Committer.Split()
	if err != nil || c.Tree != emptyTree || !slices.Equal(c.Parents, []git.ID{emptyBlob}) || c.Time != 20 ||
		string(c.Message) != "hi\n" || string(name) != "C" || string(email) != "c@d" || string(date) != "20 -0130" {
		t.Errorf("ParseCommit = %+v, %v", c, err)
	}
	tag, err := git.ParseTag([]byte(tagText))
	if err != nil || tag.Object != emptyTree || tag.Type != git.TypeTree || string(tag.Name) != "v1" || tag.Tagger.Time() != 30 {
		t.Errorf("ParseTag = %+v, %v", tag, err)
	}
}

func FuzzObject(f *testing.F) {
	f.Add([]byte(commitText))
	f.Add([]byte(tagText))
	f.Add([]byte(entry("100644", "gi7eba~1", emptyBlob) + entry("40000", "z", emptyTree)))
	f.Add([]byte("[submodule \"a\"]\n\turl = \"https://a:1/b\" # c\n"))
	f.Fuzz(func(t *testing.T, body []byte) {
		_, _ = git.Check(hashtest.Hash, git.TypeCommit, body, 0)
		_, _ = git.Check(hashtest.Hash, git.TypeTag, body, 0)
		_, _ = git.Gitmodules.Check(body, 0), git.CheckRefName(string(body))
		if _, err := git.Check(hashtest.Hash, git.TypeTree, body, 0); err != nil {
			return
		}
		for it, rest := git.IterTree(hashtest.Hash, body), body; it.Next(); rest = it.Rest() {
			if again := it.Entry.Append(hashtest.Hash, nil); !bytes.HasPrefix(bytes.TrimLeft(rest, "0"), again) {
				t.Errorf("an entry is written back as %q", again)
			}
		}
	})
}

// FuzzChangedEntries compares with a naive twin. Each input byte is the state
// of one name.
func FuzzChangedEntries(f *testing.F) {
	f.Add([]byte{1, 2, 0, 3, 4, 1}, []byte{1, 0, 2, 4, 4, 2, 1})
	same := slices.Repeat([]byte{1, 2}, 13)
	for i := range same {
		f.Add(same, slices.Replace(slices.Clone(same), i, i+1, same[i]+2))
	}
	build := func(states []byte) (body []byte, entries []string) {
		for i, state := range states[:min(len(states), 26)] {
			if state%5 != 0 {
				e := entry([]string{"100644", "40000"}[state%2], string(rune('a'+i)), hashtest.ID(state%3))
				body, entries = append(body, e...), append(entries, e)
			}
		}
		return body, entries
	}
	f.Fuzz(func(t *testing.T, a, b []byte) {
		base, old := build(a)
		tree, want := build(b)
		want = slices.DeleteFunc(want, func(e string) bool { return slices.Contains(old, e) })
		var got []string
		err := git.ChangedEntries(hashtest.Hash, base, tree, func(e git.TreeEntry) error {
			got = append(got, string(e.Append(hashtest.Hash, nil)))
			return nil
		})
		if err != nil || !slices.Equal(got, want) {
			t.Errorf("got %q, %v; want %q", got, err, want)
		}
	})
}

// The old tree's one entry is long, and sorts last. Once it has been parsed it is damaged, which only parsing it again can show.
func TestChangedEntriesParsesNoEntryTwice(t *testing.T) {
	id := strings.Repeat("1", hashtest.Hash.Size())
	last := strings.Repeat("0", 1000) + "100644 z\x00" + id
	old, changed := []byte(last), 0
	err := git.ChangedEntries(hashtest.Hash, old, []byte("100644 a\x00"+id+"100644 b\x00"+id+last), func(git.TreeEntry) error {
		changed++
		old[0] = "0x0"[changed%3]
		return nil
	})
	if err != nil || changed != 2 {
		t.Errorf("%d entries changed, want 2: %v", changed, err)
	}
}
