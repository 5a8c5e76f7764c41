package api

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/browse"
)

const (
	// maxPushRecordBytes bounds one record, and maxPushRecordsBytes all that a subject has for a name. The oldest make room.
	maxPushRecordBytes  = 128 << 10
	maxPushRecordsBytes = 512 << 10
	// maxRecordSwaps bounds the races that one request may lose.
	maxRecordSwaps = 8
)

// A PushRecord says how a mirror left another host. It is kept beside the log, since its writer need only be a reader,
// and a pass must not count as a change of the repository. Each subject has its own, so no reader can mislead another.
type PushRecord struct {
	// Host is a digest of the URL. With the patterns, it names the mirror.
	Host   string   `json:"host"`
	Only   []string `json:"only,omitempty"`
	Except []string `json:"except,omitempty"`
	// SourceID is that of the repository that was copied.
	SourceID string `json:"source_id,omitempty"`
	// Position is the one whose values the host's refs had, but for Unequal.
	Position wal.Position `json:"position"`
	// Unequal is by a digest of each ref's name.
	Unequal map[string]UnequalRef `json:"unequal,omitempty"`
	// Sums are of the values that came from here. They know those once the log has forgotten them.
	Sums []byte `json:"sums,omitempty"`
}

// An UnequalRef is one that a pass did not bring up to date.
type UnequalRef struct {
	// Since stands for the record's position.
	Since wal.Position `json:"since"`
	// Copied is the last value that it is known to have had from here.
	Copied git.ID `json:"copied,omitzero"`
	// Foreign says that it has someone else's value.
	Foreign bool `json:"foreign,omitempty"`
}

// PushRecords are those of the caller's subject, newest first.
type PushRecords struct {
	Position wal.Position `json:"position"`
	Records  []PushRecord `json:"records"`
	// Skipped has the positions that are another log's, such as those that a backup had not reached.
	Skipped []Gap `json:"skipped,omitempty"`
}

// A Gap is the positions between two.
type Gap struct {
	After  wal.Position `json:"after"`
	Before wal.Position `json:"before"`
}

// HasHad reports whether a position is one of the present log's, even if it has expired.
func (r PushRecords) HasHad(p wal.Position) bool {
	return p <= r.Position && !slices.ContainsFunc(r.Skipped, func(g Gap) bool { return g.After < p && p < g.Before })
}

func (x *exchange) pushRecordsKey() string {
	return fmt.Sprintf("mirrors/%s/%.16x", x.caller.Repo(), sha256.Sum256([]byte(x.grant.Subject)))
}

// readPushRecords also returns the repository's id, and the version of their key.
func (x *exchange) readPushRecords() (found PushRecords, id string, _ bucket.Version, err error) {
	var stored []byte
	var info bucket.Info
	if x.caller.Require(auth.Read) == nil { // A public repository admits those with no token.
		if stored, info, err = x.Bucket.Get(x.ctx, x.pushRecordsKey(), bucket.Absent); err != nil && !errors.Is(err, bucket.ErrNotFound) {
			return found, "", "", err
		}
	}
	if err := json.Unmarshal(stored, &found.Records); err != nil {
		found.Records = []PushRecord{}
		if info.Version != bucket.Absent {
			x.Log.Warn("a mirror's record is damaged, and is made anew", "key", x.pushRecordsKey(), "error", err)
		}
	}
	err = x.browse(func(r *browse.Repository) error {
		found.Position = r.Now.Position
		for _, gap := range r.Now.Log.Skipped {
			found.Skipped = append(found.Skipped, Gap{After: gap.After, Before: gap.Before})
		}
		id = idOf(r.Now.Identity().Origin())
		return nil
	})
	return found, id, info.Version, err
}

func listPushRecords(x *exchange) error {
	found, _, _, err := x.readPushRecords()
	if err != nil {
		return err
	}
	return x.reply(http.StatusOK, found)
}

func keepPushRecord(x *exchange) error {
	if err := x.caller.Require(auth.Read); err != nil {
		return err
	}
	var record PushRecord
	if data, err := x.body(maxPushRecordBytes); err != nil {
		return err
	} else if err := parse(data, &record); err != nil {
		return err
	}
	if record.Host == "" {
		return invalid("host is required")
	}
	for range maxRecordSwaps {
		position, err := x.swapPushRecord(record)
		if err == nil {
			return x.reply(http.StatusOK, Logged{Position: position})
		} else if !errors.Is(err, bucket.ErrConflict) {
			return err
		}
	}
	return problem(http.StatusServiceUnavailable, "many mirrors are writing their records at once; try again")
}

// swapPushRecord drops one that is late: its repository is gone, or its mirror has recorded a later position.
func (x *exchange) swapPushRecord(record PushRecord) (wal.Position, error) {
	found, id, version, err := x.readPushRecords()
	if err != nil || (record.SourceID != "" && record.SourceID != id) || record.Position > found.Position {
		return found.Position, err
	}
	record.SourceID = id
	kept := []PushRecord{record}
	for _, old := range found.Records {
		switch {
		case old.Host != record.Host:
			kept = append(kept, old)
		case old.SourceID != id, old.Position > found.Position: // It is of another log.
		case !slices.Equal(old.Only, record.Only) || !slices.Equal(old.Except, record.Except):
			kept = append(kept, old)
		case old.Position > record.Position:
			return found.Position, nil
		}
	}
	data, err := encodeNewest(kept)
	if err != nil {
		return 0, err
	}
	if err := x.Gate.Recheck(x.ctx, x.grant); err != nil {
		return 0, err
	}
	_, err = x.Bucket.Swap(x.ctx, x.pushRecordsKey(), version, data)
	return found.Position, err
}

// encodeNewest takes as many records as fit.
func encodeNewest(records []PushRecord) ([]byte, error) {
	var kept []json.RawMessage
	size := len("[")
	for _, record := range records {
		data, err := json.Marshal(record)
		if err != nil {
			return nil, err
		}
		size += len(data) + len(",")
		if size > maxPushRecordsBytes {
			break
		}
		kept = append(kept, data)
	}
	if kept == nil {
		return nil, invalid("the record is too large")
	}
	return json.Marshal(kept)
}
