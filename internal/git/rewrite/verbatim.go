package rewrite

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/scratch"
)

func (p *plan) copyAll(out io.Writer) error {
	ids, err := scratch.NewIDs(p.space, p.Count)
	if err != nil {
		return err
	}
	for o, err := range cost.Each(p.ctx, p.Forms) {
		if err != nil {
			return err
		}
		ids.Add(o.ID)
	}
	w, err := pack.NewWriter(out, ids.Len(), p.space)
	if err != nil {
		return err
	}
	c, next := &copier{plan: p, to: w, scanner: p.Source.Scan(), lineages: map[git.ID]lineage{}}, 0
	done := cost.Tally(p.ctx, "objects written", ids.Len())
	for o, err := range p.Forms {
		// The ids are in the order of their first forms.
		if err == nil && next < ids.Len() && o.ID == ids.At(next) {
			next++
			done.Add(1)
			err = c.copyOne(o)
		}
		if err := cmp.Or(err, cost.Check(p.ctx)); err != nil {
			return err
		}
	}
	if next < ids.Len() {
		return scratch.ErrDamaged
	}
	return w.Close()
}

func (c *copier) copyOne(o pack.Object) error {
	if heir, ok := c.Heirs[o.ID]; ok {
		if done, err := c.restOnHeir(o, heir); done || err != nil {
			return err
		}
	}
	if raw := scanWhole(c.scanner, o); raw != nil {
		if h, n, err := pack.ParseHeader(o.ID.Hash(), raw); err == nil && !h.IsDelta() {
			return c.to.AddCompressed(o, h.Size, raw[n:])
		}
	}
	if o.Depth > 0 && c.Before != nil {
		e, err := c.Source.Entry(o)
		if err != nil {
			return err
		}
		if !e.IsDelta() {
			return c.to.Copy(o, c.Source, c.Before)
		}
		_, precedes := c.to.Depth(e.BaseID)
		if !precedes {
			_, precedes, err = c.Before.Find(e.BaseID)
		}
		if !precedes && err == nil && c.Coming != nil {
			precedes, err = c.Coming(e.BaseID)
		}
		if err != nil {
			return err
		}
		if !precedes {
			return c.copyOrphan(o, e)
		}
	}
	return c.to.Keep(o, c.Source)
}

// scanWhole returns the entry of a small object that is no delta, or else nil.
func scanWhole(scanner *pack.Scanner, o pack.Object) []byte {
	if o.Depth > 0 {
		return nil
	}
	return scanner.Raw(o)
}

// verifyRows checks a copy that is one pack. Its rows must be the first forms, in their order,
// so both are read from start to end, and only bases and repeated objects are looked up.
func (j Job) verifyRows(ctx context.Context, f *pack.File) error {
	inputs, output, row := j.Source.Scan(), pack.NewSet(nil, f).Scan(), 0
	done := cost.Tally(ctx, "objects checked", j.Count)
	for original, err := range j.Forms {
		done.Add(1)
		var o pack.Object
		if err == nil && row < f.Len() {
			o, err = f.At(row)
		}
		if err := cmp.Or(err, cost.Check(ctx)); err != nil {
			return err
		}
		precedes := func(id git.ID) (bool, error) {
			form, ok, err := f.Find(id)
			return ok && int(form.Row) < row, err
		}
		if o.ID != original.ID {
			if repeated, err := precedes(original.ID); !repeated {
				return cmp.Or(err, fmt.Errorf("%w: it lacks %v", pack.ErrUnsound, original.ID))
			}
			continue
		}
		if raw := scanWhole(inputs, original); raw == nil || !sameRow(o, original) || !bytes.Equal(raw, scanWhole(output, o)) {
			if err := j.verifyCopied(o, original, j.Before, precedes); err != nil {
				return err
			}
		}
		row++
	}
	if row < f.Len() {
		return fmt.Errorf("%w: no input has its last %d objects", pack.ErrUnsound, f.Len()-row)
	}
	return nil
}

func sameRow(a, b pack.Object) bool {
	return a.Type == b.Type && a.Size == b.Size && a.Level == b.Level
}

// verifyCopy needs to rebuild only the entries that differ from their originals. The same
// bytes on the same base, which lies earlier and so has been verified, yield the same object.
func (j Job) verifyCopy(ctx context.Context, before *pack.Set, f *pack.File) error {
	var inputs []*pack.File
	for o, err := range j.Forms {
		if err != nil {
			return err
		}
		if len(inputs) == 0 || inputs[len(inputs)-1] != o.File {
			inputs = append(inputs, o.File)
		}
	}
	originals := originals{pack.NewSet(nil, inputs...), make(map[*pack.File]int, len(inputs))}
	for i, input := range inputs {
		originals.places[input] = i
	}
	for o, err := range f.All() {
		if err == nil {
			err = j.verifyByID(o, originals, before)
		}
		if err := cmp.Or(err, cost.Check(ctx)); err != nil {
			return err
		}
	}
	return nil
}

// originals is the packs that a copy was made from.
type originals struct {
	*pack.Set
	places map[*pack.File]int
}

// precedes reports whether they hold an object ahead of one of their forms.
func (s originals) precedes(id git.ID, form pack.Object) (bool, error) {
	first, ok, err := s.First(id)
	return ok && cmp.Or(cmp.Compare(s.places[first.File], s.places[form.File]), cmp.Compare(first.Row, form.Row)) < 0, err
}

func (j Job) verifyByID(o pack.Object, originals originals, before *pack.Set) error {
	original, known, errFind := originals.First(o.ID)
	if !known {
		return cmp.Or(errFind, fmt.Errorf("%w: no input has %v", pack.ErrUnsound, o.ID))
	}
	return j.verifyCopied(o, original, before, func(id git.ID) (bool, error) { return originals.precedes(id, original) })
}

// verifyCopied compares an object with its original. Precedes says whether the inputs hold another ahead of that.
func (j Job) verifyCopied(o, original pack.Object, before *pack.Set, precedes func(git.ID) (bool, error)) error {
	was, errWas := j.Source.Entry(original)
	is, errIs := o.Entry()
	if err := cmp.Or(errWas, errIs); err != nil {
		return err
	}
	was, errWas = j.Source.Load(was)
	is, errIs = j.Source.Load(is)
	if err := cmp.Or(errWas, errIs); err != nil {
		return err
	}
	sound := sameRow(o, original)
	sameKind := is.Kind == was.Kind || (is.IsDelta() && was.IsDelta())
	if !sameKind || is.BaseID != was.BaseID || is.Size != was.Size || !bytes.Equal(is.Data, was.Data) {
		if err := j.Source.VerifyEntry(o, is); err != nil {
			return err
		}
	}
	if is.Kind == pack.KindRefDelta {
		_, earlier, err := before.First(is.BaseID)
		if !earlier && err == nil && j.Before == nil {
			// The original obeys the order rule, so a base that the inputs did not supply is in an earlier pack.
			var supplied bool
			supplied, err = precedes(is.BaseID)
			earlier = !supplied
		}
		if err != nil {
			return err
		}
		sound = sound && earlier
	}
	if !sound {
		return fmt.Errorf("%w: %v differs from its original", pack.ErrUnsound, o.ID)
	}
	return nil
}
