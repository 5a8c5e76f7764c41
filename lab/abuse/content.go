package abuse

import (
	"bytes"
	"compress/gzip"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/wire"
)

const landedOn = badRefs + "landed"

// A fixture is what a repository holds for an attack to read. Each is within the
// limits of a push, and is made when it is first needed.
type fixture struct {
	name    string
	content func() *content
}

type content struct {
	pack []byte
	// refs begins with the main branch.
	refs []client.Update
	// ids are objects that are worth asking for.
	ids     []wire.ID
	lfs     []byte
	lfsPath string
}

// newFixture takes a function that returns the main branch's commit.
func newFixture(name string, build func(*builder, *content) wire.ID) *fixture {
	return &fixture{name, sync.OnceValue(func() *content {
		b, c := new(builder), new(content)
		tip := build(b, c)
		c.refs = append([]client.Update{{Ref: "refs/heads/main", New: tip}}, c.refs...)
		c.ids = append(c.ids, tip)
		c.pack = b.pack()
		c.lfsPath = lfsPath(c.lfs)
		return c
	})}
}

var (
	seed = newFixture("seed", func(b *builder, _ *content) wire.ID { return b.commit(b.tree()) })

	// ordinary is what the innocent clones: 6 MB.
	ordinary = newFixture("ordinary", func(b *builder, c *content) wire.ID {
		tip := b.commit(b.tree(b.noiseFiles("", 60, 100_000)...))
		c.ids = b.ids()
		return tip
	})

	// large is 88 MB that cannot be compressed. Its ids are files of 12 MB.
	large = newFixture("large", func(b *builder, c *content) wire.ID {
		files := b.noiseFiles("large", 4, 12_000_000)
		c.ids = b.ids()
		return b.commit(b.tree(append(files, b.noiseFiles("small", 400, 100_000)...)...))
	})

	largeLFS = newFixture("lfs", func(b *builder, c *content) wire.ID {
		c.lfs = noise(100 << 20)
		return b.commit(b.tree())
	})

	// Each of these has all its refs in one event.
	manyBranches = manyRefs("heads", 200_000)
	manyTags     = manyRefs("tags", 9000)

	// history is two long lines of commits with nothing in common. Its ids are main's.
	history = newFixture("history", func(b *builder, c *content) wire.ID {
		var tip []wire.ID
		for _, branch := range []string{"other", "main"} {
			tip = nil
			for i := range 25_000 {
				tip = []wire.ID{b.commit(b.tree(file("changes", b.blob(fmt.Append(nil, branch, i))), file("stays", b.blob(nil))), tip...)}
				if branch == "main" {
					c.ids = append(c.ids, tip[0])
				}
			}
			if branch == "other" {
				c.refs = []client.Update{{Ref: "refs/heads/other", New: tip[0]}}
			}
		}
		return tip[0]
	})

	// treeBomb changes each of a billion files, in twenty objects.
	treeBomb = newFixture("tree-bomb", func(b *builder, _ *content) wire.ID {
		return b.commit(b.nest(9, 10, "after"), b.commit(b.nest(9, 10, "before")))
	})

	// zeros is 12 GB in 400 files, all one blob.
	zeros = newFixture("zeros", func(b *builder, _ *content) wire.ID {
		blob := b.blob(make([]byte, 30<<20))
		return b.commit(b.tree(repeat(400, func(i int) string { return file(fmt.Sprintf("%03d", i), blob) })...))
	})

	// deltaChain is 45 files of 16 MiB, each a delta on the one before. Its ids are those.
	deltaChain = newFixture("delta-chain", func(b *builder, c *content) wire.ID {
		data := make([]byte, 16<<20)
		c.ids = []wire.ID{b.blob(data)}
		for i := 1; i < 45; i++ {
			next := binary.BigEndian.AppendUint64(slices.Clone(data[8:]), uint64(i))
			b.delta(c.ids[i-1], len(data), len(next), append(copyRange(8, len(data)-8), insert(next[len(next)-8:])...))
			c.ids = append(c.ids, wire.Hash(wire.Blob, next))
			data = next
		}
		return b.commit(b.tree(repeat(len(c.ids), func(i int) string { return file(fmt.Sprintf("%03d", i), c.ids[i]) })...))
	})

	// escapedNames is a folder of 4 MB that takes six times that in JSON.
	escapedNames = newFixture("escaped", func(b *builder, _ *content) wire.ID {
		name := func(i int) string { return fmt.Sprintf("%04d%s", i, strings.Repeat("<", 4000)) }
		return b.commit(b.tree(repeat(1000, func(i int) string { return file(name(i), b.blob(nil)) })...))
	})

	// shuffled changes files of a few distinct lines so that little stays in order.
	shuffled = newFixture("shuffled", func(b *builder, _ *content) wire.ID {
		version := func() wire.ID {
			return b.tree(repeat(16, func(i int) string {
				text := noise(500_000)
				for at := range text {
					text[at] = "<>&\n"[text[at]%4]
				}
				return file(fmt.Sprintf("%02d.html", i), b.blob(text))
			})...)
		}
		return b.commit(version(), b.commit(version()))
	})

	// diverged has a branch that is 25,000 commits past main, and another from main with which it
	// merges only by line, in 16 files that are slow to compare. The first already has the other's change.
	diverged = newFixture("diverged", func(b *builder, c *content) wire.ID {
		texts := repeat(16, func(int) []byte { return []byte(strings.ReplaceAll(fmt.Sprintf("%b", noise(50_000)), " ", "\n")) })
		version := func(top, bottom string) wire.ID {
			return b.tree(repeat(len(texts), func(i int) string {
				return file(fmt.Sprintf("%02d", i), b.blob(slices.Concat([]byte(top), texts[i], []byte(bottom))))
			})...)
		}
		root, ours := b.commit(version("\n", "\n")), version("ours\n", "\ntheirs")
		tip := root
		for range 25_000 {
			tip = b.commit(ours, tip)
		}
		c.refs = []client.Update{{Ref: landedOn, New: tip}, {Ref: "refs/heads/source", New: b.commit(version("\n", "\ntheirs"), root)}}
		return root
	})

	// landable has a branch that the attacker may land on.
	landable = newFixture("landable", func(b *builder, c *content) wire.ID {
		c.refs = []client.Update{{Ref: landedOn, New: b.commit(b.tree())}}
		return c.refs[0].New
	})

	// markup has files of 120 KB that are slow to render or to highlight.
	markup = newFixture("markup", func(b *builder, _ *content) wire.ID {
		fill := func(name, unit string) string {
			return file(name, b.blob([]byte(strings.Repeat(unit, 120_000/len(unit)))))
		}
		return b.commit(b.tree(
			fill("README.md", strings.Repeat("*a **b [c](", 300)+"\n\n"),
			fill("code.html", `<script>"'/*<a b=`),
			fill("fences.md", "```c++\n/*\"<<'\n```\n"),
			fill("quotes.md", strings.Repeat("> - ", 15)+"a\n\n"),
			fill("tables.md", strings.Repeat("|a", 100)+"\n"+strings.Repeat("|-", 100)+"\n"+strings.Repeat("|\n", 100)+"\n"),
		))
	})
)

func manyRefs(kind string, count int) *fixture {
	return newFixture(kind, func(b *builder, c *content) wire.ID {
		tip := b.commit(b.tree())
		c.refs = repeat(count, func(i int) client.Update {
			return client.Update{Ref: fmt.Sprintf("refs/%s/many/%d", kind, i), New: tip}
		})
		return tip
	})
}

// A builder collects objects for a pack, with no regard to whether Git would make them.
type builder struct {
	objects map[wire.ID]wire.Stored // the whole ones
	entries bytes.Buffer
	count   int
}

func (b *builder) add(t wire.Type, body []byte) wire.ID {
	id := wire.Hash(t, body)
	if b.objects == nil {
		b.objects = map[wire.ID]wire.Stored{}
	}
	if _, ok := b.objects[id]; !ok {
		b.objects[id] = wire.Stored{Type: t, Data: body}
		wire.WriteEntry(&b.entries, t, wire.ID{}, body)
		b.count++
	}
	return id
}

func (b *builder) ids() []wire.ID { return slices.Collect(maps.Keys(b.objects)) }

func (b *builder) blob(data []byte) wire.ID { return b.add(wire.Blob, data) }

// tree takes entries in order.
func (b *builder) tree(entries ...string) wire.ID {
	return b.add(wire.Tree, []byte(strings.Join(entries, "")))
}

func file(name string, id wire.ID) string   { return wire.FileMode + " " + name + "\x00" + string(id[:]) }
func folder(name string, id wire.ID) string { return "40000 " + name + "\x00" + string(id[:]) }

func (b *builder) commit(tree wire.ID, parents ...wire.ID) wire.ID {
	body := fmt.Appendf(nil, "tree %s\n", tree)
	for _, parent := range parents {
		body = fmt.Appendf(body, "parent %s\n", parent)
	}
	return b.add(wire.Commit, append(body, "author a <a@example.com> 1 +0000\ncommitter a <a@example.com> 1 +0000\n\nmessage\n"...))
}

func (b *builder) noiseFiles(prefix string, count, size int) []string {
	return repeat(count, func(i int) string { return file(fmt.Sprintf("%s%05d", prefix, i), b.blob(noise(size))) })
}

// nest returns folders inside folders, each of which names the next width times.
func (b *builder) nest(depth, width int, text string) wire.ID {
	id := b.tree(file("file", b.blob([]byte(text))))
	for range depth {
		id = b.tree(repeat(width, func(i int) string { return folder(fmt.Sprint(i), id) })...)
	}
	return id
}

// delta adds an object that is made by instructions.
func (b *builder) delta(base wire.ID, baseSize, size int, instructions []byte) {
	sizes := binary.AppendUvarint(binary.AppendUvarint(nil, uint64(baseSize)), uint64(size))
	wire.WriteEntry(&b.entries, 0, base, append(sizes, instructions...))
	b.count++
}

// variants adds objects that differ from a whole one only in their last bytes.
func (b *builder) variants(base wire.ID, count int) {
	size := len(b.objects[base].Data)
	for i := range count {
		tail := fmt.Appendf(nil, "%04d\n", i)
		b.delta(base, size, size, append(copyRange(0, size-len(tail)), insert(tail)...))
	}
}

func copyRange(offset, size int) (instructions []byte) {
	const most = 8 << 20
	for end := offset + size; offset < end; offset += most {
		n := min(end-offset, most)
		instructions = binary.LittleEndian.AppendUint32(append(instructions, 0xff), uint32(offset))
		instructions = append(instructions, byte(n), byte(n>>8), byte(n>>16))
	}
	return instructions
}

func insert(data []byte) []byte { return append([]byte{byte(len(data))}, data...) }

func (b *builder) pack() []byte {
	var pack bytes.Buffer
	w := wire.NewPackWriter(&pack, b.count)
	w.Entries(b.entries.Bytes())
	_ = w.Close() // A buffer takes every write.
	return pack.Bytes()
}

// commands returns the start of a push of refs that all make one change.
func commands(old, next wire.ID, refs ...string) []byte {
	var body []byte
	change, capabilities := old.String()+" "+next.String()+" ", "\x00report-status"
	for _, ref := range refs {
		body = wire.AppendPacket(body, change+ref+capabilities)
		capabilities = ""
	}
	return append(body, wire.Flush...)
}

// branches returns names that no other number gives, and that the attacker may write.
func branches(number, count int) []string {
	return repeat(count, func(i int) string { return fmt.Sprint(badRefs, number, "/", i) })
}

// pushOf returns a body that pushes one pack again and again, each time to a new branch.
func pushOf(build func(*builder) wire.ID) func(turn) []byte {
	made := sync.OnceValues(func() (wire.ID, []byte) {
		b := new(builder)
		return build(b), b.pack()
	})
	return func(t turn) []byte {
		tip, pack := made()
		return append(commands(wire.ID{}, tip, branches(t.n, 1)...), pack...)
	}
}

// pushOfNoise returns a body that pushes new files each time.
func pushOfNoise(files, size int) func(turn) []byte {
	return func(t turn) []byte {
		b := new(builder)
		tip := b.commit(b.tree(b.noiseFiles("", files, size)...), t.tip)
		return append(commands(wire.ID{}, tip, branches(t.n, 1)...), b.pack()...)
	}
}

// v2 returns a request of Git's protocol version 2.
func v2(command string, arguments ...string) []byte {
	body := append(wire.AppendPacket(nil, "command="+command), wire.Delim...)
	for _, argument := range arguments {
		body = wire.AppendPacket(body, argument)
	}
	return append(body, wire.Flush...)
}

// fetchOf returns a fetch of one object.
func fetchOf(id wire.ID, more ...string) []byte {
	return v2("fetch", slices.Concat([]string{"want " + id.String(), "ofs-delta"}, more, []string{"done"})...)
}

// same returns a body that is made once, for the first turn.
func same(build func(turn) []byte) func(turn) []byte {
	var once sync.Once
	var body []byte
	return func(t turn) []byte {
		once.Do(func() { body = build(t) })
		return body
	}
}

// gzipped returns start followed by count copies of filler, compressed.
func gzipped(start, filler []byte, count int) []byte {
	var body bytes.Buffer
	w := gzip.NewWriter(&body)
	_, _ = w.Write(start) // A buffer takes every write.
	for range count {
		_, _ = w.Write(filler)
	}
	_ = w.Close()
	return body.Bytes()
}

// emptyBlocks returns 8 MB of a deflate stream that has no content and no end.
func emptyBlocks() []byte {
	// Each block takes ten bits, so four take five bytes.
	return bytes.Repeat([]byte{0x02, 0x08, 0x20, 0x80, 0x00}, 8_000_000/5)
}

func lfsPath(data []byte) string { return fmt.Sprintf("/info/lfs/objects/%x", sha256.Sum256(data)) }

func noise(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.Read(data) // It never fails.
	return data
}

func repeat[T any](count int, item func(int) T) []T {
	items := make([]T, count)
	for i := range items {
		items[i] = item(i)
	}
	return items
}
