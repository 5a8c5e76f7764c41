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

var bugs = []bug{
	{
		// The committer answers as it sends the swap.
		"acknowledge-before-swap", regexp.MustCompile(`was acknowledged at|no index has had`),
		[]edit{{"log/commit/swap.go", "\tc.swapping = true\n", `
			c.swapping = true
			for _, b := range a.batches {
				for _, r := range b.requests {
					r.finish(result{head: Head{Index: a.index, Version: "early", encoded: a.index.Encode()}})
					r.finish, r.ctx = func(result) {}, c.ctx
				}
			}
		`}},
	},
	{
		// A replica that has just had news from its peers does not ask the bucket.
		"trust-gossip", regexp.MustCompile(`stale position`),
		[]edit{{"replica/confirm.go", "\tread := r.nextReadLocked()\n", `
			if head := r.head; head.Known() && time.Since(r.lastActivity) < time.Second {
				r.mu.Unlock()
				return head, nil
			}
			read := r.nextReadLocked()
		`}},
	},
	{
		"join-read-in-flight", regexp.MustCompile(`stale position`),
		[]edit{{"replica/confirm.go", "\tif r.next != nil {\n", `
			if len(r.sent) > 0 {
				return r.sent[len(r.sent)-1]
			}
			if r.next != nil {
		`}},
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
		},
	},
	{
		// A swap that got no answer is reported as one that did not happen.
		"unknown-swap-is-lost", regexp.MustCompile(`client was told`),
		[]edit{
			{"log/commit/swap.go", "\tc.noAnswerLocked()\n", "c.noAnswerLocked()\nc.failAllLocked(bucket.ErrConflict)\n"},
			{"log/commit/forward.go", "if err == nil || ctx.Err() != nil ||", "if err == nil || errors.Is(err, bucket.ErrConflict) || ctx.Err() != nil ||"},
			{"log/commit/forward.go", "import (\n", "import (\n\"kedge.dev/kedge/internal/bucket\"\n"},
			{"replica/propose.go", "import (\n", "import (\n\"kedge.dev/kedge/internal/bucket\"\n"},
			{"replica/propose.go", "r.spawnLocked(func() { r.submit(submitting, p, known) })", `
				lost := false
				r.spawnLocked(func() {
					head, _, err := r.set.commits.Submit(submitting, r.repo, p, known)
					r.mu.Lock()
					defer r.mu.Unlock()
					lost = errors.Is(err, bucket.ErrConflict)
					r.learnLocked(head)
					r.notifyLocked()
				})`},
			{"replica/propose.go", "\t\treturn outcome != wal.Pending\n", `
				if lost && outcome == wal.Pending {
					outcome, verdict = wal.Decided, wal.Verdict{Code: wal.Outdated}
				}
				return outcome != wal.Pending
			`},
		},
	},
	{
		// A record is linked whole, with pushes that were only prewritten.
		"link-prewritten-push", regexp.MustCompile(`client was told|the bucket lacks`),
		[]edit{{"log/commit/prewrite.go", "b.record.Skip(n)", "_ = n"}},
	},
	{
		// A push is refused for an object that only a stale replica lacks.
		"refuse-from-unconfirmed-replica", regexp.MustCompile(`needs only what is retained`),
		[]edit{{"repo/push/check.go", " || p.useConfirmedSnapshot()", ""}},
	},
	{
		"timeout-is-refusal", regexp.MustCompile(`client was told`),
		[]edit{{"replica/propose.go", `fmt.Errorf("%w: %w", ErrUnknown, err)`, "err"}},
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
		[]edit{{"log/wal/checkpoint.go", "s.verdicts.Load(v)", "_ = v"}},
	},
	{
		// The drop keeps only what was staged before the run was condemned.
		"collect-without-rescue", regexp.MustCompile(`missing object|is not stored|only what is retained`),
		[]edit{{"repo/maintain/collect.go", "r.keep(ctx, space, before, source, marker.Marked())", "r.keep(ctx, space, before, source, marker.Marked().Without(marker.Marked()))"}},
	},
	{
		"push-ignores-collection", regexp.MustCompile(`missing object|is not stored|only what is retained`),
		[]edit{{"log/wal/push.go", "if e.Generation != s.Generation || mayBeSwept", "if e.Generation != s.Generation && e.ID.Stamp <= s.Born || s.Life != Alive && e.Generation != s.Generation || mayBeSwept"}},
	},
	{
		"link-closed-generation", regexp.MustCompile(`the bucket lacks|while the log names it`),
		[]edit{
			{"log/wal/index.go", "record.Generation != ix.Generation || ", ""},
			{"log/commit/swap.go", "case b.record.Generation != c.head.Index.Generation:", "case false:"},
		},
	},
	{
		"sweep-open-generation", regexp.MustCompile(`the bucket lacks|while the log names it`),
		[]edit{{"repo/maintain/sweep.go", "g < p.open", "g <= p.open"}},
	},
	{
		"sweep-ignores-forks", regexp.MustCompile(`acme/fork-`),
		[]edit{{"repo/maintain/sweep.go", "range snap.Holds {", "range snap.Holds[:0] {"}},
	},
	{
		"never-adopt", regexp.MustCompile(`peerless push`),
		[]edit{{"log/commit/announce.go", "c.adoptMarkerLocked(info.Key)", "_ = info"}},
	},
	{
		"leak-replaced-pack", regexp.MustCompile(`idle s\d has`),
		[]edit{{"replica/packs.go", "\t\tp.release()\n", ""}},
	},
}

// operatorBugs show only in the schedules with operators. Each of them was once real.
var operatorBugs = []bug{
	{
		"late-entry-acts-on-later-repository", regexp.MustCompile(`acts on a later repository`),
		[]edit{{"log/wal/state.go", "case s.Deleted <= e.Since || ", "case true || "}, {"log/wal/life.go", " && s.Born <= p", ""}},
	},
	{
		"late-push-after-its-repeat", regexp.MustCompile(`had changed at`),
		[]edit{{"log/wal/push.go", "if s.mayHaveChangedSince(", "if false && s.mayHaveChangedSince("}},
	},
	{
		// A position passes for an identity.
		"splice-restored-log", regexp.MustCompile(`are served as|two states|which no index has had`),
		[]edit{
			{"log/wal/fingerprint.go", "return xxhash.Sum64(data)", "return xxhash.Sum64(data) * 0"},
			{"log/wal/fingerprint.go", "return now.Position < then.Position || ", "return false && "},
		},
	},
	{
		"expire-by-receivers-clock", regexp.MustCompile(`after it was written`),
		[]edit{{"repo/maintain/branches.go", "snap.ChangedAt(ref) > horizon", "(horizon > 1<<60 || now.Unix()-ref.Written <= rule.Seconds)"}},
	},
	{
		"any-push-chooses-default-branch", regexp.MustCompile(`the default branch went`),
		[]edit{{"log/wal/defaultbranch.go", `s.DefaultBranch == "" && p.Rights >= MayChooseDefault`, `s.DefaultBranch == ""`}},
	},
}
