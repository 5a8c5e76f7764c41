package server

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"
)

// together sends some requests to the tested server, each a little later, and checks that all fail in time.
func (s *outageScene) together(request func(i int) (method, path, body string)) {
	var requests sync.WaitGroup
	for i := range 12 {
		requests.Go(func() {
			begun := time.Now()
			method, path, body := request(i)
			if _, err := s.try(s.tested, method, path, body); err == nil || time.Since(begun) > promptRefusal {
				s.Errorf("request %d gives %.100v after %v", i, err, time.Since(begun))
			}
		})
		time.Sleep(300 * time.Millisecond)
	}
	requests.Wait()
}

func TestReadersOfOnePackFailTogether(t *testing.T) {
	content := make([]byte, 200_000) // Its pack neither rides in the log, nor has its tail there.
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	for _, how := range []failure{silent, erring, throttled} {
		inOutageScene(t, "", doorRow{}, func(s *outageScene) {
			repo := apiOf(s.withRepos(1)[0])
			s.do(s.other, "POST", repo+"/commits", fmt.Sprintf(`{"branch": "main", "message": "m", "files": [{"path": "f", "content_base64": %q}]}`,
				base64.StdEncoding.EncodeToString(content)))
			s.do(s.tested, "GET", repo+"/settings", "")
			s.driver.suffer(storePart{"data/", false}.failing(how))
			s.together(func(int) (_, _, _ string) { return "GET", repo + "/files/f", "" })
		})
	}
}
