// Package auth decides who may do what, with no state but the cluster's secret.
//
// A token is a JSON Web Token that carries its own Grant, so any server can check it, and a
// platform can mint it, without asking anyone. It is signed by an [Issuer], or else by the cluster.
// The secret itself signs nothing. Each use of it (tokens, gossip, peer calls)
// has its own derived key, so a signature made for one is worthless for the
// others. docs/security.md gives the format. Start with [Keys.Verify] and [Grant].
//
// A token is checked each time a request uses its repository. A revoked token's answer is cut off within 256 KiB, and its gc, purge, verify or
// sweep stops. A server that cannot read the list of revocations refuses all tokens. If the clocks of a server and the store differ, nbf goes
// by the earlier and exp by the later. A request that loses access because its repository is made private sees nothing that was written
// afterwards.
package auth

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"strings"
	"sync/atomic"
	"time"
)

const (
	// minSecretBytes is the shortest secret accepted. Whoever holds a token
	// can test guesses at the secret offline.
	minSecretBytes = 16

	// maxSecrets bounds the keys that a forged signature is tried against.
	maxSecrets = 4

	tokenPurpose = "token"
)

// Keys holds the cluster's secrets. It is safe for concurrent use.
type Keys struct {
	// Now is the clock by which tokens expire. It starts as time.Now, and may
	// be replaced before the first use.
	Now func() time.Time
	// Earliest, unless nil, is a second clock that a token's nbf must have been reached by.
	Earliest func() time.Time

	secrets   [][]byte
	tokenKeys [][]byte
	// ancestors keeps the holder of a narrowed token from reading the wider one inside it.
	ancestors Sealer
	links     Sealer
	trusted   atomic.Pointer[trust]
}

// NewSecret returns a random secret.
func NewSecret() string { return rand.Text() }

// ParseKeys reads a comma-separated list of secrets. The first signs and all
// verify, which lets a running cluster move from one secret to the next.
func ParseKeys(secret string) (*Keys, error) {
	secrets := strings.Split(secret, ",")
	if len(secrets) > maxSecrets {
		return nil, fmt.Errorf("%d secrets given, and the limit is %d", len(secrets), maxSecrets)
	}
	k := &Keys{Now: time.Now}
	for _, s := range secrets {
		s = strings.TrimSpace(s)
		if len(s) < minSecretBytes {
			return nil, fmt.Errorf("a secret needs at least %d characters; make one with: openssl rand -hex 32", minSecretBytes)
		}
		k.secrets = append(k.secrets, []byte(s))
	}
	k.tokenKeys = k.Derive(tokenPurpose)
	k.ancestors = k.Derive(ancestorPurpose)
	k.links = k.Derive(linkPurpose)
	k.Trust(nil)
	return k, nil
}

// Derive returns a 32-byte key for the purpose from each secret, the signing
// one first. Keys for different purposes say nothing about each other.
func (k *Keys) Derive(purpose string) [][]byte {
	keys := make([][]byte, len(k.secrets))
	for i, secret := range k.secrets {
		mac := hmac.New(sha256.New, secret)
		mac.Write([]byte("kedge " + purpose))
		keys[i] = mac.Sum(nil)
	}
	return keys
}
