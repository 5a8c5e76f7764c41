package main

import (
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

func newParser(t *testing.T) *kong.Kong {
	t.Helper()
	parser, err := kong.New(new(commands), parserOptions(t.Context())...)
	if err != nil {
		t.Fatal(err)
	}
	return parser
}

// wordsOf returns what selects a command on the command line.
func wordsOf(command *kong.Node) []string {
	if command.Parent == nil {
		return nil
	}
	return append(wordsOf(command.Parent), command.Name)
}

func TestEveryFlagRefusesAnEmptyValue(t *testing.T) {
	t.Parallel()
	parser := newParser(t)
	for _, command := range parser.Model.Leaves(false) {
		for _, flag := range command.Flags {
			if flag.IsBool() {
				continue
			}
			for _, empty := range [][]string{{"--" + flag.Name, ""}, {"--" + flag.Name + "="}} {
				args := append(wordsOf(command), empty...)
				if _, err := parser.Parse(args); !errors.Is(err, errEmpty) {
					t.Errorf("kedge %q: %v, want a refusal of the empty value", args, err)
				}
			}
		}
	}
}

func TestValuesThatWouldPassForNoneAreRefused(t *testing.T) {
	t.Parallel()
	for line, want := range map[string]string{
		"mirror|a/b|url|--only|main|--only|":   "is empty",
		"token|--repo|a/b,":                    "is empty",
		"token|--repo|,a/b":                    "is empty",
		"repo|list|":                           "is empty",
		"export|a/b|":                          "is empty",
		"repo|purge|a/b|id|":                   "is empty",
		"clone|url|--depth|0":                  "above 0",
		"export|a/b|dir|--at|0":                "above 0",
		"repo|restore|a/b|main|--at|0":         "above 0",
		"repo|undelete|a/b|--deletion|0":       "above 0",
		"repo|fork|a/b|a/c|--lifetime|0s":      "above 0",
		"log|a/b|--limit=-1":                   "above 0",
		"mirror|a/b|url|--except|private,plan": "repeat the flag",
	} {
		parser := newParser(t)
		if _, err := parser.Parse(strings.Split(line, "|")); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("kedge %s: %v, want %q", line, err, want)
		}
	}
	for _, line := range []string{"log a/b --since 0", "bucket copy a b --keep 0s", "serve --bucket b --cache c --secret s --gossip-delay 0s"} {
		parser := newParser(t)
		if _, err := parser.Parse(strings.Fields(line)); err != nil {
			t.Errorf("kedge %s: %v, though 0 has a meaning there", line, err)
		}
	}
}

func TestEmptyVariableIsRefusedUnlessItIsHarmless(t *testing.T) {
	t.Setenv("KEDGE_SERVER", "")
	t.Setenv("KEDGE_ONLY", "")
	for line, want := range map[string]error{"mirror a/b url": errEmpty, "mirror a/b url --only main": nil, "repo list": nil} {
		parser := newParser(t)
		if _, err := parser.Parse(strings.Fields(line)); (err == nil) != (want == nil) || (err != nil && !strings.Contains(err.Error(), want.Error())) {
			t.Errorf("kedge %s: %v, want %v", line, err, want)
		}
	}
}

func TestNoVariableGivesALandingItsCondition(t *testing.T) {
	t.Parallel()
	for _, command := range newParser(t).Model.Leaves(false) {
		for _, flag := range command.Flags {
			if flag.Name == "old" && slices.Contains(flag.Envs, "KEDGE_OLD") {
				t.Errorf("kedge %s takes --old from the environment", command.Path())
			}
		}
	}
}

func TestCommaIsPartOfAName(t *testing.T) {
	t.Parallel()
	parser := newParser(t)
	for _, command := range parser.Model.Leaves(false) {
		for _, flag := range command.Flags {
			if !flag.IsSlice() {
				continue
			}
			text, want := "a (b, c)", []string{"a (b, c)"}
			switch flag.Name {
			case "repo", "admit": // Their values cannot have commas.
				text, want = "a,b", []string{"a", "b"}
			case "except":
				text = `a (b\, c)`
			}
			var got []string
			err := flag.Parse(kong.Scan(text), reflect.ValueOf(&got).Elem())
			if err != nil || !slices.Equal(got, want) {
				t.Errorf("%s --%s %q gave %q (%v), want %q", command.Path(), flag.Name, text, got, err, want)
			}
		}
	}
}

func TestTokenFromAFileLosesItsLineEnding(t *testing.T) {
	t.Parallel()
	for _, pasted := range []string{"a.b.c\r", " a.b.c\n ", "\ufeffa.b.c"} {
		var got commands
		parser, err := kong.New(&got, parserOptions(t.Context())...)
		if err != nil {
			t.Fatal(err)
		}
		_, err = parser.Parse([]string{"mirror", "a/b", "http://127.0.0.1:7401", "--token", pasted, "--other-token", pasted})
		if err != nil || got.Mirror.Token != "a.b.c" || got.Mirror.OtherToken != "a.b.c" {
			t.Errorf("%q was read as %q and %q (%v); want a.b.c", pasted, got.Mirror.Token, got.Mirror.OtherToken, err)
		}
	}
	if _, err := newParser(t).Parse([]string{"repo", "list", "--token", "\r"}); !errors.Is(err, errEmpty) {
		t.Errorf("a token of only a line ending: %v; want a refusal of the empty value", err)
	}
}
