package token

import (
	"fmt"
	"slices"
)

// Access is how much a token allows. Each level includes those below it.
type Access int

// The levels of access. The zero value allows nothing.
const (
	Read  Access = iota + 1 // list and fetch
	Write                   // push, and create a repository by pushing
	Admin                   // change settings, collect and delete
)

var accessNames = []string{"none", "read", "write", "admin"}

// Valid reports whether a is one of the three levels.
func (a Access) Valid() bool { return Read <= a && a <= Admin }

func (a Access) String() string {
	if !a.Valid() {
		return accessNames[0]
	}
	return accessNames[a]
}

// MarshalText writes the level's name.
func (a Access) MarshalText() ([]byte, error) { return []byte(a.String()), nil }

// UnmarshalText reads "read", "write" or "admin".
func (a *Access) UnmarshalText(text []byte) error {
	level := Access(slices.Index(accessNames, string(text)))
	if !level.Valid() {
		return fmt.Errorf("access %q is not read, write or admin", text)
	}
	*a = level
	return nil
}
