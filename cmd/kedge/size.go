package main

import (
	"math"

	"github.com/dustin/go-humanize"
)

// A byteSize is a flag's value such as 1048576, 500MB or 2GiB.
type byteSize int64

func (s *byteSize) UnmarshalText(text []byte) error {
	bytes, err := humanize.ParseBytes(string(text))
	*s = byteSize(min(bytes, math.MaxInt64))
	return err
}

func (s byteSize) String() string { return humanize.IBytes(uint64(max(s, 0))) }
