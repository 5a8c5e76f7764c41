package limit

import "errors"

// The table's position counts the changes of limits, so that a late copy of one cannot undo a newer one.

// ErrChanged is the refusal of a change that was decided before the account's last.
var ErrChanged = errors.New("the account's limits have changed since the request was made, perhaps by a copy of it; read them before you try again")

// position is never zero.
func (t Table) position() uint64 {
	position := uint64(1)
	for _, row := range t {
		position = max(position, row.Changed, row.Cleared)
	}
	return position
}

// keeperOfCleared is the row that remembers when any account last lost all its limits. That account's own row may be trimmed.
const keeperOfCleared Account = subjects + "*"

// set changes an account's limits, unless they may have changed after since. Zero is the present position.
func (t Table) set(a Account, since uint64, changes map[Resource]*int64) error {
	row := t[a]
	if since > 0 && (row.Changed > since || (row.Changed == 0 && t[keeperOfCleared].Cleared > since)) {
		return ErrChanged
	}
	row.Changed = t.position() + 1
	row.Limits = row.Limits.plus(0, nil)
	for r, n := range changes {
		delete(row.Limits, r)
		if n != nil {
			row.Limits[r] = *n
		}
	}
	t[a] = row
	if len(row.Limits) == 0 {
		keeper := t[keeperOfCleared]
		keeper.Cleared = row.Changed
		t[keeperOfCleared] = keeper
	}
	return nil
}
