package main

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/repo/access"
	"kedge.dev/kedge/token"
)

func TestKeySetThatParsesReplacesTheOldOne(t *testing.T) {
	newKey := func() (jwk, signed string) {
		public, private, _ := ed25519.GenerateKey(nil)
		der, _ := x509.MarshalPKCS8PrivateKey(private)
		signer, _ := token.ParsePrivateKey(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}))
		signer.Issuer = "i"
		signer.Audience = "a"
		signed, err := signer.Mint("s", token.Scope{Repos: []string{"*"}, Access: token.Read}, time.Hour)
		if err != nil {
			t.Fatal(err)
		}
		return fmt.Sprintf(`{"kty": "OKP", "crv": "Ed25519", "x": %q}`, base64.RawURLEncoding.EncodeToString(public)), signed
	}
	set := func(keys ...string) string { return `{"keys": [` + strings.Join(keys, ",") + "]}" }
	oldKey, oldToken := newKey()
	nextKey, nextToken := newKey()
	for name, c := range map[string]struct {
		published string
		after     time.Duration
		old, next bool
	}{
		"another key":            {published: set(nextKey), next: true},
		"an empty set":           {published: set()},
		"an empty file":          {published: "\n"},
		"beside a strange key":   {published: set(`{"kty": "AKP"}`, nextKey), next: true},
		"beside a malformed":     {published: set(`{"kty": 7}`, "7", nextKey), next: true},
		"too many":               {published: set(strings.Repeat(nextKey+",", 20) + nextKey), next: true},
		"only a strange key":     {published: set(`{"kty": "AKP"}`)},
		"a key commented out":    {published: "# -----BEGIN PUBLIC KEY-----\n# AAAA\n"},
		"other text":             {published: "nonsense", old: true},
		"no set":                 {published: `{"error": "busy"}`, old: true},
		"half a set":             {published: set(nextKey)[:20], old: true},
		"no set for a long time": {published: `{"error": "busy"}`, after: keySetMaxAge},
	} {
		keys, _ := auth.ParseKeys(auth.NewSecret())
		k := &tokenKeys{
			from: filepath.Join(t.TempDir(), "keys"), issuer: auth.Issuer{Name: "i", Audience: "a", MaxLife: time.Hour},
			keys: keys, log: slog.New(slog.DiscardHandler),
		}
		publish := func(text string) error {
			if err := os.WriteFile(k.from, []byte(text), 0o600); err != nil {
				t.Fatal(err)
			}
			return k.load(t.Context())
		}
		admits := func(text string) bool {
			_, err := keys.Verify(text)
			return err == nil
		}
		if publish(set()) == nil || publish(set(oldKey)) != nil || !admits(oldToken) {
			t.Fatal("a server should start with a key, and not with none")
		}
		grant, _ := keys.Verify(oldToken)
		k.read = k.read.Add(-c.after)
		_ = publish(c.published)
		if admits(oldToken) != c.old || admits(nextToken) != c.next || k.failing.Load() == c.next {
			t.Errorf("%s: the old key admits: %v, the next: %v, failing: %v", name, admits(oldToken), admits(nextToken), k.failing.Load())
		}
		reason, err := (&access.Gate{Keys: keys}).Ended(t.Context(), &auth.Grant{Expires: grant.Expires}, grant.Signers(), time.Now())
		if isUnread := c.after > 0; (reason != "") != (!c.old && !isUnread) || (err != nil) != isUnread {
			t.Errorf("%s: a landing that waits with the old key gets %q, %v; want an end only if that was removed", name, reason, err)
		}
	}
}
