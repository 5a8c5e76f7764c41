// Gogit runs one of clone, fetch and push with go-git, in the present folder. It
// is a module of its own, so that Kedge does not depend on go-git.
package main

import (
	"log"
	"os"

	"github.com/go-git/go-git/v5"
)

func main() {
	if err := run(os.Args[1], os.Args[2]); err != nil {
		log.Fatal(err)
	}
}

func run(verb, url string) error {
	if verb == "clone" {
		_, err := git.PlainClone(".", false, &git.CloneOptions{URL: url})
		return err
	}
	repo, err := git.PlainOpen(".")
	if err != nil {
		return err
	}
	if verb == "fetch" {
		return repo.Fetch(&git.FetchOptions{})
	}
	return repo.Push(&git.PushOptions{})
}
