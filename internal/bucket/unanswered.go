package bucket

import (
	"errors"
	"fmt"
)

// unansweredTries is small, since a store that is full may hold every swap for [GiveUpAfter].
const unansweredTries = 3

// ErrUnanswered is an [ErrUnavailable] of one swap. That was sent only once, so the store may well answer the next.
var ErrUnanswered = fmt.Errorf("%w: a swap got no answer", ErrUnavailable)

// AgainIfUnanswered repeats, a few times, a step of upkeep that reads an object and then swaps it.
func AgainIfUnanswered(step func() error) (err error) {
	for range unansweredTries {
		if err = step(); !errors.Is(err, ErrUnanswered) {
			break
		}
	}
	return err
}
