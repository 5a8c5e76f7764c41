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
)

func (p *plan) copyAll(out io.Writer) error {
	if err := p.load(); err != nil {
		return err
	}
	w, err := pack.NewWriter(out, len(p.nodes), p.space)
	if err != nil {
		return err
	}
	for _, n := range p.order {
		o, err := p.form(n)
		if err == nil {
			err = p.copyOne(w, o)
		}
		if err != nil {
			return err
		}
	}
	return w.Close()
}

func (p *plan) copyOne(w *pack.Writer, o pack.Object) error {
	if o.Depth > 0 && p.Before != nil {
		e, err := p.Source.Entry(o)
		_, added := w.Depth(e.BaseID)
		_, earlier, errFind := p.Before.Find(e.BaseID)
		if err := cmp.Or(err, errFind); err != nil {
			return err
		}
		if !added && !earlier {
			return w.Copy(o, p.Source, p.Before)
		}
	}
	return w.Keep(o, p.Source)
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
			err = j.verifyCopied(o, originals, before)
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

func (j Job) verifyCopied(o pack.Object, originals originals, before *pack.Set) error {
	original, known, errFind := originals.First(o.ID)
	if !known {
		return cmp.Or(errFind, fmt.Errorf("%w: no input has %v", pack.ErrUnsound, o.ID))
	}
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
	sound := o.Type == original.Type && o.Size == original.Size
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
			supplied, err = originals.precedes(is.BaseID, original)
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
