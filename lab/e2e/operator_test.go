package e2e

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/internal/server/revocation"
	"kedge.dev/kedge/lab/certificate"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func TestAFolderIsABucketThatServersShare(t *testing.T) {
	dir := t.TempDir()
	c := start(t, config{Servers: 2, Bucket: "file://" + dir})
	ann := seed(t, c, c.Servers[0].Remote("acme/web"), files{"a": noise(2 << 20)})
	const hookSecret = "a secret that the bucket must not show"
	hook := fmt.Sprintf(`{"url": "http://example.invalid/", "secret": %q}`, hookSecret)
	if status, answer := c.Servers[0].Do("POST", "/api/v1/repos/acme/web/hooks", c.Token, strings.NewReader(hook)); status != http.StatusCreated {
		t.Fatal(answer)
	}
	filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		if data, _ := os.ReadFile(path); strings.Contains(string(data), hookSecret) {
			t.Errorf("%s has the hook's secret", path)
		}
		return nil
	})
	for i := range 6 {
		ann.Commit(files{"b": fmt.Sprint(i)})
		ann.Git("push", c.Servers[i%2].Remote("acme/web"), "main")
	}
	for _, command := range []string{"repo gc", "verify"} {
		if _, err := c.Kedge(append(strings.Fields(command), "acme/web", "--bucket", c.Bucket, "--work-dir", t.TempDir())...); err != nil {
			t.Fatal(err)
		}
	}
	restartWiped(c)
	checkSame(t, c, ann, c.Servers[1].Remote("acme/web"))
}

func TestAServerStartsWithAFlagThatIsRetired(t *testing.T) {
	c := start(t, config{Flags: []string{"--full-copies=2"}})
	seed(t, c, c.Servers[0].Remote("acme/web"), files{"a": "1"})
}

// A server that only retried would outlast the command's time limit, and say something else.
func TestAMistakeStopsTheServerAndSaysWhatToDo(t *testing.T) {
	c := start(t, config{Env: []string{"AWS_EC2_METADATA_DISABLED=true"}})
	refusing := func(status int, code string) string {
		store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(status)
			fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
		}))
		t.Cleanup(store.Close)
		return "--bucket=" + store.URL + "/git"
	}
	busy, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer busy.Close()
	for flag, advice := range map[string]string{
		"--secret=not the cluster's secret":                 "Give the same as its other servers have",
		"--gossip-listen=" + busy.Addr().String():           "give another --gossip-listen",
		refusing(404, "NoSuchBucket"):                       "check the name in --bucket",
		refusing(400, "InvalidBucketName"):                  "check the name in --bucket",
		refusing(403, "SignatureDoesNotMatch"):              "check AWS_ACCESS_KEY_ID",
		refusing(400, "AuthorizationHeaderMalformed"):       "set AWS_REGION",
		refusing(400, "IllegalLocationConstraintException"): "set AWS_REGION",
		refusing(400, "InvalidRequest</Code><Message>required with Object Lock parameters</Message><Code>InvalidRequest"): "without a default retention",
		"--bucket=s3://example":                             "set AWS_ACCESS_KEY_ID",
		"--bucket=file://" + t.TempDir() + "/unmounted/git": "no such file or directory",
	} {
		_, err := c.Kedge("serve", "--listen=127.0.0.1:0", "--cache", t.TempDir(), "--secret", c.Secret, "--bucket", c.Bucket, flag)
		checkSays(t, fmt.Sprint(err), advice)
	}

	elsewhere := refusing(400, "IllegalLocationConstraintException")
	for _, command := range [][]string{{"repo", "list", elsewhere}, {"bucket", "check", strings.TrimPrefix(elsewhere, "--bucket=")}} {
		_, err := c.Kedge(command...)
		checkSays(t, fmt.Sprint(err), "set AWS_REGION")
	}

	// A secret that has leaked is replaced in one step, and then refused.
	leaked := c.Secret
	c.Secret = "the secret that replaces it"
	c.Add("--previous-secret", leaked)
	_, err = c.Kedge("serve", "--listen=127.0.0.1:0", "--cache", t.TempDir(), "--secret", leaked, "--bucket", c.Bucket)
	checkSays(t, fmt.Sprint(err), "is not one of this cluster's")
}

func TestAHangupReloadsTokenKeysAndTheAccessLog(t *testing.T) {
	dir := t.TempDir()
	publicFile, privateFile, logFile := dir+"/public.pem", dir+"/private.pem", dir+"/access.log"
	newKey := func() {
		public, private, _ := ed25519.GenerateKey(nil)
		publicDER, _ := x509.MarshalPKIXPublicKey(public)
		privateDER, _ := x509.MarshalPKCS8PrivateKey(private)
		os.WriteFile(publicFile, pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: publicDER}), 0o600)
		os.WriteFile(privateFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: privateDER}), 0o600)
	}
	newKey()
	names := []string{"--token-issuer=platform", "--token-audience=git"}
	c := start(t, config{Flags: append([]string{"--token-keys", publicFile, "--access-log", logFile}, names...)})
	s := c.Servers[0]
	mint := func(args ...string) string {
		token, err := c.Kedge(append([]string{"token"}, args...)...)
		if err != nil {
			t.Fatal(err)
		}
		return strings.TrimSpace(token)
	}
	works := func(token string) bool {
		status, _ := s.Do("GET", "/api/v1/tokens/self", token, nil)
		return status == http.StatusOK
	}
	first := mint(append(names, "--private-key", privateFile, "--subject=platform")...)
	narrowed := mint("--server", s.URL, "--token", first, "--agent=42", "--repo=acme/web", "--ttl=10m")
	seed(t, c, testcluster.WithToken(s.Remote("acme/web"), narrowed), files{"a": "1"})
	if works(c.Token) {
		t.Error("a token that only the cluster's secret signed is valid")
	}
	testcluster.Eventually(t, "the push is in the access log", func() bool {
		log, _ := os.ReadFile(logFile)
		if strings.Contains(string(log), narrowed) {
			t.Fatal("the log has the token")
		}
		return regexp.MustCompile(`git-receive-pack","status":200.*"bytes_in":\d{3},"bytes_out":[1-9]\d+,"subject":"platform","agent":"42"`).Match(log)
	})
	if log, err := c.Kedge("log", "acme/web", "--server", s.URL, "--token", narrowed); !strings.Contains(log, "platform (42)") {
		t.Errorf("the log is %q, %v; want it to name the agent", log, err)
	}

	os.WriteFile(publicFile, []byte("half written"), 0o600)
	s.Signal(syscall.SIGHUP)
	testcluster.Eventually(t, "the bad file is reported", func() bool { return strings.Contains(s.Log(), "cannot reload") })
	if !works(narrowed) {
		t.Error("a bad file ended the old key")
	}
	newKey()
	os.Rename(logFile, logFile+".1")
	s.Signal(syscall.SIGHUP)
	testcluster.Eventually(t, "the reload", func() bool { return strings.Contains(s.Log(), "reloaded") })
	if works(first) || works(narrowed) || !works(mint(append(names, "--private-key", privateFile)...)) {
		t.Error("want only the new key's tokens to work")
	}
	if _, err := os.Stat(logFile); err != nil {
		t.Error(err)
	}
}

func TestAHangupReloadsTheCertificate(t *testing.T) {
	c := start(t, config{TLS: true})
	s := c.Servers[0]
	if _, _, err := certificate.Write(filepath.Dir(c.CertificateFile()), []string{"renewed.example"}); err != nil {
		t.Fatal(err)
	}
	s.Signal(syscall.SIGHUP)
	testcluster.Eventually(t, "the new certificate", func() bool {
		conn, err := tls.Dial("tcp", s.Address, &tls.Config{InsecureSkipVerify: true})
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		return conn.ConnectionState().PeerCertificates[0].VerifyHostname("renewed.example") == nil
	})
}

func TestTheBuildSaysWhichItIs(t *testing.T) {
	c := start(t, config{})
	printed, _ := c.Kedge("--version")
	if words := strings.Fields(printed); len(words) != 3 || c.Servers[0].Metric("kedge_build_info", words[1], words[2]) != 1 {
		t.Errorf("--version printed %q, and the metric does not agree", printed)
	}
}

func TestFollowingCopyBeginsInAnOutage(t *testing.T) {
	c := start(t, config{})
	seed(t, c, c.Servers[0].Remote("acme/web"), files{"a": "1"})
	outage, log := c.Fault("error,client=copy"), t.TempDir()+"/log"
	c.Background(log, "bucket", "copy", c.Bucket, "file://"+t.TempDir(), "--follow=50ms", "--work-dir", t.TempDir())
	says := func(text string) func() bool {
		return func() bool { said, _ := os.ReadFile(log); return strings.Contains(string(said), text) }
	}
	testcluster.Eventually(t, "the first failure", says("storage is unreachable"))
	outage.End()
	testcluster.Eventually(t, "a pass", says("it has every change"))
}

func TestHookCommandsSayThatAServerDidNotHear(t *testing.T) {
	long.Test(t)
	c := start(t, config{Servers: 2})
	c.Servers[1].Kill()
	hook := func(isConfirmed bool, args ...string) string {
		log := t.TempDir() + "/log"
		c.Background(log, append(append([]string{"hook"}, args...), "--server", c.Servers[0].URL, "--token", c.Token)...)
		var said []byte
		testcluster.Eventually(t, "the command's answer", func() bool { said, _ = os.ReadFile(log); return strings.Contains(string(said), "ed hook ") })
		if strings.Contains(string(said), "Not confirmed by 1 of the servers") == isConfirmed {
			t.Errorf("hook %s says %q; want it confirmed: %t", args[0], said, isConfirmed)
		}
		return regexp.MustCompile(`ed hook (\w+)`).FindStringSubmatch(string(said))[1]
	}
	// An addition answers only once a server that has not heard must have read the list by itself.
	begun := time.Now()
	id := hook(true, "add", "none/*", "https://ci.invalid/")
	if waited := time.Since(begun); waited < revocation.MaxAge {
		t.Errorf("the hook was confirmed after %v, when a server may not yet know of it", waited)
	}
	hook(false, "delete", "none/*", id)
}
