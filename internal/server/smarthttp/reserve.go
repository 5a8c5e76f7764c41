package smarthttp

import "kedge.dev/kedge/internal/server/admit"

// The lines of a request are kept in memory, and a few kilobytes of gzip can inflate to
// a million. So they are counted once inflated. No request keeps over longRequestBytes.
const longRequestBytes = 80 << 20

var (
	fetchCost    = admit.Cost{FreeBytes: 256 << 10, Factor: 2, MaxBytes: longRequestBytes}
	commandsCost = admit.Cost{FreeBytes: 2 << 20, Factor: 8, MaxBytes: longRequestBytes}
)
