package ingest

import (
	"cmp"
	"fmt"

	"kedge.dev/kedge/internal/git/pack"
)

// Limits bound what one push may cost the server, so no request can waive them.
// A zero field means the default.
type Limits struct {
	// PackBytes bounds the pack, both as it is sent and as it is stored. The default is 64 GiB.
	PackBytes int64
	// Objects bounds the number of objects. The default is 100 million.
	Objects int
	// ObjectBytes bounds any object. The default is 2 GiB.
	ObjectBytes int64
	// MetadataBytes bounds the objects that have to be parsed: commits, trees,
	// tags, .gitmodules and .gitattributes. The default is 32 MiB.
	MetadataBytes int64
	// A pack may inflate and resolve to ExpansionBytes, plus expansionRatio times
	// its own length. The default is 4 GiB, or expansionRatio times PackBytes if less.
	ExpansionBytes int64
	// A delta that is too large or too deep is stored whole. Such objects may take
	// RewriteBytes, plus rewriteRatio times the pack's length, plus as much as their
	// bases in the repository do. The default, 64 MiB, fits any one that is too deep.
	RewriteBytes int64
}

const (
	// expansionRatio is about the most that zlib alone achieves.
	expansionRatio = 1000
	rewriteRatio   = 32
)

func (l Limits) withDefaults() Limits {
	packBytes := min(cmp.Or(l.PackBytes, 64<<30), pack.MaxPackBytes)
	return Limits{
		PackBytes:      packBytes,
		Objects:        min(cmp.Or(l.Objects, 100_000_000), pack.MaxObjects),
		ObjectBytes:    min(cmp.Or(l.ObjectBytes, 2<<30), pack.MaxObjectBytes),
		MetadataBytes:  cmp.Or(l.MetadataBytes, 32<<20),
		ExpansionBytes: cmp.Or(l.ExpansionBytes, min(4<<30, expansionRatio*packBytes)),
		RewriteBytes:   cmp.Or(l.RewriteBytes, 2*pack.MaxDeltaBytes),
	}
}

// scratchBytes bounds the temporary files for working, and again for output.
func (l Limits) scratchBytes() int64 { return 2*l.PackBytes + 3*l.ObjectBytes }

func inUnits(bytes int64) string {
	for i, unit := range []string{"GiB", "MiB", "KiB"} {
		if size := int64(1) << (30 - 10*i); bytes >= size {
			return fmt.Sprintf("%.4g %s", float64(bytes)/float64(size), unit)
		}
	}
	return fmt.Sprintf("%d bytes", bytes)
}
