package replica

import (
	"context"
	"errors"
	"fmt"
	"testing"
)

func TestUnknownOutcomeIsNeverARefusalToo(t *testing.T) {
	if err := Unknown(fmt.Errorf("guard a fork: %w", ErrOvertaken)); !errors.Is(err, ErrUnknown) || errors.Is(err, ErrOvertaken) {
		t.Errorf("got %q, want an unknown outcome that no caller can take for a lost race", err)
	}
	if err := Unknown(context.Canceled); !errors.Is(err, ErrUnknown) || !errors.Is(CauseOf(err), context.Canceled) {
		t.Errorf("got %q, want an unknown outcome with its cause", err)
	}
}
