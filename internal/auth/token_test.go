package auth

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

const (
	oldSecret = "the old secret of the cluster"
	newSecret = "the new secret of the cluster"
)

var noon = time.Unix(2_000_000_000, 0)

func keysAtNoon(t testing.TB, secret string) *Keys {
	t.Helper()
	keys, err := ParseKeys(secret)
	if err != nil {
		t.Fatal(err)
	}
	keys.Now = func() time.Time { return noon }
	return keys
}

func agentGrant() Grant {
	return Grant{
		ID: "id", Subject: "agent", Repos: []string{"acme/*", "other/web"}, Access: Write,
		RefPrefixes: []string{"refs/heads/agent/"}, View: "agent/", NoCreate: true, Expires: noon.Add(time.Hour), Parents: []string{"root"},
	}
}

func mint(t testing.TB, keys *Keys, g Grant) string {
	t.Helper()
	token, err := keys.Mint(g)
	if err != nil {
		t.Fatal(err)
	}
	return token
}

func TestTokenCarriesItsGrantUntilItExpires(t *testing.T) {
	keys, want := keysAtNoon(t, oldSecret), agentGrant()
	token := mint(t, keys, want)
	want.signers = []Signer{signerOf(keys.tokenKeys[0], nil)}
	if got, err := keys.Verify(token); err != nil || !reflect.DeepEqual(*got, want) {
		t.Fatalf("got %+v, %v", got, err)
	}
	for name, keys := range map[string]*Keys{"cached": keys, "unseen": keysAtNoon(t, oldSecret)} {
		keys.Now = func() time.Time { return want.Expires }
		if _, err := keys.Verify(token); !errors.Is(err, ErrExpired) {
			t.Errorf("a %s token at its expiry: %v", name, err)
		}
	}
}

func TestRotation(t *testing.T) {
	steps := []string{oldSecret, oldSecret + "," + newSecret, newSecret + ", " + oldSecret, newSecret}
	for i, signer := range steps {
		token := mint(t, keysAtNoon(t, signer), agentGrant())
		for j, verifier := range steps {
			want := !(i < 2 && j == 3) && !(i >= 2 && j == 0)
			if _, err := keysAtNoon(t, verifier).Verify(token); (err == nil) != want {
				t.Errorf("signed at step %d, verified at step %d: %v", i, j, err)
			}
		}
	}
}

func TestWeakSecretsAreRefused(t *testing.T) {
	for _, secret := range []string{"", "short", oldSecret + ",", strings.Repeat(oldSecret+",", maxSecrets) + newSecret} {
		if _, err := ParseKeys(secret); err == nil {
			t.Errorf("accepted %q", secret)
		}
	}
}

func TestForgeriesAreRefused(t *testing.T) {
	keys := keysAtNoon(t, oldSecret)
	sign := func(method jwt.SigningMethod, key any, claim string, value any) string {
		claims := jwt.MapClaims{"exp": noon.Unix() + 60, "repos": []string{"*"}, "access": "read", claim: value}
		if value == nil {
			delete(claims, claim)
		}
		token, err := jwt.NewWithClaims(method, claims).SignedString(key)
		if err != nil {
			t.Fatal(err)
		}
		return token
	}
	key, hs256 := keys.tokenKeys[0], jwt.SigningMethodHS256
	if grant, err := keys.Verify(sign(hs256, key, "iss", "a platform")); err != nil || grant.ID == "" {
		t.Fatalf("the honest token gives %+v, %v", grant, err)
	}
	for name, token := range map[string]string{
		"unsigned":               sign(jwt.SigningMethodNone, jwt.UnsafeAllowNoneSignatureType, "", nil),
		"another algorithm":      sign(jwt.SigningMethodHS512, key, "", nil),
		"the bare secret":        sign(hs256, []byte(oldSecret), "", nil),
		"another purpose's key":  sign(hs256, keys.Derive("gossip")[0], "", nil),
		"an expiry that is text": sign(hs256, key, "exp", "17999999992"),
		"no expiry":              sign(hs256, key, "exp", nil),
		"no repositories":        sign(hs256, key, "repos", nil),
		"no access":              sign(hs256, key, "access", nil),
		"unknown access":         sign(hs256, key, "access", "root"),
		"misspelled limit":       sign(hs256, key, "ref_prefix", []string{"refs/heads/x"}),
		"star in the middle":     sign(hs256, key, "repos", []string{"*/web"}),
		"not yet valid":          sign(hs256, key, "nbf", noon.Unix()+1),
		"too long":               sign(hs256, key, "view", strings.Repeat("x", 4096)),
	} {
		if _, err := keys.Verify(token); !errors.Is(err, ErrInvalid) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestCacheIsBounded(t *testing.T) {
	var cache grantCache
	for i := range maxCachedGrants + 1 {
		cache.put(fmt.Sprint(i), nil)
	}
	if len(cache.grants) > maxCachedGrants {
		t.Errorf("holds %d grants", len(cache.grants))
	}
}

func TestFromRequest(t *testing.T) {
	for header, want := range map[string]string{"": "", "Bearer t": "t", "bearer  t": "t", "Basic dTp0": "t", "Basic !": "", "Digest t": ""} {
		if got := FromRequest(&http.Request{Header: http.Header{"Authorization": {header}}}); got != want {
			t.Errorf("%q gives %q, want %q", header, got, want)
		}
	}
}

func TestDocumentedPythonMintsAValidToken(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip(err)
	}
	doc, err := os.ReadFile("../../docs/security.md")
	if err != nil {
		t.Fatal(err)
	}
	_, script, _ := strings.Cut(string(doc), "```python\n")
	script, _, _ = strings.Cut(script, "```")
	python := exec.CommandContext(t.Context(), "python3", "-c", script)
	python.Env = append(os.Environ(), "KEDGE_SECRET="+newSecret+","+oldSecret)
	token, err := python.Output()
	if err != nil {
		t.Fatal(err)
	}
	keys := keysAtNoon(t, newSecret)
	keys.Now = time.Now
	grant, err := keys.Verify(strings.TrimSpace(string(token)))
	if err != nil || !grant.Allows("acme/web", Write) || !grant.MayWrite("refs/heads/agent/42/x") || grant.MayWrite("refs/heads/main") {
		t.Errorf("got %+v, %v", grant, err)
	}
}

func FuzzVerify(f *testing.F) {
	keys := keysAtNoon(f, oldSecret)
	honest := mint(f, keys, agentGrant())
	want := agentGrant()
	want.signers = []Signer{signerOf(keys.tokenKeys[0], nil)}
	f.Add(honest)
	f.Add("e30.e30.")
	f.Fuzz(func(t *testing.T, token string) {
		if grant, err := keys.Verify(token); err == nil && !reflect.DeepEqual(*grant, want) {
			t.Errorf("%q was taken for %+v", token, grant)
		}
	})
}

func TestTokenThatIsNotYetValidIsKnownOnlyToRevokeIt(t *testing.T) {
	keys := keysAtNoon(t, newSecret)
	sign := func(key []byte) string {
		text, err := jwt.NewWithClaims(jwt.SigningMethodHS256, jwt.MapClaims{
			"jti": "early", "repos": []string{"*"}, "access": "read", "nbf": noon.Unix() + 60, "exp": noon.Unix() + 120,
		}).SignedString(key)
		if err != nil {
			t.Fatal(err)
		}
		return text
	}
	early := sign(keys.tokenKeys[0])
	if grant, err := keys.VerifyEarly(early); err != nil || grant.ID != "early" {
		t.Errorf("it cannot be revoked: %v", err)
	}
	if _, err := keys.Verify(early); err == nil {
		t.Error("it works too soon")
	}
	if _, err := keys.VerifyEarly(sign([]byte("forged"))); err == nil {
		t.Error("a forgery can revoke the id")
	}
}

func TestEmptyListOfRefPrefixesIsNoGrant(t *testing.T) {
	keys := keysAtNoon(t, newSecret)
	text, err := jwt.NewWithClaims(jwt.SigningMethodHS256, jwt.MapClaims{
		"repos": []string{"*"}, "access": "write", "ref_prefixes": []string{}, "exp": noon.Unix() + 60,
	}).SignedString(keys.tokenKeys[0])
	if _, errVerify := keys.Verify(text); err != nil || !errors.Is(errVerify, ErrInvalid) {
		t.Error(err, errVerify)
	}
}

// RFC 7515 has a verifier refuse a token that depends on an extension which it does not know.
func TestTokenWithACriticalExtensionIsRefused(t *testing.T) {
	keys := got(ParseKeys(NewSecret()))
	plain, _, err := jwt.NewParser().ParseUnverified(got(keys.Mint(Grant{Repos: []string{"*"}, Access: Read, Expires: time.Now().Add(time.Hour)})), jwt.MapClaims{})
	if err != nil {
		t.Fatal(err)
	}
	got(keys.Verify(got(plain.SignedString(keys.tokenKeys[0]))))
	for _, crit := range []any{[]string{"bound"}, []string{}, "bound", nil} {
		plain.Header["crit"] = crit
		if _, err := keys.Verify(got(plain.SignedString(keys.tokenKeys[0]))); !errors.Is(err, ErrInvalid) {
			t.Errorf("with the crit %v, Verify gives %v", crit, err)
		}
	}
}
