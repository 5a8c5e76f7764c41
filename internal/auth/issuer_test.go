package auth

import (
	"crypto"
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
	"time"

	"github.com/golang-jwt/jwt/v5"

	"kedge.dev/kedge/token"
)

func got[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// trusting returns a cluster's keys that trust a private key, and its signer.
func trusting(private crypto.Signer) (*Keys, *token.Signer) {
	public := pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: got(x509.MarshalPKIXPublicKey(private.Public()))})
	keys := got(ParseKeys(NewSecret()))
	keys.Trust(&Issuer{Name: "platform", Audience: "git", MaxLife: time.Hour, Keys: got(ParsePublicKeys(public)).Keys})
	signer := got(token.ParsePrivateKey(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: got(x509.MarshalPKCS8PrivateKey(private))})))
	signer.Issuer = "platform"
	signer.Audience = "git"
	return keys, signer
}

func newEd25519() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil)
	return key
}

var agentScope = token.Scope{Agent: "7", Repos: []string{"acme/*", "other/*"}, Access: Write, RefPrefixes: []string{"refs/heads/a/"}, View: "a/", NoCreate: true}

func TestEachKindOfKeySignsTokensThatCanBeNarrowed(t *testing.T) {
	for _, private := range []crypto.Signer{newEd25519(), got(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), got(rsa.GenerateKey(rand.Reader, 2048))} {
		keys, signer := trusting(private)
		text := got(signer.Mint("bot", agentScope, time.Hour))
		first := got(keys.Verify(text))
		grant := first
		for range MaxParents {
			narrowed := got(keys.Mint(got(grant.Narrow(Grant{Agent: "x", Repos: []string{"other/web"}}))))
			if claims, _ := base64.RawURLEncoding.DecodeString(strings.Split(narrowed, ".")[1]); strings.Contains(string(claims), text[len(text)-20:]) {
				t.Error("a narrowed token shows its ancestor")
			}
			grant = got(keys.Verify(narrowed))
		}
		if grant.Parents[0] != first.ID || grant.Payer() != "acme" || grant.Agent != "7"+strings.Repeat("/x", MaxParents) || grant.Allows("acme/web", Read) {
			t.Errorf("%T: narrowed to %+v", private, grant)
		}
	}
}

func TestAServerCannotWidenAToken(t *testing.T) {
	keys, signer := trusting(newEd25519())
	parent := got(keys.Verify(got(signer.Mint("bot", agentScope, time.Hour))))
	for name, forge := range map[string]func(*Grant){
		"no ancestor": func(g *Grant) { g.ancestor = "" },
		"its own ancestor": func(g *Grant) {
			g.ancestor = got(keys.Mint(Grant{ID: parent.ID, Subject: "bot", Repos: []string{"*"}, Access: Admin, Expires: g.Expires}))
		},
		"access":     func(g *Grant) { g.Access = Admin },
		"repos":      func(g *Grant) { g.Repos = []string{"*"} },
		"refs":       func(g *Grant) { g.RefPrefixes = nil },
		"view":       func(g *Grant) { g.View = "" },
		"creation":   func(g *Grant) { g.NoCreate = false },
		"subject":    func(g *Grant) { g.Subject = "operator" },
		"agent":      func(g *Grant) { g.Agent = "77" },
		"expiry":     func(g *Grant) { g.Expires = g.Expires.Add(time.Hour) },
		"revocation": func(g *Grant) { g.Parents = []string{"another"} },
		"payer":      func(g *Grant) { g.ChargedTo = "victim" },
	} {
		forged := got(parent.Narrow(Grant{}))
		honest := forged
		honest.signers = []Signer{parent.signers[0], signerOf(keys.tokenKeys[0], nil)}
		forge(&forged)
		if grant, err := keys.Verify(got(keys.Mint(forged))); err == nil && fmt.Sprint(*grant) != fmt.Sprint(honest) {
			t.Errorf("%s: got %+v, want an error or %+v", name, grant, honest)
		}
	}
}

func TestTheIssuersTokensAreChecked(t *testing.T) {
	private := newEd25519()
	keys, signer := trusting(private)
	now := time.Now().Unix()
	sign := func(method jwt.SigningMethod, key any, claim string, value any) string {
		claims := jwt.MapClaims{"iss": "platform", "aud": "git", "iat": now, "exp": now + 3600, "repos": []string{"*"}, "access": "read", claim: value}
		return got(jwt.NewWithClaims(method, claims).SignedString(key))
	}
	good := sign(jwt.SigningMethodEdDSA, private, "sub", "bot")
	narrowed := got(keys.Mint(got(got(keys.Verify(good)).Narrow(Grant{}))))
	got(keys.Verify(narrowed))
	for name, text := range map[string]string{
		"issuer":            sign(jwt.SigningMethodEdDSA, private, "iss", "other"),
		"audience":          sign(jwt.SigningMethodEdDSA, private, "aud", "other"),
		"no iat":            sign(jwt.SigningMethodEdDSA, private, "iat", nil),
		"a late iat":        sign(jwt.SigningMethodEdDSA, private, "iat", now+3000),
		"too long":          got(signer.Mint("bot", agentScope, 2*time.Hour)),
		"another key":       sign(jwt.SigningMethodEdDSA, newEd25519(), "sub", "bot"),
		"no signature":      sign(jwt.SigningMethodNone, jwt.UnsafeAllowNoneSignatureType, "sub", "bot"),
		"public key as MAC": sign(jwt.SigningMethodHS256, []byte(private.Public().(ed25519.PublicKey)), "sub", "bot"),
	} {
		if _, err := keys.Verify(text); err == nil {
			t.Errorf("%s: the token is valid", name)
		}
	}

	next := newEd25519()
	set := fmt.Sprintf(`{"keys": [{"kty": "oct", "k": "AAAA"}, {"kty": "OKP", "crv": "Ed25519", "kid": "2", "x": %q}]}`,
		base64.RawURLEncoding.EncodeToString(next.Public().(ed25519.PublicKey)))
	keys.Trust(&Issuer{Name: "platform", Audience: "git", MaxLife: time.Hour, Keys: got(ParsePublicKeys([]byte(set))).Keys})
	got(keys.Verify(sign(jwt.SigningMethodEdDSA, next, "sub", "bot")))
	for _, text := range []string{good, narrowed} {
		if _, err := keys.Verify(text); err == nil {
			t.Error("a token outlasts its key")
		}
	}
}
