package auth

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"fmt"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"kedge.dev/kedge/token"
)

func inPEM(kind string, der []byte) string {
	return string(pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}))
}

func TestNoPublicKeyIsDropped(t *testing.T) {
	public := func(key any) string { return inPEM("PUBLIC KEY", got(x509.MarshalPKIXPublicKey(key))) }
	a, b := public(newEd25519().Public()), public(newEd25519().Public())
	wide := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder()
	jwk := fmt.Sprintf(`{"kty": "OKP", "crv": "Ed25519", "x": %q}`, base64.RawURLEncoding.EncodeToString(newEd25519().Public().(ed25519.PublicKey)))
	set := func(second string) string { return `{"keys": [` + jwk + "," + second + "]}" }
	for name, file := range map[string]string{
		"byte-order marks":  "\ufeff" + a + "\ufeff" + b,
		"indented":          a + "  " + strings.ReplaceAll(b, "\n", "\n\t"),
		"CRLF":              strings.ReplaceAll(a+b, "\n", " \r\n"),
		"no last newlines":  strings.TrimSpace(a) + strings.TrimSpace(b),
		"remarks":           "# old\n" + a + "\nThe new key:\n" + b + "# " + strings.ReplaceAll(a, "\n", "\n# "),
		"UTF-16":            got(wide.String(a + b)),
		"a set with a mark": "\ufeff" + set(jwk),
	} {
		if keys, err := ParsePublicKeys([]byte(file)); len(keys) != 2 {
			t.Errorf("%s: want 2 keys, got %d: %v", name, len(keys), err)
		}
	}
	for file, want := range map[string]string{
		a + b[:60]:                            "line 4",
		a[:60] + "\n" + b:                     "line 1",
		a + b[1:]:                             "line 4",
		a + b[27:]:                            "line 4",
		a + strings.ReplaceAll(b, "\n", `\n`): "line 4",
		a + strings.ReplaceAll(b, "-----", "—–"):                                  "line 4",
		a + strings.Replace(b, "MC", "M*", 1):                                     "line 4",
		a + got(wide.String(b)):                                                   "line 4",
		a + set(jwk):                                                              "line 4",
		a + "ssh-ed25519 AAAA" + strings.Repeat("C3", 32):                         "line 4",
		a + public(got(ecdsa.GenerateKey(elliptic.P384(), rand.Reader)).Public()): "key 2",
		set(`{"kty": "OKP", "crv": "Ed25519", "x": "AAAA"}`):                      "key 2",
		set(jwk) + a: "after top-level value",
	} {
		if _, err := ParsePublicKeys([]byte(file)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: want an error with %q, got %v", file, want, err)
		}
	}
}

func TestPrivateKeyAsOpenSSLWritesIt(t *testing.T) {
	key := inPEM("EC PRIVATE KEY", got(x509.MarshalECPrivateKey(got(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)))))
	curve := inPEM("EC PARAMETERS", []byte("\x06\x08\x2a\x86\x48\xce\x3d\x03\x01\x07"))
	for file, isOne := range map[string]bool{curve + key: true, "\ufeff" + key: true, key + key: false, curve: false} {
		if _, err := token.ParsePrivateKey([]byte(file)); (err == nil) != isOne {
			t.Errorf("%q: want a key: %v, got the error %v", file, isOne, err)
		}
	}
}
