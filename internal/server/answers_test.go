package server

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/pktline"
)

// The server is cold, so it reads the large file from the bucket while it answers.
func TestEveryAnswerWithObjectsKeepsThemFromCollection(t *testing.T) {
	var noise strings.Builder
	for noise.Len() < 3*pack.MinLargeBlobBytes {
		noise.WriteString(rand.Text())
	}
	w := newWorld(t)
	for _, route := range []string{
		"POST /{repo}.git/git-upload-pack", "GET " + apiRepo + "/bundle", "GET " + apiRepo + "/files/large", "GET " + apiRepo + "/archive",
	} {
		s := w.newScene(doorRow{}, doorEvent{})
		tip := idIn(s.do(s.other, "POST", s.expand(apiRepo+"/commits"),
			fmt.Sprintf(`{"branch": "main", "message": "m", "files": [{"path": "large", "content": %q}]}`, s.name+noise.String())))
		r := s.tested.replicas.Open(s.repo)
		t.Cleanup(r.Close)
		var kept atomic.Bool
		s.tested.bucket.Intercept(func(_ context.Context, _ buckettest.Call, apply func() error) error {
			if r.LongestAnswer() > 0 {
				kept.Store(true)
			}
			return apply()
		})
		method, path, _ := strings.Cut(s.expand(route), " ")
		var body io.Reader
		if method == http.MethodPost {
			body = strings.NewReader(string(pktline.Appendf(nil, "want %s\n", tip)) + pktline.Flush + "0009done\n")
		}
		request := must(http.NewRequestWithContext(t.Context(), method, "http://"+s.tested.address+path, body))
		request.Header.Set("Authorization", "Bearer "+s.admin)
		request.Header.Set("Content-Type", "application/x-git-upload-pack-request")
		request.Close = true
		response := must(http.DefaultClient.Do(request))
		sent := must(io.Copy(io.Discard, response.Body))
		_ = response.Body.Close()
		if sent < pack.MinLargeBlobBytes || !kept.Load() {
			t.Errorf("%s: %s, with %d bytes; its objects were kept: %t", route, response.Status, sent, kept.Load())
		}
	}
}
