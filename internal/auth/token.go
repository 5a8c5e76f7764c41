package auth

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/golang-jwt/jwt/v5"
)

// maxTokenBytes bounds what is parsed for an unauthenticated client.
const maxTokenBytes = 4096

// Verify fails with one of these. Their messages are fit for the client.
var (
	ErrNoToken = errors.New("no token")
	ErrInvalid = errors.New("invalid token")
	ErrExpired = errors.New("token expired")
)

// claims is a Grant as it is encoded in a token.
type claims struct {
	jwt.RegisteredClaims
	Agent       string   `json:"agent,omitempty"`
	Repos       []string `json:"repos"`
	Access      Access   `json:"access"`
	RefPrefixes []string `json:"ref_prefixes,omitempty"`
	View        string   `json:"view,omitempty"`
	Parents     []string `json:"parents,omitempty"`
}

// UnmarshalJSON refuses unknown claims. A limit that is misspelled, or newer
// than this server, would otherwise be no limit at all.
func (c *claims) UnmarshalJSON(data []byte) error {
	type plain claims
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	return decoder.Decode((*plain)(c))
}

// FromRequest returns the token that a request carries as its Basic password
// or its Bearer token, or "" if there is none.
func FromRequest(r *http.Request) string {
	if _, password, ok := r.BasicAuth(); ok {
		return password
	}
	if scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return strings.TrimSpace(token)
	}
	return ""
}

// Mint signs a token for the grant, under a random id if it has none.
func (k *Keys) Mint(g Grant) (string, error) {
	if err := g.check(); err != nil {
		return "", fmt.Errorf("mint token: %w", err)
	}
	token, err := jwt.NewWithClaims(jwt.SigningMethodHS256, &claims{
		RegisteredClaims: jwt.RegisteredClaims{
			ID:        cmp.Or(g.ID, rand.Text()),
			Subject:   g.Subject,
			ExpiresAt: jwt.NewNumericDate(g.Expires),
		},
		Agent:       g.Agent,
		Repos:       g.Repos,
		Access:      g.Access,
		RefPrefixes: g.RefPrefixes,
		View:        g.View,
		Parents:     g.Parents,
	}).SignedString(k.tokenKeys[0])
	if err != nil {
		return "", fmt.Errorf("mint token: %w", err)
	}
	if len(token) > maxTokenBytes {
		return "", fmt.Errorf("mint token: longer than %d bytes", maxTokenBytes)
	}
	return token, nil
}

// Verify returns the grant of a token that one of the secrets signed and that
// has not expired.
func (k *Keys) Verify(token string) (*Grant, error) {
	if token == "" {
		return nil, ErrNoToken
	}
	if len(token) > maxTokenBytes {
		return nil, fmt.Errorf("%w: longer than %d bytes", ErrInvalid, maxTokenBytes)
	}
	grant, ok := k.verified.get(token)
	if !ok {
		var err error
		if grant, err = k.parse(token); err != nil {
			return nil, err
		}
		k.verified.put(token, grant)
	}
	if !k.Now().Before(grant.Expires) {
		return nil, ErrExpired
	}
	return grant, nil
}

func (k *Keys) parse(token string) (*Grant, error) {
	var c claims
	_, err := jwt.ParseWithClaims(token, &c, k.keySet,
		jwt.WithValidMethods([]string{jwt.SigningMethodHS256.Alg()}),
		jwt.WithExpirationRequired(),
		jwt.WithStrictDecoding(),
		jwt.WithTimeFunc(k.Now),
	)
	if errors.Is(err, jwt.ErrTokenExpired) {
		return nil, ErrExpired
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	grant := &Grant{
		ID:          cmp.Or(c.ID, impliedID(token)),
		Subject:     c.Subject,
		Agent:       c.Agent,
		Repos:       c.Repos,
		Access:      c.Access,
		RefPrefixes: c.RefPrefixes,
		View:        c.View,
		Expires:     c.ExpiresAt.Time,
		Parents:     c.Parents,
	}
	if err := grant.check(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return grant, nil
}

// IDOf returns a token's id without checking the token, in order to revoke it.
// It reports false for text that is not in the form of one.
func IDOf(token string) (string, bool) {
	var c claims
	if _, _, err := jwt.NewParser().ParseUnverified(token, &c); err != nil {
		return "", false
	}
	return cmp.Or(c.ID, impliedID(token)), true
}

func (k *Keys) keySet(*jwt.Token) (any, error) {
	var set jwt.VerificationKeySet
	for _, key := range k.tokenKeys {
		set.Keys = append(set.Keys, key)
	}
	return set, nil
}

// impliedID names a token that was minted without an id. It hashes the signed
// part only, since the holder can encode the signature in another way.
func impliedID(token string) string {
	sum := sha256.Sum256([]byte(token[:strings.LastIndexByte(token, '.')]))
	return hex.EncodeToString(sum[:16])
}
