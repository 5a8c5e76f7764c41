package auth

import (
	"bytes"
	"crypto/x509"
	"errors"
	"fmt"

	"github.com/MicahParks/jwkset"
	"github.com/go-json-experiment/json"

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

// ParsePublicKeys reads keys in PEM, or a JSON Web Key Set. It fails if one of them cannot be used, since its tokens would be refused.
func ParsePublicKeys(data []byte) (keys []PublicKey, err error) {
	if text := keyfile.Text(data); bytes.HasPrefix(bytes.TrimSpace(text), []byte("{")) {
		keys, err = parseKeySet(text)
	} else {
		keys, err = parsePEM(text)
	}
	if err == nil && (len(keys) == 0 || len(keys) > maxPublicKeys) {
		return nil, fmt.Errorf(`want 1 to %d public keys, in PEM or as {"keys": [...]}, and found %d`, maxPublicKeys, len(keys))
	}
	return keys, err
}

// parseKeySet passes over the keys that say that they are no public keys for signatures.
func parseKeySet(text []byte) (keys []PublicKey, _ error) {
	var set jwkset.JWKSMarshal
	if err := json.Unmarshal(text, &set); err != nil {
		return nil, err
	}
	for i, listed := range set.Keys {
		if listed.USE == jwkset.UseEnc || listed.KTY == jwkset.KtyOct || listed.CRV == jwkset.CrvX25519 {
			continue
		}
		key, err := jwkset.NewJWKFromMarshal(listed, jwkset.JWKMarshalOptions{}, jwkset.JWKValidateOptions{})
		if err == nil && token.MethodOf(key.Key()) == nil {
			err = errKind
		}
		if err != nil {
			return nil, fmt.Errorf("key %d: %w", i+1, err)
		}
		keys = append(keys, PublicKey{listed.KID, key.Key()})
	}
	return keys, nil
}

func parsePEM(text []byte) (keys []PublicKey, _ error) {
	blocks, err := keyfile.Blocks(text)
	if err != nil {
		return nil, err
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
		if err == nil && token.MethodOf(key) == nil {
			err = errKind
		}
		if err != nil {
			return nil, fmt.Errorf("key %d: %w", i+1, err)
		}
		keys = append(keys, PublicKey{Key: key})
	}
	return keys, nil
}
