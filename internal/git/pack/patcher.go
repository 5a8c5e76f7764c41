package pack

import "io"

// maxInstructionBytes is the length of the longest instruction, and more than that of a delta's two sizes.
const maxInstructionBytes = 1 + maxInsertBytes

// A Patcher is [ApplyDelta] for a delta, a base and a result none of which need be in memory. Write the delta to it, and close it.
type Patcher struct {
	BaseSize int64
	// CopyBase writes a range of the base.
	CopyBase func(w io.Writer, offset, length int64) error
	// Begin is told the size of the result, and returns where that goes.
	Begin func(size int64) (io.Writer, error)

	out       io.Writer
	leftBytes int64
	// pending is the end of what was written, which may be half of an instruction.
	pending []byte
}

func (p *Patcher) Write(delta []byte) (int, error) {
	p.pending = append(p.pending, delta...)
	if len(p.pending) < maxInstructionBytes {
		return len(delta), nil
	}
	return len(delta), p.apply(maxInstructionBytes)
}

// Close writes the rest of the result, and fails unless that is then whole.
func (p *Patcher) Close() error {
	err := p.apply(1)
	if err == nil && p.leftBytes > 0 {
		return ErrDelta
	}
	return err
}

// apply carries out instructions while at least leastBytes are pending.
func (p *Patcher) apply(leastBytes int) (err error) {
	ops := p.pending
	if p.out == nil {
		var baseSize int64
		if baseSize, p.leftBytes, ops, err = splitDelta(ops); err != nil || baseSize != p.BaseSize {
			return ErrDelta
		}
		p.out, err = p.Begin(p.leftBytes)
	}
	for err == nil && len(ops) >= leastBytes {
		var op instruction
		op, ops = nextInstruction(ops)
		switch {
		case op.length == 0 || op.length > p.leftBytes:
			err = ErrDelta
		case op.inserted != nil:
			_, err = p.out.Write(op.inserted)
		case op.offset+op.length > p.BaseSize:
			err = ErrDelta
		default:
			err = p.CopyBase(p.out, op.offset, op.length)
		}
		p.leftBytes -= op.length
	}
	p.pending = append(p.pending[:0], ops...)
	return err
}
