package pack

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"runtime/debug"
)

const (
	// GraphUnitBytes divides the length of any graph.
	GraphUnitBytes = bucketBytes
	// MaxGraphBytes is the most that a footer can say.
	MaxGraphBytes = (1<<24 - 1) * GraphUnitBytes
)

// HasGraph reports whether an open pack has its commit graph in its index. One from [Salvage] does without.
func (f *File) HasGraph() bool {
	return f.GraphBytes() > 0 && f.soundRows == nil && !f.lostGraph.Load()
}

// A GraphError is a failure to read the graph of a pack.
type GraphError struct {
	error
	file *File
}

func (e *GraphError) Unwrap() error { return e.error }

// DoWithout has the pack read from now on as one that has no graph.
func (e *GraphError) DoWithout() { e.file.lostGraph.Store(true) }

// GraphBytes returns the length of that. It is zero until the pack is open.
func (f *File) GraphBytes() int64 {
	if !f.opened.Load() {
		return 0
	}
	return f.filterStart - f.graphStart
}

// ReadGraph copies a part of the graph, which is checked and repaired as rows are. Bytes from [Open] are not checked.
func (f *File) ReadGraph(ctx context.Context, dst []byte, offset int64) error {
	err := f.readGraphOnce(ctx, dst, offset)
	if f.tryRepair(ctx, err) {
		err = f.readGraphOnce(ctx, dst, offset)
	}
	if err != nil {
		return &GraphError{f.goneIfSwept(err), f}
	}
	return nil
}

func (f *File) readGraphOnce(ctx context.Context, dst []byte, offset int64) (err error) {
	defer f.recoverFault(debug.SetPanicOnFault(true), &err)
	start := f.graphStart + offset
	part, err := f.view(ctx, start, start+int64(len(dst)))
	if err != nil {
		return err
	}
	copy(dst, part)
	if c := f.checker(start); c != nil && !c.IsAsPut(dst, start) {
		return f.corrupt("graph at", int(offset))
	}
	return nil
}

// WriteWithGraph writes f again with a graph, if it has none. Content has its bytes, and must give only right ones. No entry or row moves.
func (f *File) WriteWithGraph(out io.Writer, content io.ReaderAt, graph *io.SectionReader) error {
	if f.GraphBytes() > 0 || graph.Size()%GraphUnitBytes != 0 || graph.Size() > MaxGraphBytes {
		return errors.New("the pack cannot take that graph")
	}
	end := make([]byte, f.size-f.filterStart)
	if _, err := content.ReadAt(end, f.filterStart); err != nil {
		return err
	}
	filter, sums, footer := end[:f.sumsStart-f.filterStart], end[f.sumsStart-f.filterStart:f.footerStart-f.filterStart], end[f.footerStart-f.filterStart:]
	// The blocks before the graph keep their sums.
	kept := min(f.graphStart/BlockBytes, int64(len(sums)/sumBytes))
	hasher := &blockHasher{to: out, hash: sha256.New(), sums: bytes.Clone(sums[:kept*sumBytes])}
	rest := io.NewSectionReader(content, kept*BlockBytes, f.graphStart-kept*BlockBytes)
	buffer := make([]byte, min(f.size+graph.Size(), BlockBytes))
	if _, err := io.CopyBuffer(out, io.NewSectionReader(content, 0, kept*BlockBytes), buffer); err != nil {
		return err
	}
	if _, err := io.CopyBuffer(hasher, io.MultiReader(rest, graph, bytes.NewReader(filter)), buffer); err != nil {
		return err
	}
	var err error
	if l := layoutOf(f.hash, f.rowsStart, f.count, graph.Size()); l.footerStart > l.sumsStart {
		hasher.endBlock()
		_, err = out.Write(hasher.sums)
	}
	le.PutUint64(footer[footerLengths:], uint64(f.rowsStart)|uint64(graph.Size()/GraphUnitBytes)<<graphLengthShift)
	le.PutUint32(footer[footerCRC:], checksum(0, footer[:footerCRC]))
	_, errFooter := out.Write(footer)
	return cmp.Or(err, errFooter)
}
