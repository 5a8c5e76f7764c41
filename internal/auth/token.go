package auth

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"kedge.dev/kedge/token"
)

// Verify fails with one of these. Their messages are fit for the client.
var (
	ErrNoToken = errors.New("no token")
	ErrInvalid = errors.New("invalid token")
	ErrExpired = errors.New("token expired")
)

// MaxClockAhead is how far a minter's clock may be ahead. A subject's revocation reaches as far, and so covers every token that is valid.
const MaxClockAhead = 5 * time.Minute

// FromRequest returns the token that a request carries, or "" if there is none.
// It takes the forms that clients use with other hosts, where the token may be the user's name.
func FromRequest(r *http.Request) string {
	if text, ok := strings.CutPrefix(r.Header.Get(LinkHeader), "Bearer "); ok { // Links are so at level 9.
		return text
	}
	if user, password, ok := r.BasicAuth(); ok {
		if partOfToken.MatchString(user) && !partOfToken.MatchString(password) {
			return user
		}
		return password
	}
	if scheme, text, _ := strings.Cut(r.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") || strings.EqualFold(scheme, "token") {
		return strings.TrimSpace(text)
	}
	return ""
}

// Mint signs a token for the grant with the cluster's secret, under a random id if it has none.
// A narrowed token is as old as its parent, so that it cannot outlive a revocation of their subject.
func (k *Keys) Mint(g Grant) (string, error) {
	if err := g.check(); err != nil {
		return "", fmt.Errorf("mint token: %w", err)
	}
	claims := &token.Claims{
		RegisteredClaims: jwt.RegisteredClaims{ID: cmp.Or(g.ID, token.NewID()), Subject: g.Subject, ExpiresAt: jwt.NewNumericDate(g.Expires)},
		Scope:            token.Scope{Agent: g.Agent, Repos: g.Repos, Access: g.Access, RefPrefixes: g.RefPrefixes, View: g.View, NoCreate: g.NoCreate, Checks: g.Checks},
		Parents:          g.Parents,
		ChargedTo:        g.ChargedTo,
	}
	if g.Issued != 0 {
		claims.IssuedAt = jwt.NewNumericDate(time.Unix(g.Issued, 0))
	} else if len(g.Parents) == 0 {
		claims.IssuedAt = jwt.NewNumericDate(k.Now())
	}
	if g.ancestor != "" {
		claims.Ancestor = k.ancestors.Seal(g.ancestor)
	}
	text, err := jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString(k.tokenKeys[0])
	if err != nil {
		return "", fmt.Errorf("mint token: %w", err)
	}
	if len(text) > token.MaxBytes {
		return "", fmt.Errorf("mint token: longer than %d bytes", token.MaxBytes)
	}
	return text, nil
}

// Verify returns the grant of a token that has not expired, and that one of the secrets signed.
// After [Keys.Trust] it must instead be the issuer's, or be narrowed from one of those.
func (k *Keys) Verify(text string) (*Grant, error) {
	if text == "" {
		return nil, ErrNoToken
	}
	if len(text) > token.MaxBytes {
		return nil, fmt.Errorf("%w: longer than %d bytes", ErrInvalid, token.MaxBytes)
	}
	trusted := k.trusted.Load()
	grant, ok := trusted.verified.get(text)
	if !ok {
		var err error
		if grant, err = k.parse(text, trusted.issuer, false); errors.Is(err, jwt.ErrTokenExpired) {
			return nil, ErrExpired
		} else if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
		}
		trusted.verified.put(text, grant)
	}
	if !k.Now().Before(grant.Expires) {
		return nil, ErrExpired
	}
	return grant, nil
}

// VerifyEarly is Verify, but also takes a token that will only be valid later, or has expired. It is for revoking it,
// which also drops the landings that still wait in its name.
func (k *Keys) VerifyEarly(text string) (*Grant, error) {
	grant, err := k.Verify(text)
	if err != nil && len(text) <= token.MaxBytes {
		if grant, errEarly := k.parse(text, k.trusted.Load().issuer, true); errEarly == nil {
			return grant, nil
		}
	}
	return grant, err
}

// CheckSigner fails if the issuer's key that a verified grant rests on has been removed since. It does not judge expiry.
func (k *Keys) CheckSigner(g *Grant) error {
	if g.ancestor == "" {
		return nil // The secrets do not change while a server runs.
	}
	trusted := k.trusted.Load()
	if _, ok := trusted.verified.get(g.ancestor); ok {
		return nil
	}
	ancestor, err := k.parse(g.ancestor, trusted.issuer, true)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	trusted.verified.put(g.ancestor, ancestor)
	return nil
}

// Signed returns the issuer's token that the grant rests on, if any. An encoded grant lacks it.
func (g *Grant) Signed() string { return g.ancestor }

// RestingOn returns a copy of a decoded grant that has its [Grant.Signed] again, for [Keys.CheckSigner].
func (g *Grant) RestingOn(signed string) *Grant {
	whole := *g
	whole.ancestor = signed
	return &whole
}

// parse judges a token now or, if early is set, at the last moment of its life.
func (k *Keys) parse(text string, issuer *Issuer, early bool) (*Grant, error) {
	var c token.Claims
	now := func() time.Time {
		if early && c.ExpiresAt != nil {
			return c.ExpiresAt.Add(-time.Nanosecond)
		}
		return k.Now()
	}
	parsed, err := jwt.ParseWithClaims(text, &c, func(t *jwt.Token) (any, error) { return k.keySet(t, issuer), nil },
		jwt.WithExpirationRequired(),
		jwt.WithStrictDecoding(),
		jwt.WithTimeFunc(now),
	)
	if err != nil {
		return nil, err
	}
	if _, ok := parsed.Header["crit"]; ok {
		return nil, errors.New("its header has crit, and no extension is supported")
	}
	if !early && c.NotBefore != nil && k.Earliest != nil && k.Earliest().Before(c.NotBefore.Time) {
		return nil, jwt.ErrTokenNotValidYet
	}
	grant := &Grant{
		ID:          cmp.Or(c.ID, impliedID(text)),
		Subject:     c.Subject,
		Agent:       c.Agent,
		Repos:       c.Repos,
		Access:      c.Access,
		RefPrefixes: c.RefPrefixes,
		View:        c.View,
		NoCreate:    c.NoCreate,
		Checks:      c.Checks,
		Expires:     c.ExpiresAt.Time,
		Parents:     c.Parents,
		ChargedTo:   c.ChargedTo,
	}
	if c.IssuedAt != nil {
		grant.Issued = c.IssuedAt.Unix()
		if !early && c.IssuedAt.After(k.Now().Add(MaxClockAhead)) {
			return nil, fmt.Errorf("its iat is over %v in the future: set the minter's clock, and give Unix seconds", MaxClockAhead)
		}
	}
	grant.signers = []Signer{k.signerOfToken(parsed, text[:strings.LastIndexByte(text, '.')], issuer)}
	switch err := grant.check(); {
	case err != nil:
		return nil, err
	case parsed.Method != jwt.SigningMethodHS256:
		grant.ancestor = text
		return grant, issuer.check(&c)
	case issuer == nil && c.Ancestor == "":
		return grant, nil
	}
	// The ancestor is shorter than this token, so the recursion ends.
	sealed, err := k.ancestors.Open(c.Ancestor)
	if err != nil {
		return nil, errors.New("this cluster takes only its issuer's tokens, and those narrowed from them")
	}
	ancestor, err := k.parse(sealed, issuer, early)
	if err != nil {
		return nil, err
	}
	return within(ancestor, grant)
}

// IDOf returns a token's id without checking the token, in order to revoke it.
// It reports false for text that is not in the form of one.
func IDOf(text string) (string, bool) {
	var c token.Claims
	if _, _, err := jwt.NewParser().ParseUnverified(text, &c); err != nil {
		return "", false
	}
	return cmp.Or(c.ID, impliedID(text)), true
}

// Every token has "eyJ" before a dot.
var partOfToken = regexp.MustCompile(`eyJ[\w-]*\.`)

// CheckID refuses what is not known to be a token's id, such as a subject, or an id that was badly copied. To revoke that would do nothing.
// No list of tokens is kept, so only an id that Kedge has made can be told, by the checksum at its end.
func CheckID(id string) error {
	if id != withCheck(id[:max(0, strings.LastIndexByte(id, '-'))]) {
		return errors.New("nothing was revoked: that is neither a whole token nor an id that Kedge has made; for a subject give --subject; " +
			"otherwise give the token or its id, with nothing before or after it, or add --exact (\"exact\" in the API) if you have read that id out of the token")
	}
	return nil
}

// keySet returns only keys that are meant for the token's algorithm. With none, the token is invalid.
func (k *Keys) keySet(t *jwt.Token, issuer *Issuer) (set jwt.VerificationKeySet) {
	switch {
	case t.Method == jwt.SigningMethodHS256:
		for _, key := range k.tokenKeys {
			set.Keys = append(set.Keys, key)
		}
	case issuer != nil:
		set = issuer.keySet(t)
	}
	return set
}

// impliedID names a token that was minted without an id. It hashes the signed
// part only, since the holder can encode the signature in another way.
func impliedID(text string) string {
	sum := sha256.Sum256([]byte(text[:strings.LastIndexByte(text, '.')]))
	return hex.EncodeToString(sum[:16])
}
