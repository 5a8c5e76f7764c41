package server

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
)

func TestDeletedRepositoryOutlastsASuccessorAndItsCollection(t *testing.T) {
	t.Parallel()
	atSite(t, func(s *site) {
		n := s.start()
		n.create(parent)
		n.commit(parent, "precious")
		n.delete(parent)
		n.create(parent)
		time.Sleep(siteRetain * 9 / 10)
		n.gc(parent)
		n.do("POST "+apiOf(parent)+"/undelete", named(child))
		s.checkWhole(child, "precious")
	})
}

// On a slow store the index has the bytes of the last records, so nothing else would read their files.
func TestVerifyFindsDamageToEveryFileOfTheLatestCommits(t *testing.T) {
	t.Parallel()
	atSite(t, func(s *site) {
		slow := s.start()
		slow.store.Intercept(func(_ context.Context, _ buckettest.Call, apply func() error) error {
			time.Sleep(time.Second)
			return apply()
		})
		slow.do("PUT "+apiOf(parent), "")
		for _, file := range []string{"first", "second", "third"} {
			slow.commit(parent, file)
		}
		slow.stop()
		files := must(bucket.ListAll(s.Context(), s.bucket, parent.DataPrefix()))
		files = slices.DeleteFunc(files, func(o bucket.Info) bool { return o.Key == parent.BegunKey() }) // Nothing reads it.
		for _, file := range files {
			mend := s.backUpKeys(file.Key)
			data, _, err := s.bucket.Get(s.Context(), file.Key, bucket.Absent)
			data = slices.Clone(must(data, err))
			data[len(data)/2]++
			must(bucket.Write(s.Context(), s.bucket, file.Key, data))
			cold := s.start()
			if _, err := cold.ask("POST "+apiOf(parent)+"/verify", ""); !strings.Contains(fmt.Sprint(err), `"damaged"`) {
				s.Errorf("with %s changed, verify gives %v; want damage", file.Key, err)
			}
			cold.stop()
			mend()
		}
		if len(files) == 0 {
			s.Error("there was nothing to damage")
		}
		s.start().do("POST "+apiOf(parent)+"/verify", "")
	})
}
