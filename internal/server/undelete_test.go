package server

import (
	"net/http"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/log/wal"
)

// The upload is held at each of its calls to the bucket, while its repository is deleted and undeleted.
func TestUploadShowsAfterAnUndeleteOnlyIfItIsAcknowledged(t *testing.T) {
	upload := doorRows["PUT /{owner}/{name}.git/info/lfs/objects/{oid}"]
	w := newWorld(t)
	for n, reached := 0, true; reached; n++ {
		s := w.newScene(upload, doorEvent{})
		s.configure(s.other, wal.Settings{}) // Making a repository public takes a second.
		has := func() bool {
			request := must(http.NewRequest(http.MethodHead, "http://"+s.other.address+s.expand(upload.target), nil))
			request.Header.Set("Authorization", "Bearer "+s.admin)
			request.Close = true
			response := must(http.DefaultClient.Do(request))
			defer response.Body.Close()
			return response.StatusCode == http.StatusOK
		}
		trap := s.trap(n)
		var release func() (bool, string)
		release, reached = (&held{scene: s, method: http.MethodPut, row: upload}).sendInto(trap)
		if reached && !strings.HasSuffix(trap.call.Key, string(s.repo)) {
			s.tested.awaitReads(s.repo)
		}
		trap.writes.Lock() // Nothing is logged between the look and the deletion.
		acknowledged, before := true, has()
		s.remove(s.other)
		trap.writes.Unlock()
		s.do(s.other, "POST", s.expand(apiRepo+"/undelete"), "{}")
		if reached {
			acknowledged, _ = release()
		}
		if after := has(); after != before || after != acknowledged {
			t.Errorf("held at call %d, %v: there before the deletion: %t; acknowledged: %t; there afterwards: %t",
				n, trap.call, before, acknowledged, after)
		}
	}
}

func TestOwnerAtItsLimitCanUndelete(t *testing.T) {
	const undelete = "POST /api/v1/repos/{owner}/{name}/undelete"
	row := doorRows[undelete]
	s := newWorld(t).newScene(row, doorEvent{}) // A push has made the deleted name again.
	s.setLimits("owner:{owner}", `"repositories": 1`)
	if succeeded, answer := s.ask(undelete, row); !succeeded {
		t.Fatalf("want the mistake undone: %s", answer)
	}
	row.body = text(`{"name": "{owner}/third"}`)
	if _, answer := s.ask(undelete, row); !strings.Contains(answer, "over_limit") {
		t.Errorf("want no more than twice the limit: %s", answer)
	}
}
