// Journal generates journal/README.md and journal/INDEX.md, and moves a bug's entry from open to fixed. It runs at the top of the repository.
package main

import (
	"errors"
	"fmt"
	"os"
)

const (
	firstPage = "journal/README.md" // lists the decisions that stand
	indexFile = "journal/INDEX.md"  // lists every other entry
)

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
	texts, err := pages()
	for file, text := range texts {
		err = errors.Join(err, os.WriteFile(file, []byte(text), 0o644))
	}
	return err
}

func check() error {
	texts, err := pages()
	for file, want := range texts {
		if got, err := os.ReadFile(file); err != nil || string(got) != want {
			return errors.Join(errors.New(file+" is out of date: run `go run ./lab/journal`"), err)
		}
	}
	return err
}
