package auth

import (
	"bytes"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/MicahParks/jwkset"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"kedge.dev/kedge/internal/keyfile"
	"kedge.dev/kedge/token"
)

// maxPublicKeys bounds the keys that a forged signature is tried against.
const maxPublicKeys = 8

var errKind = errors.New("it is not Ed25519, P-256, or RSA of 2,048 to 4,096 bits")

// A PublicKey is one of an issuer's. Its ID may be empty.
type PublicKey struct {
	ID  string
	Key any
}

// A KeySet is what an issuer has published.
type KeySet struct {
	// Keys are those that may verify tokens. There may be none.
	Keys []PublicKey
	// Unusable says why other keys, whose tokens will be refused, were left out. It is nil if there are none.
	Unusable error
}

// ParsePublicKeys reads keys in PEM, or a JSON Web Key Set. No key that it cannot use makes it fail, or that key would keep a removed one in use.
func ParsePublicKeys(data []byte) (KeySet, error) {
	text := keyfile.Text(data)
	if bytes.HasPrefix(bytes.TrimSpace(text), []byte("{")) {
		return parseKeySet(text)
	}
	return parsePEM(text)
}

// add takes the i'th key, unless there was an error in reading it.
func (s *KeySet) add(i int, key PublicKey, err error) {
	switch {
	case err != nil:
	case token.MethodOf(key.Key) == nil:
		err = errKind
	case len(s.Keys) == maxPublicKeys:
		err = fmt.Errorf("only the first %d are used", maxPublicKeys)
	default:
		s.Keys = append(s.Keys, key)
		return
	}
	s.Unusable = errors.Join(s.Unusable, fmt.Errorf("key %d: %w", i+1, err))
}

func parseKeySet(text []byte) (set KeySet, _ error) {
	var published struct {
		Keys []jsontext.Value `json:"keys"`
	}
	if err := json.Unmarshal(text, &published); err != nil {
		return set, err
	} else if published.Keys == nil {
		return set, errors.New(`the JSON has no list of "keys"`)
	}
	for i, raw := range published.Keys {
		var listed jwkset.JWKMarshal
		if err := json.Unmarshal(raw, &listed); err != nil {
			set.add(i, PublicKey{}, err)
		} else if isForVerifying(listed) {
			key, err := publicKeyOf(listed)
			set.add(i, key, err)
		}
	}
	return set, nil
}

// isForVerifying is false for a key that says that it is no public key for signatures. To leave that out is no fault.
func isForVerifying(k jwkset.JWKMarshal) bool {
	use := k.USE == "" || k.USE == jwkset.UseSig
	ops := k.KEYOPS == nil || slices.Contains(k.KEYOPS, jwkset.KeyOpsVerify)
	encrypts := strings.HasPrefix(string(k.ALG), "RSA") || strings.HasPrefix(string(k.ALG), "ECDH")
	return use && ops && !encrypts && k.KTY != jwkset.KtyOct && k.CRV != jwkset.CrvX25519
}

func publicKeyOf(listed jwkset.JWKMarshal) (PublicKey, error) {
	alg := string(listed.ALG)
	if alg == "Ed25519" { // RFC 9864 names EdDSA by its curve.
		alg, listed.ALG = "EdDSA", jwkset.AlgEdDSA
	}
	key, err := jwkset.NewJWKFromMarshal(listed, jwkset.JWKMarshalOptions{}, jwkset.JWKValidateOptions{})
	if err != nil {
		return PublicKey{}, err
	}
	if method := token.MethodOf(key.Key()); method != nil && alg != "" && alg != method.Alg() {
		return PublicKey{}, fmt.Errorf("it is for %.20s, and a key of its kind can only verify %s", alg, method.Alg())
	}
	return PublicKey{listed.KID, key.Key()}, nil
}

func parsePEM(text []byte) (set KeySet, _ error) {
	blocks, err := keyfile.Blocks(text)
	if err != nil {
		return set, err
	} else if len(blocks) == 0 {
		return set, errors.New(`want public keys, in PEM or as {"keys": [...]}`)
	}
	for i, block := range blocks {
		var key any
		switch block.Type {
		case "PUBLIC KEY":
			key, err = x509.ParsePKIXPublicKey(block.Bytes)
		case "RSA PUBLIC KEY":
			key, err = x509.ParsePKCS1PublicKey(block.Bytes)
		default:
			err = fmt.Errorf("%s is not a public key; make one with: openssl pkey -pubout", block.Type)
		}
		set.add(i, PublicKey{Key: key}, err)
	}
	return set, nil
}
