package auth

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/base64"
	"errors"
)

// ErrSealed means that text was sealed with another key, or has been changed.
var ErrSealed = errors.New("sealed with another key")

// A Sealer encrypts short texts with its first key, and decrypts them with any. Each key has 32 bytes.
type Sealer [][]byte

// Seal returns text that is safe in JSON and in a URL.
func (s Sealer) Seal(plain string) string {
	return base64.RawURLEncoding.EncodeToString(newCipher(s[0]).Seal(nil, nil, []byte(plain), nil))
}

// Open is the inverse of Seal.
func (s Sealer) Open(text string) (string, error) {
	sealed, _ := base64.RawURLEncoding.DecodeString(text) // Then no key opens it.
	for _, key := range s {
		if plain, err := newCipher(key).Open(nil, nil, sealed, nil); err == nil {
			return string(plain), nil
		}
	}
	return "", ErrSealed
}

func newCipher(key []byte) cipher.AEAD {
	block, err := aes.NewCipher(key)
	if err != nil {
		panic(err) // only for a key of the wrong size
	}
	aead, err := cipher.NewGCMWithRandomNonce(block)
	if err != nil {
		panic(err) // only for another cipher than AES
	}
	return aead
}
