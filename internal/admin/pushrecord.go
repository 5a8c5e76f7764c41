package admin

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"reflect"
	"slices"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/server/api"
)

// One rule tells lag from another's change: a value on the other host is replaced only if it is the one that was last copied,
// or the ref has had it in Kedge since the last pass. Kedge keeps an [api.PushRecord] of that pass.

const (
	// logLookups run at once.
	logLookups = 16
	// maxUnequalRefs are stored. Any others are judged by the record's position and sums, which is stricter.
	maxUnequalRefs = 512
	// sumGroups bounds a record's sums. Each is of the refs whose names hash to it, and has its number in its low bits.
	sumGroups = 2048
	sumBytes  = 8
)

// A pushRecorder is an otherHost's memory of its passes.
type pushRecorder struct {
	// stored is what Kedge had for this host when it was last listed, and listedAt Kedge's position just before that.
	stored   []api.PushRecord
	listedAt wal.Position
	// last is this process's own record, and saved the last that Kedge has taken.
	last, saved api.PushRecord
	// theirs has the refs that were found to have someone else's value.
	theirs map[string]foreignValue
	// judged says that every other value of the last listing came from Kedge, and changed that last may be out of date.
	judged, changed bool
	// warned says that the user knows that the record is not being kept.
	warned bool
}

type foreignValue struct{ present, copied git.ID }

func digestOf(text string) string { return fmt.Sprintf("%.12x", sha256.Sum256([]byte(text))) }

func covers(r *api.PushRecord, name string) bool {
	return wal.Mirror{Only: r.Only, Except: r.Except}.Covers(name)
}

// records has the latest first. Mirrors with other patterns know about some of the same refs.
func (h *otherHost) records() []api.PushRecord {
	all := append([]api.PushRecord{h.last}, h.stored...)
	slices.SortStableFunc(all, func(a, b api.PushRecord) int { return cmp.Compare(b.Position, a.Position) })
	return all
}

// lastPass returns what the latest record that covers a ref says of it, and which that is.
func lastPass(records []api.PushRecord, name string) (api.UnequalRef, int) {
	i := slices.IndexFunc(records, func(r api.PushRecord) bool { return covers(&r, name) }) // The process's own does.
	if unequal, ok := records[i].Unequal[digestOf(name)]; ok {
		return unequal, i
	}
	return api.UnequalRef{Since: records[i].Position}, i
}

type refSums [sumGroups]uint64

func groupOf(name string) uint64 { return xxhash.Sum64String(name) % sumGroups }

// sums are of the host's refs that a record takes for Kedge's.
func (h *otherHost) sums(r *api.PushRecord) *refSums {
	var sums refSums
	for name, id := range h.sender.target {
		isCopied := covers(r, name) && h.aliases[name] == "" && sliceRefOf(name) != h.sender.sliceRef
		if isCopied && (len(r.Unequal) == 0 || !r.Unequal[digestOf(name)].Foreign) {
			sums[groupOf(name)] ^= xxhash.Sum64String(name+id.String()) &^ (sumGroups - 1)
		}
	}
	return &sums
}

func (s *refSums) encode() (data []byte) {
	for group := range uint64(sumGroups) {
		if s[group] != 0 {
			data = binary.BigEndian.AppendUint64(data, s[group]|group)
		}
	}
	return data
}

// changesSince is zero for each group of refs that is as a record left it.
func (h *otherHost) changesSince(r *api.PushRecord) *refSums {
	changes := h.sums(r)
	for data := r.Sums; len(data) >= sumBytes; data = data[sumBytes:] {
		sum := binary.BigEndian.Uint64(data)
		changes[sum%sumGroups] ^= sum &^ (sumGroups - 1)
	}
	return changes
}

// foreign applies the rule. With no record, the last pass may be as old as the retained log.
func (h *otherHost) foreign(ctx context.Context, p plan) (foreign []git.Ref, _ error) {
	suspects := p.without(func(ref git.Ref) bool { return h.sender.target[ref.Name].IsZero() || h.aliases[ref.Name] != "" })
	records := h.records()
	changes := make([]*refSums, len(records))
	theirs := make([]foreignValue, len(suspects))
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(logLookups)
	for i, ref := range suspects {
		present := h.sender.target[ref.Name]
		last, r := lastPass(records, ref.Name)
		if changes[r] == nil {
			changes[r] = h.changesSince(&records[r])
		}
		if present == last.Copied || (!last.Foreign && changes[r][groupOf(ref.Name)] == 0) {
			h.hasCopy = true
			continue
		}
		_, wasUnequal := records[r].Unequal[digestOf(ref.Name)]
		lookups.Go(func() error {
			had, err := h.from.kedge.once(ctx, h.Repo, git.Ref{Name: ref.Name, ID: present}, last.Since, last.Copied)
			if had || err != nil {
				return err
			}
			if !wasUnequal && last.Since != 0 {
				if last.Copied, err = h.from.kedge.valueAt(ctx, h.Repo, ref.Name, last.Since); isTransient(err) {
					return err // After any other failure, the log has forgotten it.
				}
			}
			theirs[i] = foreignValue{present: present, copied: last.Copied}
			return nil
		})
	}
	err := lookups.Wait()
	h.theirs = make(map[string]foreignValue)
	for i, ref := range suspects {
		if !theirs[i].present.IsZero() {
			h.theirs[ref.Name] = theirs[i]
			foreign = append(foreign, ref)
		}
	}
	return foreign, err
}

// attempt records even a pass that fails, since that may have pushed some refs.
func (h *otherHost) attempt(ctx context.Context, pass func() error) error {
	err := pass()
	h.record(ctx, err == nil)
	return err
}

// record only warns if Kedge cannot keep it. A repository must be able to leave an earlier release, or a bucket that takes no writes.
func (h *otherHost) record(ctx context.Context, ended bool) {
	if h.judged && h.changed {
		h.last = h.describePass()
		h.hasCopy = len(h.last.Sums) > 0
		h.changed = false
	}
	// Of a pass that broke off far behind, the earlier record explains more than a shortened one would.
	if reflect.DeepEqual(h.last, h.saved) || (!ended && len(h.last.Unequal) > maxUnequalRefs) {
		return
	}
	if err := h.from.kedge.KeepPushRecord(ctx, string(h.Repo), shortened(h.last)); err == nil {
		h.saved = h.last
		h.warned = false
	} else if !h.warned && ctx.Err() == nil {
		h.warned = true
		if refusal, ok := errors.AsType[*api.Error](err); ok {
			err = refusal.Refusal()
		}
		h.Progress(fmt.Sprintf("Warning: Kedge has not recorded this pass, so another run may take a rollback on %s for lag: %v", h.shown, err))
	}
}

func (h *otherHost) describePass() api.PushRecord {
	r, earlier := h.newRecord(h.source.ID, h.from.cursor), h.records()
	for _, ref := range h.planAll() {
		present := h.sender.target[ref.Name]
		last, _ := lastPass(earlier, ref.Name)
		// A push whose answer was lost may yet land, so a ref that is behind keeps its position.
		unequal := api.UnequalRef{Since: cmp.Or(last.Since, h.listedAt), Copied: present}
		if value, ok := h.theirs[ref.Name]; ok && value.present == present {
			unequal = api.UnequalRef{Since: h.listedAt, Copied: value.copied, Foreign: true}
		}
		if h.aliases[ref.Name] == "" {
			r.Unequal[digestOf(ref.Name)] = unequal
		}
	}
	r.Sums = h.sums(&r).encode()
	return r
}

func (h *otherHost) newRecord(sourceID string, at wal.Position) api.PushRecord {
	return api.PushRecord{
		Host: digestOf(h.owned.Of), Only: h.owned.Only, Except: h.owned.Except, SourceID: sourceID, Position: at, Unequal: make(map[string]api.UnequalRef),
	}
}

// shortened keeps first the refs whose copied values would be forgotten.
func shortened(r api.PushRecord) api.PushRecord {
	r.Unequal = maps.Clone(r.Unequal)
	for _, evenCopied := range []bool{false, true} {
		maps.DeleteFunc(r.Unequal, func(_ string, ref api.UnequalRef) bool {
			return len(r.Unequal) > maxUnequalRefs && (evenCopied || ref.Copied.IsZero())
		})
	}
	return r
}

// loadRecords comes before the host is listed, so that no record is newer than the listing.
func (h *otherHost) loadRecords(ctx context.Context) error {
	h.judged = false
	h.hasCopy = false
	found, err := h.from.kedge.PushRecords(ctx, string(h.Repo))
	if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Status == http.StatusNotFound { // An earlier release keeps none.
		described, err := h.from.describe(ctx)
		if err != nil {
			return err
		}
		found = api.PushRecords{Position: described.Position, Records: h.stored}
	} else if err != nil {
		return fmt.Errorf("read %s: %w", h.from.shown, err)
	}
	h.listedAt = found.Position
	h.stored = slices.DeleteFunc(found.Records, func(r api.PushRecord) bool { return r.Host != digestOf(h.owned.Of) })
	if !h.claimed {
		h.stored = append(h.stored, h.recordOfFile()...)
	}
	// What was copied from a part of the log that has been lost may be its last copy, and so counts as another's.
	disown := func(r *api.PushRecord) {
		if !found.HasHad(r.Position) {
			r.Sums = nil
			r.Unequal = nil
		}
	}
	disown(&h.last)
	for i := range h.stored {
		disown(&h.stored[i])
	}
	if latest := h.records()[0]; latest.SourceID != "" {
		h.source.ID = latest.SourceID
	}
	return nil
}
