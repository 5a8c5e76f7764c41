package attributes_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/git/attributes"
	"kedge.dev/kedge/internal/git/gittest"
)

var (
	cases = flag.Int("cases", 20, "how many trees TestAgreesWithCheckAttr makes")
	seed  = flag.Uint64("seed", 1, "the seed of TestAgreesWithCheckAttr")
)

func pick(r *rand.Rand, choices ...string) string { return choices[r.IntN(len(choices))] }

func randomName(r *rand.Rand) string {
	return pick(r, "a", "b", "a", "b", "ab", "a.c", "B.C", "a b", "é", "\xe9", "-", "]", "[", "*", "!a", "#a", `"a`, `a\b`, "7", ":", "a\tb", "\v")
}

func randomPattern(r *rand.Rand) string {
	var names []string
	for range 1 + r.IntN(2)*r.IntN(4) {
		name := ""
		for range 1 + r.IntN(2)*r.IntN(3) {
			switch r.IntN(4) {
			case 0:
				name += randomName(r)
			case 1:
				name += "[" + pick(r, "", "", "!", "^")
				for range 1 + r.IntN(3) {
					name += pick(r, "a", "b", "-", "]", "[", `\]`, `\`, "a-c", "b-a", "/", ":", "[:alpha:]", "[:space:]", "[:punct:]", "[:upper:]", "[:no:]", "[:", "\xe9")
				}
				name += pick(r, "]", "]", "]", "")
			default:
				name += pick(r, "*", "*", "**", "?", "a", "b", ".c", `\*`, `\a`, `\`, `\!`)
			}
		}
		// Versions of Git disagree on two stars that follow the plain start of a name.
		if plain := strings.IndexAny(name, `*?[\`); plain > 0 && strings.HasPrefix(name[plain:], "**") {
			name = "**"
		}
		names = append(names, name)
	}
	pattern := pick(r, "", "", "", "", "/") + strings.Join(names, "/") + pick(r, "", "", "", "", "", "/")
	if r.IntN(5) == 0 {
		return `"` + strings.NewReplacer(`\`, pick(r, `\\`, `\\`, `\`), `"`, `\"`, "\xe9", `\351`, "\t", `\t`).Replace(pattern) + `"`
	}
	return pattern
}

var names = []string{"text", "diff", "merge", "binary", "m1", "m2", "x.y"}

func randomRules(r *rand.Rand) (rules string) {
	for range r.IntN(60) {
		line := randomPattern(r)
		if r.IntN(8) == 0 {
			line = "[attr]" + pick(r, "m1", "m2", "m1", "m2", "binary", "", "-x")
		}
		for range r.IntN(4) {
			line += pick(r, " ", "\t", "  ") + pick(r, "", "", "", "-", "!") + pick(r, names...) + pick(r, "", "", "", "=", fmt.Sprint("=v=", r.IntN(99)))
		}
		rules += pick(r, "", "", "", "", " ", "#") + line + pick(r, "\n", "\n", "\n", "\n", "\r\n", " \n\n", " # why\n", " --x\n")
	}
	return rules
}

func open(ctx context.Context, repo *gittest.Repo, names ...string) *attributes.Tree {
	return attributes.New(ctx, attributes.Packs{Set: repo.Set()}, repo.ID("HEAD^{tree}"), names...)
}

func TestAgreesWithCheckAttr(t *testing.T) {
	t.Parallel()
	repo, r := gittest.New(t), rand.New(rand.NewPCG(*seed, 0))
	states := map[string]attributes.Value{"set": attributes.Set, "unset": attributes.Unset, "unspecified": attributes.Unspecified}
	for range *cases {
		files := map[string]string{}
		for _, folder := range []string{"", "a/", "a/b/", "b/a/"} {
			files[folder+attributes.FileName] = randomRules(r)
		}
		repo.Commit(files)
		paths := ""
		for range 400 {
			for range r.IntN(4) {
				paths += pick(r, "a", "b", randomName(r)) + "/"
			}
			paths += randomName(r) + pick(r, "", "", "", "/") + "\x00"
		}
		asked := names[:1+r.IntN(len(names))]
		tree := open(t.Context(), repo, asked...)
		out := string(repo.Pipe([]byte(paths), append([]string{"check-attr", "--cached", "--stdin", "-z"}, asked...)...))
		for row := range slices.Chunk(strings.Split(strings.TrimSuffix(out, "\x00"), "\x00"), 3) {
			want, plain := states[row[2]]
			if !plain {
				want = attributes.Value("=" + row[2])
			}
			if got, err := tree.Of(row[0]); err != nil || got[slices.Index(asked, row[1])] != want {
				t.Fatalf("%q has %q for %q, %v; want %q for %s\n%q", row[0], got, asked, err, want, row[1], files)
			}
		}
	}
}

func TestByteOrderMarkIsSkippedAsInAWorkTree(t *testing.T) {
	repo := gittest.New(t)
	repo.Commit(map[string]string{attributes.FileName: "\ufeff*.bin filter=lfs\r\n"})
	if got, err := open(t.Context(), repo, "filter").Of("d/a.bin"); err != nil || got[0].Text() != "lfs" {
		t.Errorf("got %q, %v; want lfs", got, err)
	}
}

func TestCostIsBounded(t *testing.T) {
	t.Parallel()
	repo, path := gittest.New(t), strings.Repeat("a/", 500)+strings.Repeat("a", 200)
	repo.Commit(map[string]string{attributes.FileName: strings.Repeat("*a", 100) + "[b] text\n" + strings.Repeat("**/a/", 300) + "[b] text\n"})
	if got, err := open(t.Context(), repo, "text").Of(path); err != nil || got[0] != attributes.Unspecified {
		t.Errorf("patterns that would backtrack for ever: got %q, %v; want no match", got, err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := open(ctx, repo, "text").Of(path); !errors.Is(err, context.Canceled) {
		t.Errorf("a request that has ended: got %v, want it cancelled", err)
	}
	repo.Commit(map[string]string{attributes.FileName: strings.Repeat(strings.Repeat("?", 2000)+" text\n", 4000)})
	if _, err := open(t.Context(), repo, "text").Of(path); !errors.Is(err, attributes.ErrTooLarge) {
		t.Errorf("8 million wildcards: got %v, want ErrTooLarge", err)
	}
}
