package auth

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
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
		if set, err := ParsePublicKeys([]byte(file)); len(set.Keys) != 2 || set.Unusable != nil {
			t.Errorf("%s: want 2 keys, got %d: %v", name, len(set.Keys), cmp.Or(err, set.Unusable))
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
		set, err := ParsePublicKeys([]byte(file))
		if err = cmp.Or(err, set.Unusable); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: want an error with %q, got %v", file, want, err)
		}
	}
}

func TestOnlyKeysThatMayVerifyAreTaken(t *testing.T) {
	encode := base64.RawURLEncoding.EncodeToString
	rsaKey := fmt.Sprintf(`"kty": "RSA", "e": "AQAB", "n": %q`, encode(got(rsa.GenerateKey(rand.Reader, 2048)).N.Bytes()))
	edKey := fmt.Sprintf(`"kty": "OKP", "crv": "Ed25519", "x": %q`, encode(newEd25519().Public().(ed25519.PublicKey)))
	for _, c := range []struct {
		key, more       string
		taken, reported bool
	}{
		{rsaKey, `"kid": "k"`, true, false}, {rsaKey, `"use": "sig", "key_ops": ["verify"], "alg": "RS256"`, true, false},
		{edKey, `"alg": "EdDSA"`, true, false}, {edKey, `"alg": "Ed25519"`, true, false},
		{rsaKey, `"use": "enc"`, false, false}, {rsaKey, `"use": "tls"`, false, false},
		{rsaKey, `"key_ops": ["encrypt"]`, false, false}, {rsaKey, `"key_ops": ["wrapKey"]`, false, false},
		{rsaKey, `"key_ops": ["sign"]`, false, false}, {rsaKey, `"key_ops": []`, false, false},
		{rsaKey, `"use": "sig", "key_ops": ["encrypt"]`, false, false}, {rsaKey, `"alg": "RSA-OAEP"`, false, false},
		{rsaKey, `"alg": "PS256"`, false, true}, {rsaKey, `"alg": "ES256"`, false, true}, {rsaKey, `"key_ops": "verify"`, false, true},
		{`"kty": "AKP"`, `"alg": "ML-DSA-44"`, false, true},
	} {
		set, err := ParsePublicKeys(fmt.Appendf(nil, `{"keys": [{%s, %s}, {%s}]}`, c.key, c.more, edKey))
		if err != nil || len(set.Keys) == 0 || (len(set.Keys) == 2) != c.taken || (set.Unusable != nil) != c.reported {
			t.Errorf("%s: got %d keys of 2, %v, %v; want it taken: %v, reported: %v", c.more, len(set.Keys), set.Unusable, err, c.taken, c.reported)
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
