package admin_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"path/filepath"
	"testing"
)

func TestAnotherUserInAFileOfCredentialsHoldsDeletions(t *testing.T) {
	c, w, work := oneCommit(t)
	// Each text differs from the last in what does not concern this host, or its user.
	for key, textFor := range map[string]func(user string) string{
		"cookiefile": func(user string) string {
			return "127.0.0.1\tFALSE\t/\tFALSE\t0\to\t" + user + "\nother.invalid\tFALSE\t/\tFALSE\t0\to\t" + rand.Text() + "\n"
		},
		"sslcert": func(user string) string {
			private := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
			template := &x509.Certificate{Subject: pkix.Name{CommonName: user}} // It gets a random serial number.
			der, err := x509.CreateCertificate(rand.Reader, template, template, private.Public(), private)
			if err != nil {
				t.Fatal(err)
			}
			return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}))
		},
	} {
		old, file := newHost(t, work), filepath.Join(t.TempDir(), key)
		c.Env = []string{"GIT_CONFIG_COUNT=1", "GIT_CONFIG_KEY_0=http." + key, "GIT_CONFIG_VALUE_0=" + file}
		for _, change := range []string{"main:merged", ":merged"} {
			write(t, file, textFor("admin"))
			work.Git("push", old.dir, "main", "main:release", change)
			w.run("mirror", "acme/"+key, old.url)
		}
		write(t, file, textFor("intern"))
		work.Git("push", old.dir, ":release")
		w.fails("other credentials", "mirror", "acme/"+key, old.url, "--finish")
	}
}
