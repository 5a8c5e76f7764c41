package git_test

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/git"
)

// hiddenSettings are unsafe for only one of the two ways in which Git reads the byte 0xff.
var hiddenSettings = map[string]string{
	"[submodule \"a\"]\nurl = \r\xff-oProxyCommand=x\n":    "gitmodulesUrl",
	"[submodule \"a\"]\nurl = \\\xff-oProxyCommand=x\n":    "gitmodulesUrl",
	"\r\xff[submodule \"a\"]\nupdate = !touch x\n":         "gitmodulesUpdate",
	"\r\xff[submodule \"../../hooks\"]\nurl = ./x\n":       "gitmodulesName",
	"[submodule \"a.path\x00\"]\nx = 1\xffy=-x\n":          "gitmodulesPath",
	"#\xff\n[submodule \"a\"]\nurl = -oProxyCommand=x\n":   "gitmodulesUrl",
	"\ufeff[submodule \"a\"]\nurl = -oProxyCommand=\xff\n": "gitmodulesUrl",
}

func TestSubmoduleSettingsAreCheckedAsEveryGitReadsThem(t *testing.T) {
	for text, want := range hiddenSettings {
		fault, ok := git.Gitmodules.Check([]byte(text), 0).(*git.Fault) //nolint:errorlint // It is not wrapped.
		if !ok || fault.Rule.String() != want {
			t.Errorf("%q: got %v, want the check %s", text, fault, want)
		}
	}
	for _, text := range []string{"\xff\xfe[\x00s\x00", "# L'Ha\xff-les-Roses\n[submodule \"a\"]\npath = a\n"} {
		if err := git.Gitmodules.Check([]byte(text), 0); err != nil {
			t.Errorf("%q is harmless, but: %v", text, err)
		}
	}
}

// checkConfig compares the settings that Kedge and stock Git find in text.
func (j *jury) checkConfig(text string) {
	// Versions of Git differ in which white space they keep, and a variable may have no value.
	same := func(a, b string) bool {
		plain := strings.NewReplacer("\t", " ", "\r", " ")
		return plain.Replace(a) == plain.Replace(b) || a == b+"\n"
	}
	ask := func(source ...string) []string {
		out, _ := j.repo.Try([]byte(text), append([]string{"config", "--list", "-z"}, source...)...) // It lists what precedes an error.
		settings := strings.Split(string(out), "\x00")
		return settings[:len(settings)-1]
	}
	unsigned, signed := git.ConfigSettings(text, false), git.ConfigSettings(text, true)
	if want := ask("--file", "-"); !slices.EqualFunc(unsigned, want, same) {
		j.Errorf("the file %q: got %q, Git finds %q", text, unsigned, want)
	}
	want := ask("--blob", j.store(git.TypeBlob, text).String())
	if !slices.EqualFunc(signed, want, same) && !slices.EqualFunc(unsigned, want, same) {
		j.Errorf("the blob %q: got %q or %q, Git finds %q", text, signed, unsigned, want)
	}
}

func TestConfigAgainstGit(t *testing.T) {
	j, r := newJury(t), rand.New(rand.NewPCG(5, 5))
	pieces := []string{
		"", " ", "\t", "\v", "\n", "\r", "\r\n", `"`, `" "`, `\`, "\\\n", `\n`, "#", ";", ".", "[", "]", "=", "x=", "\x00", "\ufeff",
		"\xff", "\xff", "\r\xff", "\\\xff", "\xffx=",
	}
	for range 700 {
		text := mutate(r, "[A \"b\"]\nUrl = c \"d \" #e\nf\n[g.h]i=j\n", 0, pieces...)
		j.checkConfig(mutate(r, text, 0, pieces...))
	}
}

func FuzzConfig(f *testing.F) {
	for text := range hiddenSettings {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) { newJury(t).checkConfig(text) })
}

// Each setting once cost a copy of its section's name, and a list of that name's parts.
func TestLongSubmoduleNameIsCheckedOnce(t *testing.T) {
	text := []byte(`[submodule "` + strings.Repeat("a/", 2000) + "a\"]\n" + strings.Repeat("a\n", 5000))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err := git.Gitmodules.Check(text, 0)
	runtime.ReadMemStats(&after)
	if bytes := after.TotalAlloc - before.TotalAlloc; err != nil || bytes > 10<<20 {
		t.Errorf("checking %d bytes took %d: %v", len(text), bytes, err)
	}
}
