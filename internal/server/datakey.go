package server

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/bucket"
)

const (
	// dataKeyKey holds the key that seals webhooks' secrets in the log. It has a line for each of
	// the cluster's secrets, sealed with that. So it outlasts them, and tells a wrong one at the start.
	dataKeyKey     = "keys/data"
	dataKeyPurpose = "data key"
)

var errWrongSecret = errors.New("the first secret in --secret is not one of this cluster's. Give the same as its other servers have. " +
	"To change it, see \"Rotating the secret\" in docs/security.md")

func newDataKey() []byte {
	key := make([]byte, 32)
	_, _ = rand.Read(key) // It cannot fail.
	return key
}

// openDataKey reads the key, or makes it, and leaves it sealed with just this server's secrets.
// The signing secret must open it, or else one of previous, which may be nil.
func openDataKey(ctx context.Context, b bucket.Bucket, keys, previous *auth.Keys) (auth.Sealer, error) {
	own := keys.Derive(dataKeyPurpose)
	openers := auth.Sealer{own[0]}
	if previous != nil {
		openers = append(openers, previous.Derive(dataKeyPurpose)...)
	}
	for {
		data, info, err := b.Get(ctx, dataKeyKey, bucket.Absent)
		lines := strings.Fields(string(data))
		key, found := openAny(openers, lines)
		switch {
		case errors.Is(err, bucket.ErrNotFound):
			key = string(newDataKey())
		case err != nil:
			return nil, err
		case !found:
			return nil, errWrongSecret
		}
		lacks := func(secret []byte) bool {
			_, found := openAny(auth.Sealer{secret}, lines)
			return !found
		}
		if len(lines) == len(own) && !slices.ContainsFunc(own, lacks) {
			return auth.Sealer{[]byte(key)}, nil
		}
		var sealed []byte
		for _, secret := range own {
			sealed = fmt.Appendln(sealed, auth.Sealer{secret}.Seal(key))
		}
		if _, err := b.Swap(ctx, dataKeyKey, info.Version, sealed); !errors.Is(err, bucket.ErrConflict) {
			return auth.Sealer{[]byte(key)}, err
		}
	}
}

func openAny(s auth.Sealer, lines []string) (string, bool) {
	for _, line := range lines {
		if plain, err := s.Open(line); err == nil {
			return plain, true
		}
	}
	return "", false
}
