package auth

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

// A Signer names a key that has signed a token, and gives no way to sign. It is for what outlasts the token's text.
type Signer uint64

// Signers returns the keys on which a verified grant rests. An encoded grant lacks them.
func (g *Grant) Signers() []Signer { return g.signers }

// CheckSigners fails unless a token that rests on those keys would still be taken.
func (k *Keys) CheckSigners(signers []Signer) error {
	issuer := k.trusted.Load().issuer
	public := issuer.signers()
	isPublic := func(s Signer) bool { return slices.Contains(public, s) }
	removed := func(s Signer) bool { return !isPublic(s) && !k.HasSecret([]Signer{s}) }
	if slices.ContainsFunc(signers, removed) || (issuer != nil && !slices.ContainsFunc(signers, isPublic)) {
		return fmt.Errorf("%w: the key that signed it is no longer trusted", ErrInvalid)
	}
	return nil
}

// signers takes a nil issuer.
func (i *Issuer) signers() (public []Signer) {
	if i != nil {
		for _, key := range i.Keys {
			public = append(public, signerOf(key.Key, i))
		}
	}
	return public
}

// maxKeyLag bounds the time that a new key takes to reach every server.
const maxKeyLag = time.Hour

// MayBeNew reports whether keys that are not trusted, but that another server took at some time, may be on their way here.
func (k *Keys) MayBeNew(signers []Signer, takenAt time.Time) bool {
	t := k.trusted.Load()
	if t.issuer != nil && t.issuer.Unread {
		return true
	}
	public := t.issuer.signers()
	wasRemoved := func(s Signer) bool { return t.known[s] && !slices.Contains(public, s) }
	return t.since.Before(takenAt) && time.Since(takenAt) < maxKeyLag && !slices.ContainsFunc(signers, wasRemoved)
}

// HasSecret reports whether one of the signers is among the secrets. The keys may be nil.
func (k *Keys) HasSecret(signers []Signer) bool {
	return k != nil && slices.ContainsFunc(k.tokenKeys, func(key []byte) bool { return slices.Contains(signers, signerOf(key, nil)) })
}

// signerOfToken is for a token that has been verified.
func (k *Keys) signerOfToken(t *jwt.Token, signedText string, issuer *Issuer) Signer {
	keys := k.keySet(t, issuer).Keys
	for len(keys) > 1 && t.Method.Verify(signedText, t.Signature, keys[0]) != nil {
		keys = keys[1:]
	}
	return signerOf(keys[0], issuer)
}

func signerOf(key any, issuer *Issuer) Signer {
	text, isSecret := key.([]byte)
	if !isSecret {
		public, _ := x509.MarshalPKIXPublicKey(key) // It takes every kind that can sign a token.
		text = fmt.Appendf(public, "%q%q", issuer.Name, issuer.Audience)
	}
	sum := sha256.Sum256(append([]byte("kedge signer"), text...))
	return Signer(binary.BigEndian.Uint64(sum[:]))
}
