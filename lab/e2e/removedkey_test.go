package e2e

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"

	"kedge.dev/kedge/lab/e2e/testcluster"
)

func TestLandingThatWaitsForItsTurnEndsWithItsTokensKey(t *testing.T) {
	dir := t.TempDir()
	publicKeys := map[string]string{}
	for _, name := range []string{"ann", "thief"} {
		public, private, _ := ed25519.GenerateKey(nil)
		publicDER, _ := x509.MarshalPKIXPublicKey(public)
		privateDER, _ := x509.MarshalPKCS8PrivateKey(private)
		publicKeys[name] = string(pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: publicDER}))
		os.WriteFile(dir+"/"+name, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: privateDER}), 0o600)
	}
	os.WriteFile(dir+"/keys", []byte(publicKeys["ann"]+publicKeys["thief"]), 0o600)
	names := []string{"--token-issuer=platform", "--token-audience=git"}
	c := start(t, config{Flags: append([]string{"--token-keys", dir + "/keys"}, names...)})
	s, tokens := c.Servers[0], map[string]string{}
	for name := range publicKeys {
		token, err := c.Kedge(append([]string{"token", "--private-key", dir + "/" + name, "--subject", name}, names...)...)
		if err != nil {
			t.Fatal(err)
		}
		tokens[name] = strings.TrimSpace(token)
	}
	remote := testcluster.WithToken(s.Remote("acme/web"), tokens["ann"])
	work := seed(t, c, remote, files{"a": "1"})
	for _, name := range []string{"in-time", "ahead", "planted", "after"} {
		work.Git("switch", "-c", name, "main")
		work.Commit(files{name: "1"})
	}
	work.Git("push", "--all", remote)
	merge := func(who, source string) int {
		body := fmt.Sprintf(`{"source": %q, "target": "main"}`, source)
		status, _ := s.Do("POST", "/api/v1/repos/acme/web/merges", tokens[who], strings.NewReader(body))
		return status
	}
	read := func(path string) int {
		status, _ := s.Do("GET", "/api/v1/repos/acme/web/files/"+path, tokens["ann"], nil)
		return status
	}
	if status := merge("thief", "in-time"); status != http.StatusCreated {
		t.Fatalf("while its key is trusted, a landing gets %d", status)
	}

	held := c.Fault("hold,ops=swap,key=index/acme/web")
	var landings sync.WaitGroup
	landings.Go(func() { merge("ann", "ahead") })
	held.Await(1)
	landings.Go(func() { merge("thief", "planted") })
	// Nothing shows that it has joined the queue. One that has not is refused too.
	for range 50 {
		read("a")
	}
	os.WriteFile(dir+"/keys", []byte(publicKeys["ann"]), 0o600)
	s.Signal(syscall.SIGHUP)
	testcluster.Eventually(t, "the reload", func() bool { return strings.Contains(s.Log(), "reloaded") })
	held.End()
	landings.Wait()
	if after, planted := merge("ann", "after"), read("planted"); after != http.StatusCreated || planted != http.StatusNotFound {
		t.Errorf("a later landing gets %d, and the thief's file %d; want 201 and 404", after, planted)
	}
}
