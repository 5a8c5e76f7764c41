package auth

import (
	"bytes"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/MicahParks/jwkset"
	"github.com/golang-jwt/jwt/v5"

	"kedge.dev/kedge/token"
)

const (
	// maxPublicKeys bounds the keys that a forged signature is tried against.
	maxPublicKeys = 8
	// maxIssuerSkew is how far the issuer's clock may be ahead.
	maxIssuerSkew = 5 * time.Minute

	ancestorPurpose = "ancestor"
)

// An Issuer signs tokens with private keys that no server has.
type Issuer struct {
	Name, Audience string
	// MaxLife bounds the time from a token's iat to its exp.
	MaxLife time.Duration
	Keys    []PublicKey
}

// A PublicKey is one of an issuer's. Its ID may be empty.
type PublicKey struct {
	ID  string
	Key any
}

// ParsePublicKeys reads keys in PEM, or a JSON Web Key Set. It passes over those of kinds that tokens do not use.
func ParsePublicKeys(data []byte) (keys []PublicKey, err error) {
	var set jwkset.JWKSMarshal
	if bytes.HasPrefix(bytes.TrimSpace(data), []byte("{")) {
		if err := json.Unmarshal(data, &set); err != nil {
			return nil, err
		}
	}
	for _, marshaled := range set.Keys {
		key, err := jwkset.NewJWKFromMarshal(marshaled, jwkset.JWKMarshalOptions{}, jwkset.JWKValidateOptions{})
		if err == nil && marshaled.USE != jwkset.UseEnc {
			keys = append(keys, PublicKey{marshaled.KID, key.Key()})
		}
	}
	for block, rest := pem.Decode(data); block != nil; block, rest = pem.Decode(rest) {
		key, err := x509.ParsePKIXPublicKey(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("a %s is not a public key; make one with: openssl pkey -pubout", block.Type)
		}
		keys = append(keys, PublicKey{Key: key})
	}
	keys = slices.DeleteFunc(keys, func(k PublicKey) bool { return token.MethodOf(k.Key) == nil })
	if len(keys) == 0 || len(keys) > maxPublicKeys {
		return nil, fmt.Errorf("want 1 to %d public keys (Ed25519, P-256, or RSA of 2,048 to 4,096 bits), found %d", maxPublicKeys, len(keys))
	}
	return keys, nil
}

// Trust makes the issuer's tokens, and those narrowed from them, the only valid ones. It may be called again with other keys.
func (k *Keys) Trust(issuer *Issuer) { k.trusted.Store(&trust{issuer: issuer}) }

// trust is who may sign, with the tokens that have passed under those rules.
type trust struct {
	// issuer is nil if the cluster's secret signs.
	issuer   *Issuer
	verified grantCache
}

func (i *Issuer) keySet(t *jwt.Token) jwt.VerificationKeySet {
	var set jwt.VerificationKeySet
	id, _ := t.Header["kid"].(string)
	for _, k := range i.Keys {
		if named := id == "" || k.ID == "" || k.ID == id; named && token.MethodOf(k.Key) == t.Method {
			set.Keys = append(set.Keys, k.Key)
		}
	}
	return set
}

func (i *Issuer) check(c *token.Claims, now time.Time) error {
	switch {
	case c.Issuer != i.Name || !slices.Contains(c.Audience, i.Audience):
		return errors.New("it is from another issuer, or for another audience")
	case c.IssuedAt == nil || c.IssuedAt.After(now.Add(maxIssuerSkew)):
		return errors.New("its iat is missing, or in the future")
	case c.ExpiresAt.Sub(c.IssuedAt.Time) > i.MaxLife:
		return fmt.Errorf("it lasts longer than %v", i.MaxLife)
	}
	return nil
}

// within returns what both a token that a server signed and its ancestor allow. Whoever has the
// cluster's secret could have written anything in the former, so it is narrowed again here.
func within(ancestor, claimed *Grant) (*Grant, error) {
	want := *claimed
	want.Agent = ""
	grant, err := ancestor.Narrow(want)
	if err != nil {
		return nil, err
	}
	lineage := ancestor.Lineage()
	descends := len(claimed.Parents) >= len(lineage) && slices.Equal(claimed.Parents[:len(lineage)], lineage)
	ownAgent := ancestor.Agent == "" || strings.HasPrefix(claimed.Agent+"/", ancestor.Agent+"/")
	if !descends || !ownAgent {
		return nil, fmt.Errorf("its parents or its agent: %w", ErrWider)
	}
	grant.ID = claimed.ID
	grant.Parents = claimed.Parents
	grant.Agent = claimed.Agent
	if ancestor.Allows("*", Admin) {
		grant.ChargedTo = claimed.ChargedTo
	}
	return &grant, nil
}
