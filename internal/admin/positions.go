package admin

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"net/http"
	"os"
	"strconv"

	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/server/api"
)

// positionKey, in an export's configuration, has the position that was exported. Earlier releases wrote none.
const positionKey = "kedge.position"

// namedPosition returns the value of positionKey.
func (x *exporter) namedPosition() wal.Position {
	return min(x.done.Position, cmp.Or(x.MaxPosition, x.done.Position))
}

// skipOldPositions keeps the positions of an export's log from meaning anything in the target's, unless that may be the same log.
func (m *importer) skipOldPositions(ctx context.Context) error {
	exported, err := m.source.isExport(ctx)
	if err != nil || !exported {
		return err
	}
	text, err := m.source.setting(ctx, positionKey)
	if err != nil {
		return err
	}
	last, _ := strconv.ParseUint(text, 10, 64)
	target, err := m.remote.Describe(ctx, string(m.Repo))
	switch {
	case err != nil && !isNotFound(err):
		return err
	case err != nil && m.Replace, target.Refs > 0 && target.Position >= wal.Position(last):
		return nil
	}
	err = m.remote.Skip(ctx, string(m.Repo), wal.Position(last))
	if refusal, refused := errors.AsType[*api.Error](err); refused && refusal.Status == http.StatusForbidden {
		return nil // Such a token restores no repository. It only adds to one, as any push does.
	}
	return err
}

// isExport knows those of formats 1 and 2, which lack exportedKey, by the header of their refs. Git writes another.
func (s *source) isExport(ctx context.Context) (bool, error) {
	if file, err := os.Open(s.path("packed-refs")); err == nil {
		defer file.Close()
		if header, _ := bufio.NewReader(file).ReadString('\n'); header == packedRefsHeader {
			return true, nil
		}
	}
	exported, err := s.setting(ctx, exportedKey)
	return exported != "", err
}

// setting returns nothing if the source's configuration lacks the key.
func (s *source) setting(ctx context.Context, key string) (string, error) {
	return s.output(ctx, nil, "config", "--local", "--default=", "--get", key)
}
