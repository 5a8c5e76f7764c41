package control

import (
	"errors"
	"time"
)

// A Duration is written in JSON as Go writes it, such as "30ms".
type Duration time.Duration

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(time.Duration(d).String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	*d = Duration(parsed)
	return err
}

// Latency is how long the store takes to answer. It is a total: the store's
// own work, fsync included, counts toward it.
type Latency struct {
	Write Duration `json:"write"`
	Read  Duration `json:"read"`
	// TailFraction of the requests take TailFactor times as long.
	TailFraction float64 `json:"tail_fraction,omitempty"`
	TailFactor   float64 `json:"tail_factor,omitempty"`
}

const millisecond = Duration(time.Millisecond)

// Tiers are the latencies of some typical stores, by name.
var Tiers = map[string]Latency{
	"none":     {},
	"fast":     {Write: 5 * millisecond, Read: 2 * millisecond},
	"standard": {Write: 30 * millisecond, Read: 10 * millisecond},
	"slow":     {Write: 65 * millisecond, Read: 20 * millisecond, TailFraction: 0.01, TailFactor: 4},
}

// Validate catches a latency that makes no sense.
func (l Latency) Validate() error {
	badTail := l.TailFraction < 0 || l.TailFraction > 1 || (l.TailFraction > 0 && l.TailFactor < 1)
	if l.Write < 0 || l.Read < 0 || badTail {
		return errors.New("latencies must not be negative, and a tail needs a fraction up to 1 and a factor of 1 or more")
	}
	return nil
}
