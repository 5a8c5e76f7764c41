package server

import (
	"context"

	"kedge.dev/kedge/internal/bucket"
)

// reportRules logs the bucket's versioning and lifecycle rules, of which the probe has refused those that lose data.
func (s *server) reportRules(ctx context.Context) error {
	if _, mayHaveRules := bucket.As[bucket.Ruled](s.bucket); !mayHaveRules {
		return nil
	}
	rules, err := bucket.ReadRules(ctx, s.bucket)
	if err != nil {
		return err
	}
	for _, remark := range rules.Remarks() {
		if remark.Warns {
			s.Log.Warn(remark.Text)
		} else {
			s.Log.Info(remark.Text)
		}
	}
	return nil
}
