package gittest

import (
	"bytes"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/pack"
)

// A Builder makes a pack by hand, of objects that stock Git may refuse to make.
type Builder struct {
	entries bytes.Buffer
	count   int
}

// Entry adds an entry that inflates to data.
func (b *Builder) Entry(h pack.Header, data []byte) {
	h.Size = int64(len(data))
	b.entries.Write(h.Append(nil))
	_ = pack.Deflate(&b.entries, data) // A buffer takes anything.
	b.count++
}

// Add adds a whole object.
func (b *Builder) Add(t git.Type, body []byte) git.ID {
	b.Entry(pack.Header{Kind: pack.Kind(t)}, body)
	return hashtest.Sum(t, body)
}

// Tree adds a tree that has the entries in the order given.
func (b *Builder) Tree(entries ...git.TreeEntry) git.ID {
	var body []byte
	for _, e := range entries {
		body = e.Append(hashtest.Hash, body)
	}
	return b.Add(git.TypeTree, body)
}

// Commit adds a commit.
func (b *Builder) Commit(tree git.ID, parents ...git.ID) git.ID {
	body := "tree " + tree.String() + "\n"
	for _, parent := range parents {
		body += "parent " + parent.String() + "\n"
	}
	const who = " Ann <ann@example.com> 1700000000 +0000\n"
	return b.Add(git.TypeCommit, []byte(body+"author"+who+"committer"+who+"\nchange\n"))
}

// Pack returns the pack so far.
func (b *Builder) Pack() []byte {
	return hashtest.WithTrailer(append(pack.AppendPackHeader(nil, b.count), b.entries.Bytes()...))
}
