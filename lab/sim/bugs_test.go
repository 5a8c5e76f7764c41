package sim

import "regexp"

// A bug is a mistake that someone could make, as edits to the source, and the
// violation by which the simulation must notice it.
type bug struct {
	name    string
	symptom *regexp.Regexp
	edits   []edit
}

// An edit replaces the one occurrence of old in a file under internal/.
type edit struct{ file, old, new string }

// answeredRead lets a bug pass a head off as the answer to a read.
var answeredRead = edit{"log/confirm/confirm.go", "// Done reports", `
	func (r *Reader) Answered(head commit.Head) *Read {
		read := &Read{reader: r, done: make(chan struct{}), head: head}
		close(read.done)
		return read
	}
	// Done reports`}

func joinInFlightIf(condition string) edit {
	return edit{"log/confirm/confirm.go", "\tif r.next != nil {\n", `
		if len(r.sent) > 0 && ` + condition + ` {
			return r.sent[len(r.sent)-1]
		}
		if r.next != nil {
	`}
}

var bugs = []bug{
	{
		// The committer answers as it sends the swap, and the receiver takes its word.
		"acknowledge-before-swap", regexp.MustCompile(`was acknowledged at|no index has had`),
		[]edit{{"propose/verdict.go", "return verdict, p.witness(deciding, judge, sent)", "_, _ = judge, sent\nreturn verdict, nil"}, {"log/commit/swap.go", "\tm.swapping = true\n", `
			m.swapping = true
			if a.carried != nil {
				for _, r := range a.carried.requests {
					if r.done != nil {
						m.do(answer{r.done, result{head: Head{Index: a.index, Version: "early"}.stored()}})
						r.done, r.ctx = nil, context.Background()
					}
				}
			}
		`}},
	},
	{
		// A replica that has just had news from its peers does not ask the bucket.
		"trust-gossip", regexp.MustCompile(`stale position`),
		[]edit{
			answeredRead,
			{"replica/confirm.go", "\treturn &Confirmation{replica: r, read: r.log.index.Next(), begun: time.Now()}\n", `
				p := r.log.observe()
				c := &Confirmation{replica: r, read: r.log.index.Answered(p.head), begun: time.Now()}
				if !p.head.Known() || time.Since(p.lastActivity) >= time.Second {
					c.read = r.log.index.Next()
				}
				return c
			`},
		},
	},
	{
		"join-read-in-flight", regexp.MustCompile(`stale position`),
		[]edit{joinInFlightIf("true")},
	},
	{
		// A push passes if its old value was right when its batch began.
		"skip-old-value-in-batch", regexp.MustCompile(`did not have its old value`),
		[]edit{
			{"log/wal/state.go", "type State struct {\n", "type State struct {\nopening *refs.Map\n"},
			{"log/wal/state.go", "\tnext := *s\n", "next := *s\nnext.opening = s.Refs\n"},
			{"log/wal/push.go", "\t\tif current.ID != u.Old {\n", `
				opening := current
				if s.opening != nil {
					opening, _, _ = s.opening.Get(u.Name)
				}
				if current.ID != u.Old && opening.ID != u.Old {
			`},
			// Otherwise such a push is stale, since its ref has changed, and the mistake has no effect.
			{"log/wal/push.go", "if s.latestChange(", "if current.ID == u.Old && s.latestChange("},
		},
	},
	{
		// A swap that got no answer is reported as one that did not happen.
		"unknown-swap-is-lost", regexp.MustCompile(`client was told`),
		[]edit{
			{"log/commit/swap.go", "\tm.contest.noAnswer(", "m.fail(bucket.ErrConflict)\nm.contest.noAnswer("},
			{"log/commit/forward.go", "s.ctx.Err() != nil || !clock.Sleep", "s.ctx.Err() != nil || errors.Is(d.err, bucket.ErrConflict) || !clock.Sleep"},
			{"propose/verdict.go", "p.set.tasks.Go(func() {\n\t\tdefer answered()\n\t\t_ = guard.Run(func() error { p.send(sending, proposal, known, timeline); return nil }) // Only the log can tell what became of it.\n\t\tansweredAt.Store(new(time.Now()))\n\t})", `
				_ = guard.Run
				deciding, lose := context.WithCancelCause(deciding)
				p.set.tasks.Go(func() {
					head, committer, err := p.set.commits.Submit(sending, p.Repo(), proposal, known)
					if errors.Is(err, bucket.ErrConflict) {
						lose(err)
					}
					p.Learn(head, committer)
				})`},
			{"propose/verdict.go", "verdict.Position)\n\t}\n\tif err != nil {\n", `verdict.Position)
				}
				if errors.Is(err, bucket.ErrConflict) && outcome == wal.Pending {
					return wal.Verdict{Code: wal.Outdated}, nil
				}
				if err != nil {
			`},
		},
	},
	{
		// A receiver gives a verdict that it has read from a carried record.
		"acknowledge-carried", regexp.MustCompile(`before its record was written`),
		[]edit{{"propose/verdict.go", "unanswered, verdict.Position)", "unanswered, 0)"}},
	},
	{
		// The committer takes the swap's success for that of both writes.
		"ignore-carried-write", regexp.MustCompile(`before its record was written|the bucket lacks`),
		[]edit{{"log/commit/swap.go", "w.recordErr = guard.Run(", "_ = guard.Run("}},
	},
	{
		// A committer drops the bytes of a record that nobody has written.
		"swap-past-carried", regexp.MustCompile(`the bucket lacks`),
		[]edit{{"log/commit/machine.go", "if m.durable() {\n\t\t\tm.swap()", "if true {\nm.swap()"}},
	},
	{
		// A new committer trusts a write that was sent, and that the store has not confirmed.
		"trust-an-unconfirmed-write", regexp.MustCompile(`the bucket lacks`),
		[]edit{{"log/commit/carried.go", "r.err = s.readRecord(reading, r.record); r.err != nil", "_ = reading; r.err != nil"}},
	},
	{
		// A head that is sent to a committer lacks the record's bytes, which passes for word that they are durable.
		"trust-an-abridged-hint", regexp.MustCompile(`the bucket lacks`),
		[]edit{
			{"log/commit/carried.go", "m.head.Index.MayCarry() // A hint", "m.head.Index.Carried() // A hint"},
			{"log/commit/machine.go", "return m.head.Index.Abridged && m.head.Version != m.warned", "return false"},
		},
	},
	{
		"no-look-for-the-record", regexp.MustCompile(`the store has dropped the .?record`),
		[]edit{{"log/commit/swap.go", "if !w.looked {", "if false {"}},
	},
	{
		"no-look-for-the-pack", regexp.MustCompile(`the store has dropped its pack`),
		[]edit{{"propose/ownfile.go", "range uploads {", "range uploads[:0] {"}},
	},
	{
		// A committer that takes over writes other bytes under the carried record's key.
		"store-other-bytes", regexp.MustCompile(`the bucket lacks`),
		[]edit{{"log/commit/store.go", "_, err = s.putRecord(ctx, record, record.Carried)", "_, err = s.putRecord(ctx, record, make([]byte, record.Size))"}},
	},
	{
		// A push is refused for an object that only a stale replica lacks.
		"refuse-from-unconfirmed-replica", regexp.MustCompile(`needs only what is retained`),
		[]edit{{"repo/push/check.go", " || p.useConfirmedSnapshot()", ""}},
	},
	{
		"timeout-is-refusal", regexp.MustCompile(`client was told`),
		[]edit{{"replica/recover.go", `Unwrap() error   { return ErrUnknown }`, `Unwrap() error { return nil }`}},
	},
	{
		"no-deduplication", regexp.MustCompile(`after its verdict`),
		[]edit{{"log/wal/state.go", "\ts.Position++\n", `
			s.Position++
			if outcome == Decided && verdict.Code != Void {
				outcome = Pending
			}
		`}},
	},
	{
		"checkpoint-forgets-ids", regexp.MustCompile(`two states|are served as|was acknowledged at|was refused at`),
		[]edit{{"log/wal/checkpoint.go", "s.receipts.load(ofEntries, mem.Verdicts)", ""}},
	},
	{
		// The drop keeps only what was staged before the run was condemned.
		"collect-without-rescue", regexp.MustCompile(`missing object|is not stored|only what is retained`),
		[]edit{unchecked, {"git/prune/rescue.go", "\tif err := m.addRoots(ctx, roots)", "m.within = pack.NewSet(nil)\nif err := m.addRoots(ctx, roots)"}},
	},
	{
		"push-ignores-collection", regexp.MustCompile(`missing object|is not stored|only what is retained`),
		[]edit{{"log/wal/push.go", "if e.Generation != s.Generation || mayBeSwept", "if e.Generation != s.Generation && e.ID.Stamp <= s.Born || s.Life != Alive && e.Generation != s.Generation || mayBeSwept"}},
	},
	{
		"link-closed-generation", regexp.MustCompile(`the bucket lacks|while the log names it`),
		[]edit{
			{"log/wal/index.go", "record.Generation != ix.Generation || ", ""},
			{"log/commit/batch.go", "w.record.Generation != index.Generation", "false"},
		},
	},
	{
		"sweep-open-generation", regexp.MustCompile(`the bucket lacks|while the log names it`),
		[]edit{{"repo/maintain/sweep.go", "g < p.open", "g <= p.open"}},
	},
	{
		"sweep-ignores-forks", regexp.MustCompile(`acme/fork-|in what a fork needs of it: the file \S+ is missing`),
		[]edit{{"repo/maintain/sweep.go", "range claims {", "range claims[:0] {"}},
	},
	{
		"never-adopt", regexp.MustCompile(`peerless push`),
		[]edit{{"log/commit/adopt.go", "a.adopt(info.Key)", "_ = info"}},
	},
	{
		"leak-replaced-pack", regexp.MustCompile(`idle s\d has`),
		[]edit{{"replica/packs.go", "\t\t}\n\t\tp.release()\n", "}\n"}},
	},
}

// operatorBugs show only in the schedules with operators. Each of them was once real.
var operatorBugs = []bug{
	{
		"late-entry-acts-on-later-repository", regexp.MustCompile(`acts on a later repository`),
		[]edit{{"log/wal/state.go", "case s.Log.Deleted <= e.Since || ", "case true || "}, {"log/wal/life.go", " && s.Born <= p", ""}},
	},
	{
		"late-push-after-its-repeat", regexp.MustCompile(`had changed at`),
		[]edit{{"log/wal/push.go", "if s.latestChange(", "if false && s.latestChange("}},
	},
	{
		// A position passes for an identity.
		"splice-restored-log", regexp.MustCompile(`are served as|two states|which no index has had`),
		[]edit{
			{"log/wal/fingerprint.go", "return xxhash.Sum64(data)", "return xxhash.Sum64(data) * 0"},
			{"log/wal/fingerprint.go", "return now.Position < then.Position || ", "return false && "},
			{"log/fence/index.go", "case m.swaps == 0, m.isReplacedBy(ix):", "case true:"},
		},
	},
	{
		"fence-takes-a-recovery-for-a-rollback", regexp.MustCompile(`has not gone back`),
		[]edit{{"log/fence/index.go", "return !ix.Unused() && ix.Position >=", "return false && ix.Position >="}},
	},
	{
		"expire-by-receivers-clock", regexp.MustCompile(`after it was written`),
		[]edit{{"repo/maintain/expire.go", "snap.ChangedAt(ref) > horizon", "(horizon > 1<<60 || time.Now().Unix()-ref.Written <= rule.Seconds)"}},
	},
	{
		"any-push-chooses-default-branch", regexp.MustCompile(`the default branch went`),
		[]edit{{"log/wal/defaultbranch.go", "mayWriteMain := p.Rights >= MayChooseDefault && ", "mayWriteMain := "}},
	},
	{
		"served-main-is-not-the-default", regexp.MustCompile(`another can still become`),
		[]edit{{"log/wal/defaultbranch.go", "name == git.DefaultBranch || ", ""}},
	},
}

// recoveryBugs show only in the schedules with restores and undeletes.
var recoveryBugs = []bug{
	{
		"restore-is-no-fence", regexp.MustCompile(`was applied after the restore`),
		[]edit{{"log/wal/restore.go", "\ts.Restores.Last = s.Position\n", ""}, {"log/wal/entry.go", " || e.Restore != nil\n", "\n"}},
	},
	{
		"restore-forgets-what-it-replaced", regexp.MustCompile(`cannot be fetched|only what is retained|has a gap|history ends at`),
		[]edit{{"log/wal/restore.go", "Kind: EventRestore, Updates: updates,", "Kind: EventRestore,"}},
	},
	{
		"sweep-takes-tables-of-restore", regexp.MustCompile(`\.refs was deleted while the log names it`),
		[]edit{{"log/wal/needs.go", "s.TablesToReplay(ix.Checkpoint.Position)...", "nil..."}},
	},
	{
		"sweep-takes-deleted-repository", regexp.MustCompile(`while the log names it`),
		[]edit{{"log/wal/links.go", "packs = append(packs, d.Fork.Packs...)", "_ = d"}},
	},
	{
		// A deleted repository expires with the events before its successor.
		"deletion-is-forgotten-early", regexp.MustCompile(`is forgotten after only`),
		[]edit{{"repo/maintain/expire.go", "c.unreadDeletions(s)", "c.horizon(s)"}},
	},
	{
		"checkpoint-drops-deleted-events", regexp.MustCompile(`two histories`),
		[]edit{{"log/wal/hook.go", " || f.Log.keepsDeletedEvents(first, last)", ""}},
	},
	{
		"undelete-lacks-last-pushes", regexp.MustCompile(`are served as|has the refs|had its old value`),
		[]edit{{"log/wal/deleted.go", "Changes: s.Refs.Rebase(nil, 0)", "Changes: refs.NewMap()"}},
	},
}

// sharingBugs show only in the schedules in which servers read the index for each other.
var sharingBugs = []bug{
	{
		// A request joins a call to a peer that is in flight.
		"join-call-in-flight", regexp.MustCompile(`stale position`),
		[]edit{
			joinInFlightIf("hops == maxHops && r.sent[len(r.sent)-1].shared"),
			{"log/confirm/confirm.go", "type Read struct {\n", "type Read struct {\nshared bool\n"},
			{"log/confirm/confirm.go", "r.router.chooseFor(read)\n", "r.router.chooseFor(read)\nread.shared = shared\n"},
		},
	},
	{
		"root-joins-read-in-flight", regexp.MustCompile(`stale position`),
		[]edit{joinInFlightIf("hops == 0")},
	},
	{
		"leader-joins-call-in-flight", regexp.MustCompile(`stale position`),
		[]edit{joinInFlightIf("hops == 1")},
	},
	{
		// A peer answers with its head if that was confirmed a moment ago.
		"peer-answers-from-cache", regexp.MustCompile(`stale position`),
		[]edit{answeredRead, {"log/confirm/peer.go", "\thead, err := next(max(call.Hops, 0)).Head(ctx)\n", `
			read := reader.Answered(reader.follower.Latest())
			if !read.head.Known() || reader.SinceAnswered() > readGap {
				read = next(call.Hops)
			}
			head, err := read.Head(ctx)
		`}},
	},
	{
		// An answer also serves the calls that were sent after its own.
		"late-answer-serves-later-call", regexp.MustCompile(`stale position`),
		[]edit{
			{"log/confirm/confirm.go", "\t\tfirst = 0\n", "first = 0\nif read.shared {\nlast = len(r.sent) - 1\n}\n"},
			{"log/confirm/confirm.go", "type Read struct {\n", "type Read struct {\nshared bool\n"},
			{"log/confirm/confirm.go", "r.router.chooseFor(read)\n", "r.router.chooseFor(read)\nread.shared = shared\n"},
		},
	},
}

// sweptBugs show only in the schedules in which packs are swept under slow clones.
var sweptBugs = []bug{
	{
		"swept-block-ends-the-clone", regexp.MustCompile(`cannot be fetched.*has been replaced`),
		[]edit{{"git/pack/read.go", "\tif !s.movesOn(err) {\n\t\treturn e, err\n", "if true {\nreturn e, err\n"}},
	},
	{
		// The part of a peer's answer that never came is taken for zeros.
		"half-an-answer-will-do", regexp.MustCompile(`was served as|Git would reject|is stuck|with no fault about|does not verify`),
		[]edit{{"blocks/peers.go", "return err == nil && q.Piece.Check(dst) == nil", "return (err != nil && !q.File.IsZero() && dst[0] != 0) || q.Piece.Check(dst) == nil"}},
	},
}
