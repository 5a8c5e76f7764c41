package wal

import (
	"fmt"
	"time"
)

// Revocations is the log that has the list of revoked tokens.
const Revocations Repo = ReservedOwner + "/revocations"

// RevokedPrefix begins the keys from which revocations are logged again if an older index is put back. The rest is POSITION-UNTIL-KEY.
const RevokedPrefix = "revoked/"

// WaitGrace is how long a waiting landing outlasts its token. A revocation must be remembered for longer than that after the expiry.
const WaitGrace = 12 * time.Hour

// RevokesAt reports whether a key is that of a revocation whose token may still have an effect at a time.
func RevokesAt(key string, t time.Time) bool {
	var position, until int64
	_, err := fmt.Sscanf(key, RevokedPrefix+"%d-%d-", &position, &until)
	return err == nil && until >= t.Add(-WaitGrace).Unix()
}
