package api

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"kedge.dev/kedge/internal/git/hashtest"
)

// Some of the delays put each copy's try between the other's snapshot and its entry.
func TestTwoCopiesOfADeletionDoNotRefuseEachOther(t *testing.T) {
	c, admins := start(t, 2)
	c.Fault("slow,ops=put+swap,delay=30ms")
	c.Fault("slow,ops=get,delay=10ms")
	refused := `{"updates": [{"ref": "x", "old": "` + hashtest.Hex("1") + `", "delete": true}], "idempotency_key": "k"}`
	var races sync.WaitGroup
	var repos []string
	for i := range 60 {
		repo := fmt.Sprint(web, i)
		repos = append(repos, repo)
		deletion := fmt.Sprint("DELETE ", repo, "?since=", call[Repo](admins[0], "PUT "+repo, "{}").Position)
		races.Go(func() { admins[0].try("POST "+repo+"/refs", refused) })
		for n, a := range admins {
			races.Go(func() {
				time.Sleep(time.Duration(15+n*i) * time.Millisecond)
				a.try(deletion, "")
			})
		}
	}
	races.Wait()
	for _, repo := range repos {
		admins[0].fails("not_found", "GET "+repo, "")
	}
}
