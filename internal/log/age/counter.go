package age

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"kedge.dev/kedge/internal/log/wal"
)

// maxSpans bounds the counter's size.
const maxSpans = 32

var errDamaged = errors.New(Key + " is damaged; a running server will replace it")

// A counter is the stored object. Its value is in milliseconds, on a scale that never gains on real time.
//
// A reader cannot tell for how long a value has stood, and a raise that makes up for an outage adds all of that.
// So whatever was dated with a value is only as old as the value's end, and the counter keeps a bound on each end.
type counter struct {
	Value wal.Tick `cbor:"1,keyasint"`
	// Previous is the value before. Its end is known only once this version has landed, so the next one records it.
	Previous wal.Tick `cbor:"2,keyasint"`
	// Spans cover the values before Previous, oldest first.
	Spans []span `cbor:"3,keyasint,omitempty"`
	// Start is random, and tells a counter that was begun anew from one that has gone back. Format 8's servers drop it.
	Start uint64 `cbor:"4,keyasint,omitempty"`
}

// A Mark is one value of one counter.
type Mark struct {
	Start uint64
	Value wal.Tick
}

// MarkOf reports false if the stored bytes are not a counter.
func MarkOf(stored []byte) (_ Mark, isSound bool) {
	c, err := decode(stored)
	return Mark{c.Start, c.Value}, err == nil
}

// Precedes reports whether m is an earlier value of the same counter.
func (m Mark) Precedes(other Mark) bool { return m.Start == other.Start && m.Value < other.Value }

// BeginAnew returns a sound counter as it may be put back in place of a lost one, without passing for a rollback.
func BeginAnew(stored []byte) []byte {
	c, _ := decode(stored)
	c.Start = rand.Uint64()
	return c.encode()
}

// A span says that each value from From up to the next span had ended by itself plus Length.
type span struct {
	_            struct{} `cbor:",toarray"`
	From, Length wal.Tick
}

func (c counter) encode() []byte {
	data, _ := cbor.Marshal(c) // It has only integers.
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

func decode(data []byte) (c counter, _ error) {
	end := len(data) - crc32.Size
	if end < 0 || binary.BigEndian.Uint32(data[end:]) != crc32.ChecksumIEEE(data[:end]) || cbor.Unmarshal(data[:end], &c) != nil {
		return counter{}, errDamaged
	}
	return c, nil
}

// A Moment is a time on the counter's scale.
type Moment struct {
	counter counter
	// landed is a time by which the bucket had that version of the counter.
	landed wal.Tick
	at     wal.Tick
}

func ticks(d time.Duration) wal.Tick { return wal.Tick(d.Milliseconds()) }

// Tick returns the value that was read. It dates whatever was logged before that read was sent.
func (m Moment) Tick() wal.Tick { return m.counter.Value }

// Add returns a later moment, or an earlier one if d is negative.
func (m Moment) Add(d time.Duration) Moment {
	m.at += ticks(d)
	return m
}

// Since returns how long before m the counter was raised to a tick.
func (m Moment) Since(tick wal.Tick) time.Duration {
	return time.Duration(m.at-tick) * time.Millisecond
}

// Reached returns a position that a log had definitely reached by m.
func (m Moment) Reached(dates wal.Dates) wal.Position { return dates.Before(m.Floor()) }

// After reports whether the counter had definitely left a tick by m.
func (m Moment) After(tick wal.Tick) bool { return tick < m.Floor() }

// Floor returns a tick that the counter had definitely reached by m.
func (m Moment) Floor() wal.Tick {
	if m.at >= m.landed {
		return m.counter.Value
	}
	end := m.counter.Previous
	for _, s := range slices.Backward(m.counter.Spans) {
		if s.From+s.Length <= m.at {
			return min(m.at-s.Length+1, end)
		}
		end = s.From
	}
	return 0
}

// raised returns the counter that follows m's, with m for its value. Values that lasted no longer than usual share a span.
func (m Moment) raised(usual wal.Tick) counter {
	old := m.counter
	next := counter{Value: max(m.at, old.Value+1), Previous: old.Value, Spans: slices.Clone(old.Spans), Start: old.Start}
	ended := span{From: old.Previous, Length: max(m.landed-old.Previous, usual)}
	if n := len(next.Spans); n == 0 || next.Spans[n-1].Length != ended.Length {
		next.Spans = append(next.Spans, ended)
	}
	if len(next.Spans) > maxSpans {
		next.joinSpans()
	}
	return next
}

// joinSpans joins the two neighbours whose values that makes younger by the least, for their age.
func (c *counter) joinSpans() {
	length := func(i int) wal.Tick { return max(c.Spans[i].Length, c.Spans[i+1].Length) }
	harm := func(i int) float64 { return float64(length(i)) / float64(c.Value-c.Spans[i+2].From) }
	best := 0
	for i := range len(c.Spans) - 2 {
		if harm(i) < harm(best) {
			best = i
		}
	}
	c.Spans[best].Length = length(best)
	c.Spans = slices.Delete(c.Spans, best+1, best+2)
}
