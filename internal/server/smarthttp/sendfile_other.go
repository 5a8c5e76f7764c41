//go:build !linux

package smarthttp

import (
	"context"
	"io"
)

func sendingFiles(_ context.Context, a *answer) io.Writer { return a }
