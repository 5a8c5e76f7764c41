package git

// A Weight is what a checkout of a tree would take: one for the tree and for each path under it,
// except that a file counts once for each weightBytes. It is exact below Overweight, and zero if unknown.
type Weight uint32

const (
	// MaxWeight is ten million paths, or 610 GiB.
	MaxWeight Weight = 10_000_000
	// Overweight stands for that much or more.
	Overweight  Weight = 1<<24 - 1
	weightBytes        = 64 << 10
)

// WeightOfFile returns the weight of a file, a link or a submodule.
func WeightOfFile(size int64) Weight { return Weight(max(1, (size+weightBytes-1)/weightBytes)) }

// WeightOf returns the weight that a sum is stored as.
func WeightOf(sum int64) Weight { return Weight(min(max(sum, 1), int64(Overweight))) }

// Check returns a *Fault if w is too much, and that is not waived.
func (w Weight) Check(waived Rules) error {
	if w <= MaxWeight {
		return nil
	}
	return waived.Enforce(RuleTreeWeight, "a checkout of it would have over 10 million files and folders, "+
		"where a large file counts once for each 64 KiB")
}
