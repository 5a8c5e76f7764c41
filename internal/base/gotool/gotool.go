// Package gotool builds the programs that tests run. Go keeps them in its build
// cache, so they are built once for all packages and nothing needs removing.
package gotool

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
)

// Root returns the folder at the top of the repository.
func Root() (string, error) {
	module, err := run("env", "GOMOD")
	return filepath.Dir(module), err
}

// LinkGoRoot makes a link in dir to Go's own source, and returns its path. With that as GOROOT, an [Overlay] may edit the
// runtime even of a toolchain that Go has downloaded, which it otherwise forbids.
func LinkGoRoot(dir string) (string, error) {
	goRoot, err := run("env", "GOROOT")
	if err != nil {
		return "", err
	}
	link := filepath.Join(dir, "go")
	return link, os.Symlink(goRoot, link)
}

// Build returns the path of a tool that the go.mod in dir declares.
// Packages that are tested side by side take turns, or each would compile all of it.
func Build(dir, tool string) (string, error) {
	turn, err := os.Open(dir)
	if err != nil {
		return "", err
	}
	defer turn.Close()
	if err := syscall.Flock(int(turn.Fd()), syscall.LOCK_EX); err != nil {
		return "", err
	}
	return run("-C", dir, "tool", "-n", tool)
}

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

// An Edit replaces the only occurrence of a text in a file, whose path is absolute or from the [Root].
type Edit struct{ File, Old, New string }

// Overlay writes edited copies of files into dir, and returns the value for the flag -overlay
// with which Go builds those instead. Tests plant bugs in this way, to show that they are found.
func Overlay(dir, name string, edits ...Edit) (string, error) {
	root, err := Root()
	if err != nil {
		return "", err
	}
	replace := map[string]string{}
	for _, e := range edits {
		original := e.File
		if !filepath.IsAbs(original) {
			original = filepath.Join(root, original)
		}
		text, err := os.ReadFile(cmp.Or(replace[original], original))
		if err != nil {
			return "", err
		}
		if n := bytes.Count(text, []byte(e.Old)); n != 1 {
			return "", fmt.Errorf("%s has changed, so its edit must be made anew: it has %d of\n%s", e.File, n, e.Old)
		}
		replace[original] = filepath.Join(dir, name+"-"+strings.ReplaceAll(e.File, "/", "-"))
		if err := os.WriteFile(replace[original], bytes.Replace(text, []byte(e.Old), []byte(e.New), 1), 0o600); err != nil {
			return "", err
		}
	}
	overlay := filepath.Join(dir, name+".json")
	list, _ := json.Marshal(map[string]any{"Replace": replace}) // It is made of strings.
	return overlay, os.WriteFile(overlay, list, 0o600)
}
