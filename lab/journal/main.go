// Journal generates journal/README.md, and moves a bug's entry from open to fixed. It runs at the top of the repository.
package main

import (
	"errors"
	"fmt"
	"os"
)

const indexFile = "journal/README.md"

func main() {
	if err := run(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "journal:", err)
		os.Exit(1)
	}
}

func run(args []string) error {
	switch {
	case len(args) == 0:
	case len(args) == 1 && args[0] == "check":
		return check()
	case len(args) > 1 && args[0] == "fixed":
		for _, name := range args[1:] {
			if err := markFixed(name); err != nil {
				return err
			}
		}
	default:
		return errors.New("usage: go run ./lab/journal [check | fixed NAME...]")
	}
	text, err := index()
	if err != nil {
		return err
	}
	return os.WriteFile(indexFile, []byte(text), 0o644)
}

func check() error {
	want, err := index()
	if err != nil {
		return err
	}
	got, err := os.ReadFile(indexFile)
	if err == nil && string(got) != want {
		return errors.New(indexFile + " is out of date: run `go run ./lab/journal`")
	}
	return err
}
