package upload

import (
	"context"
	"io"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/upload/history"
	"kedge.dev/kedge/internal/git/upload/packer"
)

// WritePack writes a bare pack of all that some distinct objects reach, outside
// any protocol, and remembers nothing. The objects are as for a [Repository].
func WritePack(ctx context.Context, w io.Writer, objects *pack.Set, wants []git.ID, account packer.Account) error {
	f := &fetch{
		Request: &Request{wants: wants}, ctx: ctx, objects: objects,
		graph: history.NewGraph(ctx, objects, nil),
	}
	if err := f.resolveWants(); err != nil {
		return err
	}
	return new(packer.Memos).Write(ctx, w, packer.Spec{
		Objects: objects, Graph: f.graph, BitmapCache: new(packer.BitmapCache), Span: f.span, Named: f.named, OffsetDeltas: true,
		Account: account,
	})
}
