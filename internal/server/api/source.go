package api

import (
	"errors"
	"fmt"
	"strconv"

	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/access"
)

// A fork, or a merge from one, depends on two logs. Its client names the source when it reads the
// target's position, and is told the source's too. It sends that back with a merge.
const (
	sourceHeader         = "Kedge-Source"
	sourcePositionHeader = "Kedge-Source-Position"
)

// tellSourcePosition says nothing of a source that the caller cannot have. The change itself is refused with the reason.
func tellSourcePosition(x *exchange) error {
	source, malformed := wal.ParseRepo(x.r.Header.Get(sourceHeader))
	if malformed != nil {
		return nil //nolint:nilerr // As for any other source that does not exist.
	}
	position, err := x.caller.PositionOfSource(x.ctx, source)
	if denial, ok := errors.AsType[*access.Denial](err); ok && denial.Cause != access.Unavailable {
		return nil
	} else if err == nil {
		x.w.Header().Set(sourcePositionHeader, fmt.Sprint(position))
	}
	return err
}

// sourcePosition returns zero if the request names none.
func sourcePosition(x *exchange, isOfFork bool) (wal.Position, error) {
	if !isOfFork {
		return x.position("since")
	}
	text := x.r.Header.Get(sourcePositionHeader)
	position, err := strconv.ParseUint(text, 10, 63)
	if text != "" && err != nil {
		return 0, invalid("%s must be a position", sourcePositionHeader)
	}
	return wal.Position(position), nil
}
