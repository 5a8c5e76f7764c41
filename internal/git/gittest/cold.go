package gittest

import (
	"context"

	"kedge.dev/kedge/internal/git/pack"
)

// Cold returns a Set's packs as a server has them that has read nothing yet. Wait is called ahead of each
// read, with the pack's number and whether the read is of its index. It may block, or fail the read.
func Cold(set *pack.Set, wait func(n int, index bool) error) *pack.Set {
	var files []*pack.File
	for n, whole := range set.Files() {
		files = append(files, pack.OnDemand(whole.Size(), nil, coldPack{whole, func(index bool) error { return wait(n, index) }}))
	}
	return pack.NewSet(nil, files...)
}

// A coldPack's tail is its whole index.
type coldPack struct {
	whole *pack.File
	wait  func(index bool) error
}

func (p coldPack) Tail(context.Context) ([]byte, error) {
	return p.whole.Bytes()[len(p.whole.GitPack()):], p.wait(true)
}

func (p coldPack) View(_ context.Context, start, end int64) ([]byte, error) {
	return p.whole.Bytes()[start:end], p.wait(true)
}

func (p coldPack) ReadAt(_ context.Context, dst []byte, offset int64) error {
	copy(dst, p.whole.Bytes()[offset:])
	return p.wait(false)
}

func (p coldPack) Hold(context.Context, int64, int64) (func(), error) {
	return func() {}, p.wait(false)
}

func (p coldPack) Prepare(context.Context, int64, int64) error { return p.wait(false) }
func (p coldPack) Found()                                      {}
func (p coldPack) Repair(context.Context) bool                 { return false }

func (p coldPack) Keep(ctx context.Context, start, end int64) error {
	_, err := p.View(ctx, start, end)
	return err
}
