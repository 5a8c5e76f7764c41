//go:build sha256

package hashtest

import "kedge.dev/kedge/internal/git"

// Hash is that of every repository whose test has no reason to choose.
const Hash = git.SHA256
