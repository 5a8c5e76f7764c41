package diff

import "errors"

// maxRepeats is the most times that a line may occur, and still hold two texts together.
const maxRepeats = 64

var errAllCommon = errors.New("every shared line is too common to match by")

type histogram struct {
	*Differ
	old, new []int32
	// While a part of old is searched, count and first say how often and where each
	// number occurs in it, and next links each line to its next occurrence.
	count, first, next []int32
}

// markHistogram matches the best run of lines that two texts share, and then does the same on each side of it.
func (d *Differ) markHistogram(old, new marks) error {
	search := histogram{d, old.lines, new.lines, d.counts[0], make([]int32, len(d.numbers)), make([]int32, len(old.lines))}
	for todo := []Hunk{{Span{0, len(old.lines)}, Span{0, len(new.lines)}}}; len(todo) > 0; {
		h := todo[len(todo)-1]
		todo = todo[:len(todo)-1]
		run, err := search.bestRun(h)
		switch {
		case errors.Is(err, errAllCommon):
			err = d.markMyers(old.part(h.Old), new.part(h.New))
		case run.Old.Len() == 0:
			old.set(h.Old)
			new.set(h.New)
		default:
			todo = append(todo, h.before(run), h.after(run))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// bestRun returns shared lines within h. A run takes the place of an earlier one if it is longer, or has a rarer line.
func (d *histogram) bestRun(h Hunk) (best Hunk, err error) {
	if h.Old.Len() == 0 || h.New.Len() == 0 {
		return best, nil
	}
	for i := h.Old.End - 1; i >= h.Old.Start; i-- {
		line := d.old[i]
		d.next[i] = d.first[line]
		d.first[line] = int32(i)
		d.count[line]++
	}
	rarest := int32(maxRepeats + 1)
	shared := false
	err = d.step(h.Old.Len() + h.New.Len())
	for j := h.New.Start; j < h.New.End && err == nil; {
		line := d.new[j]
		shared = shared || d.count[line] > 0
		resume := j + 1
		if d.count[line] <= rarest {
			i := int(d.first[line])
			for left, covered := d.count[line], 0; left > 0 && err == nil; left-- {
				if i >= covered {
					run, rarity := d.widen(h, i, j)
					if run.Old.Len() > max(best.Old.Len(), 1) || rarity < rarest {
						best = run
						rarest = rarity
					}
					covered = run.Old.End
					resume = max(resume, run.New.End)
					err = d.step(run.Old.Len())
				}
				i = int(d.next[i])
			}
		}
		j = resume
	}
	for _, line := range d.old[h.Old.Start:h.Old.End] {
		d.count[line] = 0
	}
	if err == nil && shared && rarest > maxRepeats {
		err = errAllCommon
	}
	return best, err
}

// widen returns the run within h around two equal lines, and how often its rarest line occurs.
func (d *histogram) widen(h Hunk, i, j int) (run Hunk, rarity int32) {
	run = Hunk{Span{i, i + 1}, Span{j, j + 1}}
	for run.Old.Start > h.Old.Start && run.New.Start > h.New.Start && d.old[run.Old.Start-1] == d.new[run.New.Start-1] {
		run.Old.Start--
		run.New.Start--
	}
	for run.Old.End < h.Old.End && run.New.End < h.New.End && d.old[run.Old.End] == d.new[run.New.End] {
		run.Old.End++
		run.New.End++
	}
	rarity = d.count[d.old[i]]
	for _, line := range d.old[run.Old.Start:run.Old.End] {
		rarity = min(rarity, d.count[line])
	}
	return run, rarity
}
