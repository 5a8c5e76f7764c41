package bucketcopy_test

import (
	"strings"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket/buckettest"
)

func TestCopyKeepsADeletedRepositoryBeyondTheWindow(t *testing.T) {
	t.Parallel()
	const window = 8 * time.Second
	source, to := newSource(t), buckettest.NewMemory()
	write(source.bucket, "maintain/retention", window.String())
	source.commit("acme/web", "precious")
	source.do("DELETE", "acme/web", "")
	c := open(t, source.bucket, to)
	for _, wait := range []time.Duration{window + time.Second, 0} {
		source.do("POST", "acme/web/gc", "")
		prune(t, c)
		time.Sleep(wait)
	}
	s := serve(t, to)
	defer s.Close()
	s.do("POST", "acme/web/undelete", "{}")
	if answer := s.do("POST", "acme/web/verify", ""); !strings.Contains(answer, `"refs":1`) {
		t.Errorf("verify says %s; want the repository whole", answer)
	}
}
