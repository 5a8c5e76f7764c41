package upload

import (
	"bytes"
	"errors"
	"io"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pktline"
)

const (
	featuresV0 = "multi_ack multi_ack_detailed no-done thin-pack ofs-delta side-band side-band-64k" +
		" shallow deepen-since deepen-not deepen-relative no-progress include-tag filter" +
		" allow-tip-sha1-in-want allow-reachable-sha1-in-want "

	// smallPacketBytes is the limit on packets under plain "side-band".
	smallPacketBytes = 1000
)

func capabilitiesV0(h git.Hash) string { return featuresV0 + ObjectFormat(h) + " " + agent }

func (r *Request) readV0(lines *pktline.Reader) error {
	end, err := readSection(lines, func(key, value []byte) error {
		if string(key) != "want" {
			return r.readFetchLine(key, value)
		}
		id, capabilities, _ := bytes.Cut(value, []byte(" "))
		return errors.Join(r.readCapabilities(capabilities), r.readFetchLine(key, id))
	})
	switch {
	case err != nil:
		return err
	case end != pktline.KindFlush:
		return errors.New("no flush after the wants")
	case len(r.wants) == 0:
		return nil
	}
	r.Command = CommandFetch
	return r.readHaves(lines)
}

func (r *Request) readCapabilities(list []byte) error {
	for name := range bytes.FieldsSeq(list) {
		switch string(name) {
		case "multi_ack":
			r.multiAck = true
		case "multi_ack_detailed":
			r.multiAck, r.multiAckDetailed = true, true
		case "no-done":
			r.noDone = true
		case "side-band":
			r.packetBytes = max(r.packetBytes, smallPacketBytes)
		case "side-band-64k":
			r.packetBytes = pktline.MaxPacketBytes
		default:
			r.readOption(name)
			if err := r.readObjectFormat(name); err != nil {
				return err
			}
		}
	}
	return nil
}

// readHaves reads up to the flush or "done" that ends a round. A client that
// deepens first sends a request that stops short of this, to learn its boundary.
func (r *Request) readHaves(lines *pktline.Reader) error {
	for {
		kind, line, err := lines.Line()
		switch id, isHave := bytes.CutPrefix(line, []byte("have ")); {
		case errors.Is(err, io.EOF) && len(r.haves) == 0:
			return nil
		case err != nil:
			return err
		case kind == pktline.KindFlush || string(line) == "done":
			r.negotiates, r.done = true, kind == pktline.KindData
			return nil
		case !isHave:
			return unexpected(line)
		default:
			if err := r.addID(&r.haves, id); err != nil {
				return err
			}
		}
	}
}

// answerV0 answers one round of a fetch in protocol v0.
func (f *fetch) answerV0() error {
	// The client learns its boundary before it sends a have, and every round must repeat it.
	if err := f.findBoundary(); err != nil {
		return err
	}
	if err := f.findCommons(); err != nil {
		return err
	}
	if f.deepens() {
		f.writeBoundary()
		f.out.controlPacket(pktline.Flush)
	}
	if !f.negotiates {
		return nil
	}
	if ready, err := f.acknowledgeV0(); err != nil || !ready {
		return err
	}
	return f.sendPack()
}

// acknowledgeV0 says which commits are common in the dialect that the client
// chose, and reports whether a pack follows.
func (f *fetch) acknowledgeV0() (packFollows bool, err error) {
	commons := f.span.Haves
	if len(commons) == 0 {
		f.out.line("NAK\n")
		return f.done, nil
	}
	if !f.multiAck {
		f.out.idLine("ACK ", commons[0])
		return f.done, nil
	}
	status, last := " continue", commons[len(commons)-1]
	if f.multiAckDetailed {
		status = " common"
	}
	for _, id := range commons {
		f.out.idLine("ACK ", id, status)
	}
	if !f.done {
		ready, err := f.ready()
		if err != nil {
			return false, err
		}
		ready = ready && f.multiAckDetailed
		if ready {
			f.out.idLine("ACK ", last, " ready")
		}
		f.out.line("NAK\n")
		if !ready || !f.noDone {
			return false, nil
		}
	}
	f.out.idLine("ACK ", last)
	return true, nil
}
