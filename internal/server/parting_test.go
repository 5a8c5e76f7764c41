package server

import (
	"fmt"
	"net/http"
	"testing"

	"kedge.dev/kedge/internal/log/wal"
)

func TestNoDeletionCostsAnEarlierHookItsEvents(t *testing.T) {
	w := newWorld(t)
	s := &scene{world: w, repo: "acme/web"}
	// No key opens these secrets, so nothing is ever delivered.
	create := func(life, hooks int) {
		fork := &wal.Fork{Ancestors: []wal.Ancestor{{Incarnation: wal.Incarnation{Repo: "acme/parent"}}}}
		for i := range hooks {
			id := fmt.Sprint(life, "-", i)
			fork.Hooks = append(fork.Hooks, wal.Hook{ID: id, Secret: id})
		}
		s.change(w.other, wal.Entry{Fork: fork})
	}
	// One life stands for the 64 that would leave so many.
	create(0, 64*wal.MaxHooks)
	s.remove(w.other)
	create(1, 1)

	request := must(http.NewRequestWithContext(t.Context(), http.MethodDelete, "http://"+w.tested.address+"/api/v1/repos/acme/web?since=any", nil))
	request.Header.Set("Authorization", "Bearer "+w.admin)
	request.Close = true
	response := must(http.DefaultClient.Do(request))
	defer response.Body.Close()
	if response.StatusCode != http.StatusConflict {
		t.Fatalf("the deletion gets %d", response.StatusCode)
	}
	w.do(w.tested, "DELETE", "/api/v1/repos/acme/web/hooks/1-0", "")
	w.do(w.tested, "DELETE", "/api/v1/repos/acme/web", "")
}
