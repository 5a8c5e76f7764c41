package kedge_test

import (
	"os/exec"
	"regexp"
	"testing"

	"kedge.dev/kedge/internal/server"
	"kedge.dev/kedge/lab/routes"
)

func TestEveryRouteAndCommandIsTimed(t *testing.T) {
	help, err := exec.CommandContext(t.Context(), "go", "run", "./cmd/kedge", "--help").Output()
	commands := regexp.MustCompile(`(?m)^  ([a-z]+(?: [a-z][a-z-]*)*)`).FindAllStringSubmatch(string(help), -1)
	if err != nil || len(commands) == 0 {
		t.Fatalf("cannot list the commands: %v: %s", err, help)
	}
	entries := server.Routes()
	for _, command := range commands {
		entries = append(entries, "kedge "+command[1])
	}
	for _, entry := range entries {
		if !routes.IsTimed(entry) && routes.Untimed[entry] == "" {
			t.Errorf("nothing times %s; add a case to lab/routes/cases.go, and run that package's test", entry)
		}
	}
	for _, entry := range []string{"GET /api/v1/repos/{owner}/{name}/bisect", "PUT /api/v1/repos/{owner}/{name}/refs", "GET /api/v1/{$}", "kedge repo blame"} {
		if routes.IsTimed(entry) {
			t.Errorf("%s passes for timed", entry)
		}
	}
}
