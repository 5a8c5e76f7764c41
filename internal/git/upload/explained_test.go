package upload

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/git/pktline"
)

type lostFile struct{ error }

func (lostFile) ForClient() string { return "a file is lost" }

func TestFailureInMidAnswerIsExplainedOnlyIfItHasWordsForTheClient(t *testing.T) {
	secret := errors.New("secret")
	for want, failure := range map[string]error{"a file is lost": fmt.Errorf("read: %w", lostFile{secret}), "try again": secret} {
		var sent strings.Builder
		out := newResponse(&sent)
		out.beginPack(pktline.MaxPacketBytes, true)
		_, _ = out.Write(make([]byte, 2*responseBytes))
		_ = out.close(failure)
		if end := sent.String()[sent.Len()-80:]; !strings.Contains(end, want) || strings.Contains(end, "secret") {
			t.Errorf("the answer ends in %q, want %q", end, want)
		}
	}
}
