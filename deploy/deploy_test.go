// Package deploy_test holds the deployment files to the program that they deploy.
package deploy_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/base/installed"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

const guide = "../docs/operations.md"

func read(t *testing.T, path string) string {
	t.Helper()
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(data)
}

// eachMatch calls fn with the last group of every match in the files.
func eachMatch(t *testing.T, pattern string, files []string, fn func(file, match string)) {
	t.Helper()
	for _, file := range files {
		matches := regexp.MustCompile(pattern).FindAllStringSubmatch(read(t, file), -1)
		if len(matches) == 0 {
			t.Errorf("nothing in %s matches %s", file, pattern)
		}
		for _, match := range matches {
			fn(file, match[len(match)-1])
		}
	}
}

func TestNamedMetricsAreExported(t *testing.T) {
	c := testcluster.Start(t, testcluster.Config{})
	work := c.Init(t)
	work.Commit(map[string]string{"a": "1"})
	work.Git("push", c.Servers[0].Remote("acme/web"), "main")
	_, exported := c.Servers[0].Do("GET", "/metrics", "", nil)
	eachMatch(t, `\b(?:kedge|go|process)_[a-z_]+`, []string{"alerts.yml", "dashboard.json", guide}, func(file, name string) {
		if !regexp.MustCompile(`(?m)^(# TYPE )?` + name + `[ {]`).MatchString(exported) {
			t.Errorf("%s names %s, which a server does not export", file, name)
		}
	})
}

func TestNamedSettingsExist(t *testing.T) {
	help, err := exec.Command(testcluster.Program(t), "serve", "--help").Output()
	if err != nil {
		t.Fatal(err)
	}
	eachMatch(t, `KEDGE_[A-Z_]+`, []string{"Containerfile", "kedge.env", "kedge.service"}, func(file, name string) {
		if !strings.Contains(string(help), "($"+name+")") {
			t.Errorf("%s sets %s, which kedge serve does not read", file, name)
		}
	})
}

func TestEveryAlertHasAdvice(t *testing.T) {
	advice := read(t, guide)
	eachMatch(t, `alert: (\w+)`, []string{"alerts.yml"}, func(_, alert string) {
		if !strings.Contains(advice, "`"+alert+"`") {
			t.Errorf("%s does not mention %s", guide, alert)
		}
	})
}

// check has a program judge some text, in a file of the given name.
func check(t *testing.T, name, text string, command ...string) []byte {
	t.Helper()
	if _, err := exec.LookPath(command[0]); err != nil {
		t.Skip(command[0], "is not installed")
	}
	path := filepath.Join(t.TempDir(), name)
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	out, err := exec.Command(command[0], append(command[1:], path)...).CombinedOutput()
	if err != nil {
		t.Errorf("%s: %v\n%s", command, err, out)
	}
	return out
}

func TestQueriesParse(t *testing.T) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	if err := json.Unmarshal([]byte(read(t, "dashboard.json")), &dashboard); err != nil {
		t.Fatal(err)
	}
	rules := read(t, "alerts.yml")
	for i, panel := range dashboard.Panels {
		for j, target := range panel.Targets {
			rules += fmt.Sprintf("      - {record: panel_%d_%d, expr: %q}\n", i, j, strings.ReplaceAll(target.Expr, "$__rate_interval", "1m"))
		}
	}
	installed.Need(t, "promtool")
	check(t, "rules.yml", rules, "promtool", "check", "rules")
}

func TestOnlyRealFailuresPage(t *testing.T) {
	const test = `
rule_files: [%q]
tests:
  - interval: 1m
    input_series:
      - {series: 'kedge_requests_total{status="200"}', values: 0+100x20}
      - {series: 'kedge_requests_total{status="%d"}', values: 0+100x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="KedgeRequestsFailing"}) or vector(0)', eval_time: 15m, exp_samples: [{value: %d}]}
`
	rules, err := filepath.Abs("alerts.yml")
	if err != nil {
		t.Fatal(err)
	}
	for status, alerts := range map[int]int{501: 0, 503: 1} {
		check(t, "test.yml", fmt.Sprintf(test, rules, status, alerts), "promtool", "test", "rules")
	}
}

func TestUnitIsValid(t *testing.T) {
	unit := strings.ReplaceAll(read(t, "kedge.service"), "ExecStart=kedge", "ExecStart="+testcluster.Program(t))
	// A misspelled key is only a warning.
	if out := check(t, "kedge.service", unit, "systemd-analyze", "verify"); strings.Contains(string(out), "kedge.service") {
		t.Errorf("%s", out)
	}
}
