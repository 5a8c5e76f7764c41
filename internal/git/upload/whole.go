package upload

import (
	"context"
	"io"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/upload/history"
	"kedge.dev/kedge/internal/git/upload/packer"
)

// WritePack writes a bare pack of all that some distinct objects reach, outside
// any protocol, and remembers nothing. The objects are as for a [Repository], and onLongRead is its NoteLongRead, or nil.
func WritePack(ctx context.Context, w io.Writer, objects *pack.Set, onLongRead func(), wants []git.ID) error {
	objects = objects.Metered(cost.Of(ctx))
	f := &fetch{
		Request: &Request{wants: wants}, ctx: ctx, objects: objects,
		graph: history.NewGraph(ctx, objects, onLongRead),
	}
	if err := f.resolveWants(); err != nil {
		return err
	}
	return packer.Write(ctx, w, packer.Spec{
		Objects: objects, Graph: f.graph, Span: f.span, Named: f.named, OffsetDeltas: true,
	})
}
