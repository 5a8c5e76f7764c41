package target

import (
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestNginxHasTheManualsSettings(t *testing.T) {
	manual, err := os.ReadFile("../../docs/operations.md")
	block := "\n" + regexp.MustCompile(`(?m)^(.)`).ReplaceAllString(manualsSettings, "    $1") + "\n"
	if err != nil || !strings.Contains(string(manual), "\n"+block) {
		t.Errorf("want nginx.conf to be a whole block of docs/operations.md: %v", err)
	}
}
