package access

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/token"
)

func TestRequestThatIsOpenEndsWithItsTokensKey(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	public, private, err := ed25519.GenerateKey(nil)
	check(err)
	other, _, err := ed25519.GenerateKey(nil)
	check(err)
	der, err := x509.MarshalPKCS8PrivateKey(private)
	check(err)
	signer, err := token.ParsePrivateKey(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}))
	check(err)
	signer.Issuer, signer.Audience = "platform", "git"
	keys, err := auth.ParseKeys(auth.NewSecret())
	check(err)
	trust := func(public ...auth.PublicKey) {
		keys.Trust(&auth.Issuer{Name: signer.Issuer, Audience: signer.Audience, MaxLife: time.Hour, Keys: public})
	}
	trust(auth.PublicKey{Key: public})

	text, err := signer.Mint("thief", token.Scope{Repos: []string{"*"}, Access: auth.Admin}, time.Hour)
	check(err)
	wide, err := keys.Verify(text)
	check(err)
	child, err := wide.Narrow(auth.Grant{Access: auth.Write})
	check(err)
	text, err = keys.Mint(child)
	check(err)
	narrow, err := keys.Verify(text)
	check(err)

	for _, d := range []door{{token: wide}, {token: narrow}, {token: narrow, uploading: true}} {
		d.gate = &Gate{Keys: keys}
		if d.uploading { // It may outlast its token.
			keys.Now = func() time.Time { return wide.Expires.Add(time.Hour) }
		}
		trust(auth.PublicKey{Key: other}, auth.PublicKey{Key: public})
		check(d.checkToken(t.Context()))
		trust(auth.PublicKey{Key: other})
		if denial, ok := errors.AsType[*Denial](d.checkToken(t.Context())); !ok || denial.Cause != Unauthenticated {
			t.Errorf("with its key removed, a token with %s access gets %v", d.token.Access, denial)
		}
	}
}

func TestWaitWhoseKeyIsUnknownEndsUnlessThatMayBeNew(t *testing.T) {
	for name, row := range map[string]struct {
		wasTrusted, ends bool
		waited           time.Duration
	}{
		"a key that was removed here first": {wasTrusted: true, ends: true},
		"a key that has yet to come":        {waited: 10 * time.Minute},
		"a key that never came":             {waited: 2 * time.Hour, ends: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			secret := auth.NewSecret()
			public, private, _ := ed25519.GenerateKey(nil)
			other, _, _ := ed25519.GenerateKey(nil)
			der, _ := x509.MarshalPKCS8PrivateKey(private)
			signer, _ := token.ParsePrivateKey(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}))
			signer.Issuer, signer.Audience = "platform", "git"
			trusting := func(each ...ed25519.PublicKey) *auth.Keys {
				keys, _ := auth.ParseKeys(secret)
				for _, key := range each {
					keys.Trust(&auth.Issuer{Name: signer.Issuer, Audience: signer.Audience, MaxLife: 24 * time.Hour, Keys: []auth.PublicKey{{Key: key}}})
				}
				return keys
			}
			receiver, judge := trusting(public), trusting(other)
			if row.wasTrusted {
				judge = trusting(public, other, other)
			}
			text, _ := signer.Mint("agent", token.Scope{Repos: []string{"*"}, Access: auth.Write}, 24*time.Hour)
			grant, err := receiver.Verify(text)
			if err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Second)
			began := time.Now()
			time.Sleep(row.waited)
			reason, err := (&Gate{Keys: judge}).Ended(t.Context(), &auth.Grant{ID: grant.ID, Expires: grant.Expires}, grant.Signers(), began)
			if (reason != "") != row.ends || (err == nil) != row.ends {
				t.Errorf("%s: got %q, %v; want an end: %t", name, reason, err, row.ends)
			}
		})
	}
}
