package api

import (
	"crypto/sha256"
	"fmt"
	"net/http"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// A Name is what outlasts the repositories that have had it.
type Name struct {
	// Banned is the purged objects. An export or a mirror needs them, so any token that can read every ref is told.
	Banned []string `json:"banned,omitempty"`
	// BannedInDeleted is what the repository had inherited, if it is deleted. Those do not bind the name.
	BannedInDeleted []string `json:"banned_in_deleted,omitempty"`
	// EndedMirrors is told only to an administrator.
	EndedMirrors []EndedMirror `json:"ended_mirrors,omitempty"`
	// RehearsedFrom is set only in a rehearsal. It is the last position that the real cluster is known to have given out.
	RehearsedFrom wal.Position `json:"rehearsed_from,omitempty"`
}

// An EndedMirror is a [wal.EndedMirror].
type EndedMirror struct {
	Option   string `json:"option"`
	Finished bool   `json:"finished"`
	SourceID string `json:"source_id,omitempty"`
}

// HexIDs returns ids as the API shows them.
func HexIDs(ids []git.ID) (all []string) {
	for _, id := range ids {
		all = append(all, id.String())
	}
	return all
}

func describeName(x *exchange) error {
	return x.caller.WithSnapshot(x.ctx, x.caller.ReadName, nil, func(s *replica.Snapshot) error {
		var name Name
		if x.caller.Require(auth.Read) == nil && x.grant.Shown().IsZero() {
			name.Banned = HexIDs(s.Log.Banned.Objects)
			name.BannedInDeleted = HexIDs(s.BannedInDeleted())
		}
		if x.caller.Require(auth.Admin) == nil {
			for _, ended := range s.EndedMirrors() {
				name.EndedMirrors = append(name.EndedMirrors, EndedMirror(ended))
			}
		}
		if b, ok := bucket.As[interface{ IsRehearsal() bool }](x.Bucket); ok && b.IsRehearsal() {
			name.RehearsedFrom = max(s.Log.Skipped.BeforeLast(), 1)
		}
		x.setPosition(s.Position)
		return x.reply(http.StatusOK, name)
	})
}

// idOf is a digest, since the name that a repository began under is not for all who can read it.
func idOf(origin wal.Incarnation) string {
	return fmt.Sprintf("%.12x", sha256.Sum256(fmt.Append(nil, origin.Repo, " ", origin.Born)))
}
