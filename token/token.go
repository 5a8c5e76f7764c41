// Package token mints Kedge's tokens offline, for a platform that gives each agent its own.
// A token is a JSON Web Token, and docs/security.md describes it. Start with [ParsePrivateKey].
package token

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"kedge.dev/kedge/internal/keyfile"
)

// MaxBytes is the longest token that a server reads.
const MaxBytes = 4096

// A Scope is what the holder of a token may do.
type Scope struct {
	// Agent tells apart those who act as one subject.
	Agent string `json:"agent,omitempty"`
	// Repos lists names such as "acme/web", or prefixes followed by a star, such as "acme/*".
	Repos  []string `json:"repos,omitzero"`
	Access Access   `json:"access,omitempty"`
	// RefPrefixes, unless nil, limits writes to the refs that one of them covers. An empty list is refused. As with a view,
	// refs/heads/agent/4 is that ref and that folder, and never agent/42. One that ends in *, /, -, _ or . covers all that start so.
	// It keeps an agent from writing others' refs. That is a gain in safety, and was not measured. It is off because
	// only the minter knows which refs are the holder's. Set it for every untrusted writer. No journal entry covers
	// the choice; journal/decisions/public-keys.md says how it is narrowed.
	RefPrefixes []string `json:"ref_prefixes,omitzero"`
	// View, unless empty, trims listings as the URL /only/VIEW does, or is "active".
	// On an earlier build, with 2 million refs, Git 2.55 fetched a branch in 70 ms with a view of its own, 74 with the
	// active view, and 1,219 with none. It is off because a short list leaves out refs that exist. Set it for agents
	// and CI jobs of a repository with very many refs. See journal/decisions/active-view.md.
	View string `json:"view,omitempty"`
	// NoCreate takes away the right to create repositories, so that a typo or a late push creates nothing. That is a
	// gain in safety. It is off because earlier tokens have the right. Set it for every holder whose repositories the
	// platform creates. See journal/decisions/no-create.md.
	NoCreate bool `json:"no_create,omitempty"`
	// Checks lists the checks that the holder may report: names, or prefixes followed by a star. Give it to CI with
	// read access, and never to an agent. A narrowed token has only those that are asked for again.
	Checks []string `json:"checks,omitzero"`
}

// Claims are all that a token says.
type Claims struct {
	jwt.RegisteredClaims
	Scope
	// A server sets the rest when it narrows a token.
	Parents   []string `json:"parents,omitempty"`
	ChargedTo string   `json:"charged_to,omitempty"`
	Ancestor  string   `json:"ancestor,omitempty"`
}

// UnmarshalJSON refuses unknown claims. A limit that is misspelled, or newer
// than the server, would otherwise be no limit at all. It also refuses times
// that are text, which is what a script makes by adding a quoted lifetime to the present.
func (c *Claims) UnmarshalJSON(data []byte) error {
	var times struct{ Exp, Nbf, Iat float64 }
	if err := json.Unmarshal(data, &times); err != nil {
		return err
	}
	type plain Claims
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	return decoder.Decode((*plain)(c))
}

// A Signer mints tokens with a private key, whose public half the servers have.
type Signer struct {
	// Issuer and Audience must be the servers' --token-issuer and --token-audience.
	Issuer, Audience string
	// KeyID, unless empty, names the key within a JSON Web Key Set.
	KeyID string

	key    any
	method jwt.SigningMethod
}

// ParsePrivateKey reads an Ed25519, P-256 or RSA key in PEM, such as `openssl genpkey -algorithm ed25519` prints.
func ParsePrivateKey(data []byte) (*Signer, error) {
	blocks, err := keyfile.Blocks(data)
	if err != nil {
		return nil, err
	}
	// openssl ecparam puts the curve's name before the key.
	blocks = slices.DeleteFunc(blocks, func(b *pem.Block) bool { return !strings.HasSuffix(b.Type, "PRIVATE KEY") })
	if len(blocks) != 1 {
		return nil, fmt.Errorf("want one private key in PEM, and found %d", len(blocks))
	}
	key, err := parsePrivateBlock(blocks[0])
	if err != nil {
		return nil, err
	}
	private, signs := key.(crypto.Signer)
	if !signs || MethodOf(private.Public()) == nil {
		return nil, errors.New("the private key is not Ed25519, P-256, or RSA of 2,048 to 4,096 bits")
	}
	return &Signer{key: key, method: MethodOf(private.Public())}, nil
}

func parsePrivateBlock(block *pem.Block) (any, error) {
	switch {
	case block.Type == "ENCRYPTED PRIVATE KEY", block.Headers["DEK-Info"] != "":
		return nil, errors.New("the private key has a passphrase; take it off with: openssl pkey -in FILE")
	case block.Type == "OPENSSH PRIVATE KEY":
		return nil, errors.New("the private key is in OpenSSH's form; make one with: openssl genpkey -algorithm ed25519")
	case block.Type == "EC PRIVATE KEY":
		return x509.ParseECPrivateKey(block.Bytes)
	case block.Type == "RSA PRIVATE KEY":
		return x509.ParsePKCS1PrivateKey(block.Bytes)
	}
	return x509.ParsePKCS8PrivateKey(block.Bytes)
}

// MethodOf returns how tokens are signed for a public key, or nil if servers do not take such keys.
// Others are too weak, or so slow to check that a stranger's forgeries would be a burden.
func MethodOf(public any) jwt.SigningMethod {
	switch key := public.(type) {
	case ed25519.PublicKey:
		return jwt.SigningMethodEdDSA
	case *ecdsa.PublicKey:
		if key.Curve == elliptic.P256() {
			return jwt.SigningMethodES256
		}
	case *rsa.PublicKey:
		if bits := key.N.BitLen(); bits >= 2048 && bits <= 4096 {
			return jwt.SigningMethodRS256
		}
	}
	return nil
}

// Mint returns a token with a random id, which lasts for some time from now. The subject is who holds it.
func (s *Signer) Mint(subject string, scope Scope, life time.Duration) (string, error) {
	if len(scope.Repos) == 0 || !scope.Access.Valid() || life <= 0 {
		return "", errors.New("a token needs repositories, a level of access and a lifetime")
	}
	if scope.RefPrefixes != nil && len(scope.RefPrefixes) == 0 {
		return "", errors.New("the list of ref prefixes is empty: make it nil for no limit, or give read access")
	}
	now := time.Now()
	unsigned := jwt.NewWithClaims(s.method, &Claims{Scope: scope, RegisteredClaims: jwt.RegisteredClaims{
		ID: NewID(), Subject: subject, Issuer: s.Issuer, Audience: []string{s.Audience},
		IssuedAt: jwt.NewNumericDate(now), ExpiresAt: jwt.NewNumericDate(now.Add(life)),
	}})
	if s.KeyID != "" {
		unsigned.Header["kid"] = s.KeyID
	}
	text, err := unsigned.SignedString(s.key)
	if len(text) > MaxBytes {
		return "", fmt.Errorf("the token would be longer than %d bytes", MaxBytes)
	}
	return text, err
}

// NewID returns a random id for a token. It ends in a checksum, by which a revocation tells it from a mistyped one.
func NewID() string {
	random := rand.Text()
	sum := sha256.Sum256([]byte(random + "-"))
	return fmt.Sprintf("%s-%x", random, sum[:4])
}
