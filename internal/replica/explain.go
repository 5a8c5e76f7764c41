package replica

import (
	"errors"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/catalog"
	"kedge.dev/kedge/internal/log/fence"
	"kedge.dev/kedge/internal/log/loss"
	"kedge.dev/kedge/internal/log/refs"
	"kedge.dev/kedge/internal/log/wal"
)

// Explain returns what any client may be told of a failure that is the server's
// own. The error's text is for the log, since it may name keys and hosts.
func Explain(err error) string {
	if lost, ok := errors.AsType[*loss.Error](err); ok {
		return lost.ForClient()
	}
	if lost, ok := errors.AsType[*catalog.Unreadable](err); ok {
		return lost.Error()
	}
	switch {
	case errors.Is(err, fence.ErrStopped), errors.Is(err, fence.ErrResumed):
		return fence.ErrStopped.Error()
	case errors.Is(err, wal.ErrLostIndex):
		return wal.ErrLostIndex.Error()
	case errors.Is(err, wal.ErrHeld):
		return wal.HeldAdvice
	case errors.Is(err, wal.ErrVersion), errors.Is(err, refs.ErrVersion), errors.Is(err, pack.ErrVersion):
		return "the repository was written by a newer Kedge, in a format that this server does not know; the server must be upgraded"
	case errors.Is(err, wal.ErrOldVersion):
		return "the repository was written by an older Kedge; export it through a server of that build, and import it with this one"
	case errors.Is(err, wal.ErrFormat):
		return "the repository's stored data is damaged; the server's log says where"
	case errors.Is(err, scratch.ErrDamaged):
		return scratch.ErrDamaged.Error() + ", so nothing was stored; try again"
	case errors.Is(err, scratch.ErrStalled):
		return scratch.ErrStalled.Error() + ", so nothing was stored; try again later or on another server"
	case errors.Is(err, cost.ErrDiskFull):
		return cost.ErrDiskFull.Error()
	case errors.Is(err, cache.ErrFull), errors.Is(err, ErrNoRoom):
		return "this server's cache has no room for what the request needs; try again later or on another server, or have its operator raise --cache-limit"
	case errors.Is(err, ErrOvertaken):
		return ErrOvertaken.Error()
	case errors.Is(err, bucket.ErrUnsafeRule):
		return "the bucket has a lifecycle rule that would lose data, so nothing is changed until it is removed; tell the server's operator"
	case errors.Is(err, bucket.ErrNoWrites):
		return "storage is unreachable for writes, and may be full; tell the server's operator if this lasts"
	case errors.Is(err, ErrUnconfirmed):
		return "storage is unreachable, so the server cannot tell what is current; try again shortly"
	case cache.IsDiskFull(err):
		return "the disk has no room for temporary files, in a server's --cache or a command's --work-dir; tell the server's operator if this lasts"
	}
	return "the server could not finish the request; try again shortly"
}
