package console_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func TestAccessLogNamesTheTokenThatWasServed(t *testing.T) {
	logFile := filepath.Join(t.TempDir(), "access.log")
	s := newSite(t, testcluster.Config{Flags: []string{"--access-log", logFile}})
	ann, bob := s.Mint(auth.Grant{Subject: "ann"}), s.Mint(auth.Grant{Subject: "bob", Repos: []string{"bob/*"}})
	for i, header := range [][2]string{{"Authorization", "Basic c3RhZmY6ZnJvbnQ="}, {"Authorization", "Bearer " + bob}, {auth.LinkHeader, "Bearer " + bob}} {
		id := fmt.Sprint("read-", i)
		if got := s.send(http.MethodGet, home+"/raw?path=binary", "", "Cookie", "kedge-session="+ann, "X-Request-Id", id, header[0], header[1]); got.StatusCode != http.StatusOK {
			t.Errorf("with %s, the session gets %d", header[0], got.StatusCode)
		}
		var found [][]byte
		testcluster.Eventually(t, "the line to be written", func() bool {
			log, _ := os.ReadFile(logFile)
			found = regexp.MustCompile(`"id":"` + id + `".*?"subject":"(\w*)"`).FindSubmatch(log)
			return found != nil
		})
		if string(found[1]) != "ann" {
			t.Errorf("with %s, Ann's read is logged as that of %q", header[0], found[1])
		}
	}
}
