package admin_test

import (
	"strings"
	"testing"

	"kedge.dev/kedge/internal/admin"
)

func TestMistypedListOfSettingsIsExplained(t *testing.T) {
	t.Parallel()
	for argument, want := range map[string]string{
		`protections=[{"pattern": "main"},]`: "protections is not valid JSON: invalid character ']'",
		`pinned=["v*"`:                       "pinned is not valid JSON: unexpected end",
		`mirror= {state: "finished"}`:        "mirror is not valid JSON: invalid character 's'",
	} {
		if _, err := admin.ParseSettings([]string{argument}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v; want %q", argument, err, want)
		}
	}
	if got, err := admin.ParseSettings([]string{"default_branch={draft}"}); err != nil || got["default_branch"] != "{draft}" {
		t.Errorf("got %v, %v; want a branch's name to be taken as it is", got, err)
	}
}
