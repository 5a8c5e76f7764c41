package server

import (
	"bufio"
	"maps"
	"strings"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucketcopy"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/fence"
	"kedge.dev/kedge/internal/log/wal"
)

// Only the other server sees each mishap. The tested one must refuse all the same.
var mishaps = map[string]func(s *scene){
	"held": func(s *scene) {
		older, _, err := s.other.bucket.Get(s.Context(), s.repo.IndexKey(), bucket.Absent)
		must(0, err)
		s.commit(s.other, "lost")
		must(bucket.Write(s.Context(), s.other.bucket, s.repo.IndexKey(), older))
		s.statusOf(s.other, s.expand(apiRepo), s.admin)
	},
	"lost": func(s *scene) { must(0, s.other.bucket.Delete(s.Context(), s.repo.IndexKey())) },
	"stopped": func(s *scene) {
		s.tested.fence.Begin(fence.ID{Cluster: "c"}, "", "")
		must(bucket.Write(s.Context(), s.other.bucket, cluster.IDKey, []byte("c stopped")))
		_ = s.tested.fence.Review(s.Context())
	},
}

func TestNoRouteServesARepositoryThatHasGoneBack(t *testing.T) {
	rows := maps.Clone(doorRows)
	maps.Copy(rows, moreDoorRows)
	for route, row := range rows {
		for name, mishap := range mishaps {
			namesRepo := strings.Contains(row.target, "{repo}") && row.effect != creates && row.effect != undeletes
			if row.effect == unrelated || (!namesRepo && name != "stopped") {
				continue
			}
			if name == "lost" && row.effect != reads && row.effect != streams { // A write is refused once it is proposed.
				continue
			}
			t.Run(strings.ReplaceAll(route, "/", "|")+"/"+name, func(t *testing.T) {
				t.Parallel()
				method, _, _ := strings.Cut(route, " ")
				h := &held{scene: newWorld(t).newScene(row, doorEvent{}), method: method, row: row}
				mishap(h.scene)
				h.send(whole)
				must(0, h.conn.SetDeadline(time.Now().Add(time.Minute))) // A stream that is served does not end.
				succeeded, body := h.answer(bufio.NewReader(h.conn))
				if succeeded && !strings.Contains(body, `"error"`) {
					t.Errorf("it is served: %.600s", body)
				} else if !strings.Contains(body, "kedge bucket") && method != "HEAD" {
					t.Errorf("the refusal does not say what to do: %.900s", body)
				}
			})
		}
	}
}

func TestResumedRepositoryGoesOnBeyondItsLostPositions(t *testing.T) {
	w := newWorld(t)
	s := &scene{world: w, repo: "acme/web"}
	s.change(w.other, wal.Entry{Create: &wal.Create{}})
	first := s.commit(w.other, "first")
	w.do(w.tested, "GET", s.expand(apiRepo), "")
	if err := bucketcopy.ResumeRepo(t.Context(), w.other.bucket, s.repo); err == nil {
		t.Error("a repository that is not held was resumed")
	}
	mishaps["held"](s)
	must(0, bucketcopy.ResumeRepo(t.Context(), w.other.bucket, s.repo))
	for _, on := range []*testServer{w.tested, w.other} {
		if main := w.do(on, "GET", s.expand(apiRepo+"/refs/main"), ""); !strings.Contains(main, first) {
			t.Errorf("main is %s, want %s", main, first)
		}
		if status := w.statusOf(on, s.expand(apiRepo+"/events?after=3"), w.admin); status != 410 {
			t.Errorf("a cursor of the lost log gets %d, want 410", status)
		}
	}
	s.commit(w.other, "second")
	if report := w.do(w.tested, "POST", s.expand(apiRepo+"/verify"), ""); strings.Contains(report, `"error"`) {
		t.Error(report)
	}
}
