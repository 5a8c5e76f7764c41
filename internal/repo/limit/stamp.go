package limit

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"

	"kedge.dev/kedge/internal/base/stamp"
)

// Key is where the bucket has the table.
const Key = tableKey

// stampRow is no account. It holds the stamp of the limits, which unlike the use cannot be counted again.
const stampRow Account = "table:"

type storedRow struct {
	Row
	Stamp stamp.Stamp `json:"stamp,omitzero"`
}

// version returns the table's limits, with the stamp that was stored beside them.
func (t Table) version(s stamp.Stamp) stamp.Version {
	limits := map[Account]Amounts{}
	for a, row := range t {
		if len(row.Limits) > 0 {
			limits[a] = row.Limits
		}
	}
	value, _ := json.Marshal(limits) // It cannot fail, and sorts the keys.
	return stamp.Version{Value: value, Stamp: s}
}

func hasNone(v stamp.Version) bool { return bytes.Equal(v.Value, Table{}.version(v.Stamp).Value) }

func decodeTable(data []byte) (Table, stamp.Stamp, error) {
	var rows map[Account]storedRow
	err := json.Unmarshal(data, &rows)
	table := make(Table, len(rows))
	for a, row := range rows {
		table[a] = row.Row
	}
	delete(table, stampRow)
	return table, rows[stampRow].Stamp, err
}

// encodeAfter also returns the stamp of a table that replaces another.
func (t Table) encodeAfter(last Table, s stamp.Stamp) ([]byte, stamp.Stamp, error) {
	switch then := last.version(s); {
	case then.Stamped():
	case hasNone(then): // That may be a table which has been lost.
		s = stamp.First(then.Value).Stamp
	default:
		s = stamp.Adopt(then.Value).Stamp
	}
	if then, now := last.version(s), t.version(s); !bytes.Equal(then.Value, now.Value) {
		s = then.Edit(now.Value).Stamp
	}
	rows := map[Account]storedRow{stampRow: {Stamp: s}}
	for a, row := range t {
		rows[a] = storedRow{Row: row}
	}
	data, err := json.Marshal(rows)
	return data, s, err
}

// CheckSuccessor fails unless the stored table next is sound, and has the limits of old, if that is not nil, or an operator's edits of them.
func CheckSuccessor(old, next []byte) error {
	table, s, err := decodeTable(next)
	now := table.version(s)
	if err = cmp.Or(err, now.Check()); err != nil || old == nil {
		return err
	}
	earlier, s, err := decodeTable(old)
	then := earlier.version(s)
	err = cmp.Or(err, now.CheckFollows(then))
	// Where an older build has written, all that can be told is whether some limit is left.
	if errors.Is(err, stamp.ErrUnrelated) && now.MayFollowUnstamped(then) && !hasNone(now) {
		return stamp.ErrUnstamped
	}
	return err
}
