package wal

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/log/refs"
)

// checkpoint stores a state. It leaves out the history, which is not this
// package's to write.
func (b fakeBucket) checkpoint(s *State) Checkpoint {
	var table bytes.Buffer
	keep := must(s.Refs.Flush(&table))
	m := &Manifest{Position: s.Position, Facts: s.Facts, DeletedTables: b.flushDeleted(s)}
	m.Tables = append(slices.Clip(s.Tables[:keep]), must(b.write(KindTable, table.Bytes())))
	m.Receipts = s.StoredReceipts()
	if fresh := s.ReceiptsFrom(s.Base + 1); len(fresh) > 0 {
		link := must(b.write(KindReceipts, EncodeReceipts(fresh)))
		m.Receipts = append(m.Receipts, Segment{Link: link, First: fresh[0].Verdict.Position, Last: fresh[len(fresh)-1].Verdict.Position})
	}
	if memory := s.EncodeMemory(); memory != nil {
		m.Memory = must(b.write(KindMemory, memory))
	}
	return must(s.NewCheckpoint(m, b.write))
}

func (b fakeBucket) open(c Checkpoint) (*Manifest, []*refs.Table) {
	m := must(c.Manifest(context.Background(), b.fetch))
	return m, b.openTables(m.Tables)
}

func (b fakeBucket) restore(c Checkpoint) *State {
	m, tables := b.open(c)
	s := must(Load(testRepo, m, tables, b[m.Memory.Key]))
	return must(s, s.LoadReceipts(context.Background(), b.fetch))
}

// append stores a record of one entry, and returns the index that links it.
func (b fakeBucket) append(ix *Index, e *Entry) *Index {
	ix = ix.Next()
	if page := ix.Overflow(); page != nil {
		ix.Spill(page, must(b.write(KindPage, page.Encode())), ix.Generation)
	}
	record, data := NewRecord(ix.Generation, []Proposal{must(Propose(e))})
	b[record.Link(testRepo).Key] = data
	ix.Append(record)
	return ix
}

// meaning is all of a state that can bear on a verdict or an answer.
func meaning(s *State) []byte {
	var all []refs.Ref
	for ref, err := range s.Refs.Scan("", "") {
		all = append(all, must(ref, err))
	}
	var rows []refs.Row
	for row, err := range s.Refs.Rows("", "") {
		rows = append(rows, must(row, err))
	}
	return must(encoding.Marshal([]any{s.Position, s.Facts, all, rows, s.EncodeMemory(), s.Fingerprint(), s.ReceiptsFrom(0)}))
}

// drawWithRecoveries is drawEntry with some restores, and deletions that are forgotten.
func drawWithRecoveries(t *rapid.T, s *State) *Entry {
	e := drawEntry(t, s)
	if e.Push == nil {
		return e
	}
	switch rapid.IntRange(0, 5).Draw(t, "recovery") {
	case 4:
		wanted := rapid.MapOfN(rapid.SampledFrom([]string{main, topic}), rapid.SampledFrom([]git.ID{valueA, valueB}), 1, 2)
		e.Push, e.Restore = nil, restoreOf(s, wanted.Draw(t, "backup"), nil).Restore
	case 5:
		e.Push, e.Forget = nil, &Forget{Through: s.Position / 2}
	}
	return e
}

// drawEntry makes an entry that has a fair chance against s.
func drawEntry(t *rapid.T, s *State) *Entry {
	e := &Entry{
		ID: EntryID{Stamp: s.Position, Nonce: NewNonce()}, Generation: s.Generation, UnixMillis: int64(s.Position) * 700,
		Seen: TimeMark{Position: s.Position, Unix: int64(s.Position) / 2 * 600}, After: s.Fingerprint(), Since: s.Position,
		Format: formats(Format8).Draw(t, "format"),
	}
	once := keyFor(rapid.Uint32Range(0, 9).Draw(t, "key"), 1)
	value := rapid.SampledFrom([]git.ID{none, valueA, valueB})
	name := rapid.SampledFrom([]string{main, topic, topic + "/x", "refs/tags/v1"})
	pack := &Pack{Link: bucket.NewLink(testRepo.NewKey(s.Generation, KindPack), []byte("pack"))}
	start := rapid.IntRange(0, len(s.Packs)).Draw(t, "start")
	run := namesOf(s.Packs[start:rapid.IntRange(start, len(s.Packs)).Draw(t, "end")]...)
	switch rapid.IntRange(0, 19).Draw(t, "operation") {
	case 9:
		e.Request, e.Refuse = once, &Refuse{}
	case 10:
		e.Create = &Create{}
	case 11:
		e.Delete = &Delete{}
	case 12:
		e.Purge = &Purge{Deleted: s.Changed}
	case 13:
		e.Repack = &Repack{Inputs: run, Outputs: []*Pack{pack}}
	case 14:
		e.Condemn = &Condemn{Packs: run, Expire: s.Position / 2}
	case 15:
		e.Intend = &Intend{Key: pack.Link.Key}
	case 16:
		e.Touch = &Touch{Names: []string{name.Draw(t, "name")}, Prefixes: []string{name.Draw(t, "prefix")}}
	case 17:
		e.Configure = &Configure{Settings: Settings{Revision: s.Settings.Revision, DefaultBranch: name.Draw(t, "name")}}
	default:
		e.Push = &Push{Pack: pack, Rights: rapid.SampledFrom([]DefaultBranchRights{MayChangeDefault, MayChooseDefault, 0}).Draw(t, "rights")}
		if rapid.IntRange(0, 3).Draw(t, "keyed") == 3 {
			e.Request = once
		}
		for _, name := range rapid.SliceOfNDistinct(name, 1, 3, rapid.ID).Draw(t, "names") {
			old := rapid.OneOf(rapid.Just(refsOf(s)[name]), rapid.Just(refsOf(s)[name]), value)
			e.Push.Updates = append(e.Push.Updates, set(name, old.Draw(t, "old"), value.Draw(t, "new")))
		}
	}
	return e
}

// A replica that is checkpointed, rebased and restored at any moments must stay the
// same as a twin that only ever applies entries, and as a plain map of the refs.
// The index alone must tell whether they hold a repository.
func TestCheckpointsChangeNothing(t *testing.T) {
	t.Run("without recoveries", func(t *testing.T) { checkCheckpoints(t, drawEntry) })
	t.Run("with recoveries", func(t *testing.T) { checkCheckpoints(t, drawWithRecoveries) })
}

func checkCheckpoints(t *testing.T, drawEntry func(*rapid.T, *State) *Entry) {
	rapid.Check(t, func(t *rapid.T) {
		var (
			twin, copied = NewState(testRepo), NewState(testRepo)
			plain        = map[string]git.ID{}
			deleted      = map[Position]map[string]git.ID{}
			log, delayed []*Entry
			records      []RecordRef
			index        = new(Index)
			bucket       = fakeBucket{}
			latest       Checkpoint
		)
		apply := func(e *Entry) {
			earlier, was := copied, meaning(copied)
			copied, log = copied.Clone(), append(log, e)
			verdict := must(twin.Apply(e))
			if got := must(copied.Apply(e)); got != verdict {
				t.Fatalf("the verdict is %+v, and the twin's %+v", got, verdict)
			}
			index = bucket.append(index, e)
			records = append(records, index.Tail[len(index.Tail)-1])
			twin.EndRecord(records[len(records)-1])
			copied.EndRecord(records[len(records)-1])
			if !bytes.Equal(meaning(earlier), was) {
				t.Fatal("a state was changed through its clone")
			}
			if twin.Log.Deleted == twin.Position {
				deleted[twin.Position] = maps.Clone(plain)
			}
			if twin.Born == twin.Position {
				clear(plain)
			}
			if e.Restore != nil && verdict == (Verdict{Code: Accepted, Position: twin.Position}) {
				plain = refsOf(&State{Refs: must(e.Restore.Open(e.Restore.Refs))})
			}
			if e.Push != nil && verdict == (Verdict{Code: Accepted, Position: twin.Position}) {
				for _, u := range e.Push.Updates {
					if plain[u.Name] != u.Old {
						t.Fatalf("%v was accepted over %v", u, plain[u.Name])
					}
					plain[u.Name] = u.New
				}
				maps.DeleteFunc(plain, func(_ string, id git.ID) bool { return id.IsZero() })
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"entries": func(t *rapid.T) {
				for range rapid.IntRange(1, 4).Draw(t, "count") {
					apply(drawEntry(t, twin))
				}
			},
			"delay": func(t *rapid.T) { delayed = append(delayed, drawEntry(t, twin)) },
			"land late": func(*rapid.T) {
				if len(delayed) > 0 {
					apply(delayed[0])
					delayed = delayed[1:]
				}
			},
			"repeat": func(t *rapid.T) {
				if len(log) > 0 {
					apply(rapid.SampledFrom(log).Draw(t, "entry"))
				}
			},
			"checkpoint": func(*rapid.T) {
				if copied.Base == latest.Position && copied.Position > latest.Position {
					latest, index = bucket.checkpoint(copied), index.Next()
					if !index.Install(latest, copied.Fingerprint()) {
						t.Fatal("the checkpoint was refused")
					}
				}
			},
			"rebase": func(*rapid.T) {
				if latest.Position > copied.Base {
					copied = copied.Clone()
					copied.Rebase(bucket.open(latest))
				}
			},
			"restore": func(*rapid.T) {
				copied = bucket.restore(latest)
				for i := int(latest.Position); i < len(log); i++ {
					must(copied.Apply(log[i]))
					copied.EndRecord(records[i])
				}
			},
			"": func(t *rapid.T) {
				if !bytes.Equal(meaning(copied), meaning(twin)) || !maps.Equal(refsOf(copied), plain) {
					t.Fatalf("the replica has %+v %v\nits twin has %+v %v", copied.Facts, refsOf(copied), twin.Facts, plain)
				}
				for at, got := range bucket.deletedRefs(copied) {
					if !maps.Equal(got, deleted[at]) {
						t.Fatalf("the repository deleted at %d has %v; want %v", at, got, deleted[at])
					}
				}
				if alive := must(index.Alive(t.Context(), testRepo, bucket.fetch)); alive != (twin.Life == Alive) {
					t.Fatalf("the index says %v of %+v", alive, twin.Facts)
				}
			},
		})
	})
}

func TestLargeManifestIsLinked(t *testing.T) {
	s, b := newStory(t), fakeBucket{}
	packs := s.pushPacks(1)
	if c := b.checkpoint(s.State); !c.Link.IsZero() {
		t.Fatal("a small manifest costs a read of its own")
	}
	packs = append(packs, s.pushPacks(100)...)
	c := b.checkpoint(s.State)
	if len(c.Inline) > 0 {
		t.Fatalf("%d bytes ride in the index", len(c.Inline))
	}
	story{t, b.restore(c)}.wantPacks(packs...)
}

// Two clones of one state, such as a failed replay and its retry, share arrays.
func TestSiblingClonesDoNotSeeEachOther(t *testing.T) {
	s := newStory(t)
	shared := s.pushPacks(3)
	left, right := story{t, s.Clone()}, story{t, s.Clone()}
	own := left.pushPacks(1)
	event := left.Events()[3].Updates[0]
	right.pushPacks(1)
	left.wantPacks(append(shared, own...)...)
	if left.Events()[3].Updates[0] != event {
		t.Fatal("one clone has the other's event")
	}
}

// formats draws the newest, or some older ones if they can have the tests' hash.
func formats(older ...Format) *rapid.Generator[Format] {
	if hashtest.Hash != git.SHA1 {
		older = nil
	}
	return rapid.SampledFrom(append([]Format{NewestFormat}, older...))
}
