package auth

import (
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"kedge.dev/kedge/token"
)

const ancestorPurpose = "ancestor"

// An Issuer signs tokens with private keys that no server has.
type Issuer struct {
	Name, Audience string
	// MaxLife bounds the time from a token's iat to its exp.
	MaxLife time.Duration
	Keys    []PublicKey
	// Unread says that there are no keys because they cannot be read. Nothing is then known to have been removed.
	Unread bool
}

// Trust makes the issuer's tokens, and those narrowed from them, the only valid ones. It may be called again with other keys.
func (k *Keys) Trust(issuer *Issuer) {
	next := &trust{issuer: issuer, since: time.Now(), known: map[Signer]bool{}}
	if last := k.trusted.Load(); last != nil {
		if reflect.DeepEqual(last.issuer, issuer) {
			next.since = last.since
		}
		next.known = maps.Clone(last.known)
	}
	for _, signer := range issuer.signers() {
		next.known[signer] = true
	}
	k.trusted.Store(next)
}

// trust is who may sign, with the tokens that have passed under those rules.
type trust struct {
	// issuer is nil if the cluster's secret signs.
	issuer *Issuer
	since  time.Time
	// known has the public keys that have ever been trusted here.
	known    map[Signer]bool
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

func (i *Issuer) check(c *token.Claims) error {
	switch {
	case c.Issuer != i.Name || !slices.Contains(c.Audience, i.Audience):
		return errors.New("it is from another issuer, or for another audience")
	case c.IssuedAt == nil:
		return errors.New("its iat is missing")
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
	grant.signers = slices.Concat(ancestor.signers, claimed.signers)
	grant.ID = claimed.ID
	grant.Parents = claimed.Parents
	grant.Agent = claimed.Agent
	if ancestor.Allows("*", Admin) {
		grant.ChargedTo = claimed.ChargedTo
	}
	return &grant, nil
}
