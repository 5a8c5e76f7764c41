package smarthttp

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

// Git shows no body of a failed POST, and repeats only one that has got 429.
func TestEveryGitIsToldOfAnOutageInTheBody(t *testing.T) {
	for _, agent := range []string{"git/2.39.5", "git/2.56.0", "git/2.98.0", "git/3.0.0"} {
		r := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", nil)
		r.Header.Set("User-Agent", agent)
		if !refusesInBody(r, http.StatusServiceUnavailable) {
			t.Errorf("%s gets a bare 503", agent)
		}
	}
}

// Dulwich has one constant for an absent value. Git's server refuses its push too.
func TestCommandWithIDsOfTwoHashesIsRefused(t *testing.T) {
	add := func(zeros int) error {
		return new(commands).addUpdate([]byte(strings.Repeat("0", zeros) + " " + strings.Repeat("ab", 32) + " refs/heads/a\x00object-format=sha256"))
	}
	if err := add(64); err != nil {
		t.Fatal(err)
	}
	if err := add(40); err == nil || !strings.Contains(err.Error(), "malformed command") {
		t.Errorf("got %v", err)
	}
}
