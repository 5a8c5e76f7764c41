package ingest

import (
	"cmp"
	"fmt"

	"kedge.dev/kedge/internal/git/pack"
)

// Limits bound what one push may cost. A zero field means the default.
type Limits struct {
	// PackBytes bounds the pack as it is sent. The default is 64 GiB.
	PackBytes int64
	// Objects bounds the number of objects. The default is 100 million.
	Objects int
	// ObjectBytes bounds any object. The default is 2 GiB.
	ObjectBytes int64
	// MetadataBytes bounds the objects that have to be parsed: commits, trees,
	// tags, .gitmodules and .gitattributes. The default is 32 MiB.
	MetadataBytes int64
	// A pack may inflate and resolve to ExpansionBytes, 4 GiB by default, plus
	// ExpansionRatio, 1,000 by default, times its own length.
	ExpansionBytes, ExpansionRatio int64
}

func (l Limits) withDefaults() Limits {
	return Limits{
		PackBytes:      min(cmp.Or(l.PackBytes, 64<<30), pack.MaxPackBytes),
		Objects:        min(cmp.Or(l.Objects, 100_000_000), pack.MaxObjects),
		ObjectBytes:    min(cmp.Or(l.ObjectBytes, 2<<30), pack.MaxObjectBytes),
		MetadataBytes:  cmp.Or(l.MetadataBytes, 32<<20),
		ExpansionBytes: cmp.Or(l.ExpansionBytes, 4<<30),
		ExpansionRatio: cmp.Or(l.ExpansionRatio, 1000),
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
