// Gogit runs one of clone, fetch and push with go-git, in the present folder. A depth of 0 is none.
// It is a module of its own, so that Kedge does not depend on go-git.
package main

import (
	"log"
	"os"
	"strconv"

	"github.com/go-git/go-git/v5"
)

func main() {
	depth, err := strconv.Atoi(os.Args[3])
	if err == nil {
		err = run(os.Args[1], os.Args[2], depth)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func run(verb, url string, depth int) error {
	if verb == "clone" {
		_, err := git.PlainClone(".", false, &git.CloneOptions{URL: url, Depth: depth})
		return err
	}
	repo, err := git.PlainOpen(".")
	if err != nil {
		return err
	}
	if verb == "fetch" {
		return repo.Fetch(&git.FetchOptions{Depth: depth})
	}
	return repo.Push(&git.PushOptions{})
}
