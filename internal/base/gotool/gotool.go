// Package gotool builds the programs that tests run. Go keeps them in its build
// cache, so they are built once for all packages and nothing needs removing.
package gotool

import (
	"bytes"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
)

// Root returns the folder at the top of the repository.
func Root() (string, error) {
	module, err := run("env", "GOMOD")
	return filepath.Dir(module), err
}

// Build returns the path of a tool that the go.mod in dir declares.
func Build(dir, tool string) (string, error) { return run("-C", dir, "tool", "-n", tool) }

func run(args ...string) (string, error) {
	var stderr bytes.Buffer
	cmd := exec.Command("go", args...)
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w\n%s", cmd, err, &stderr)
	}
	return strings.TrimSpace(string(out)), nil
}
