package wal

import "strings"

// IsStopKey reports whether a key is one of the empty ones that servers of format 8 left under stopped/. Nothing reads them, and sweeps delete them.
func (r Repo) IsStopKey(key string) bool {
	name, ours := strings.CutPrefix(key, r.DataPrefix()+"stopped/")
	return ours && (len(name) == 2*len(Nonce{}) || len(name) == 4*len(Nonce{})) && strings.Trim(name, "0123456789abcdef") == ""
}
