package flow

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"
)

// A path is a model of a link, whose queue grows by what is sent beyond its capacity.
type path struct {
	link
	at             time.Duration
	queued, passed float64
	// total is what has passed in all runs.
	total float64
}

var senders [40]Conn

// run sends as much as is offered and allowed. It returns the longest wait in the queue.
// Some of every eight answers have a slow line of their own.
func (p *path) run(period time.Duration, offered, capacity float64, slowLines int) (worst time.Duration) {
	const step = time.Millisecond / 4
	p.passed = 0
	for n := range int(period / step) {
		rate := offered
		if p.rate > 0 {
			rate = min(rate, p.rate)
		}
		// Senders' windows bound the queue.
		bytes := min(rate*step.Seconds(), capacity*(0.1+step.Seconds())-p.queued)
		left := min(p.queued+bytes, capacity*step.Seconds())
		p.queued += bytes - left
		p.passed += left
		p.total += left
		p.at += step
		delay := time.Duration(p.queued / capacity * float64(time.Second))
		worst = max(worst, delay)
		if n%8 < slowLines {
			delay += time.Second
		}
		p.note(p.at, sender{conn: &senders[n%len(senders)]}, int64(bytes), delay)
	}
	return worst
}

func TestFullLinkKeepsAShortQueueAndStaysBusy(t *testing.T) {
	for _, capacity := range []float64{20e6, 125e6, 1250e6} {
		p := new(path)
		p.run(3*time.Second, 10*capacity, capacity, 0)
		worst := p.run(5*time.Second, 10*capacity, capacity, 0)
		if used := p.passed / 5 / capacity; worst > 5*maxQueueDelay || used < 0.85 {
			t.Errorf("at %g bytes a second, packets waited up to %v, and %.2f of the link was used", capacity, worst, used)
		}
		p.run(3*time.Second, capacity/2, capacity, 0)
		if p.rate != 0 {
			t.Errorf("with half of the link free, it is still held to %g", p.rate)
		}
	}
}

func TestSlowLinesOfSomeClientsDoNotSlowTheOthers(t *testing.T) {
	p := new(path)
	p.run(time.Second, 100e6, 125e6, 5)
	if p.rate != 0 {
		t.Errorf("the link is held to %g", p.rate)
	}
	p.run(time.Second, 100e6, 125e6, 8)
	if p.rate < 33e6 || p.rate > 34e6 {
		t.Errorf("when every client claims a delay, the link is held to %g, want a third of what it carried", p.rate)
	}
}

func TestDelayThatNoLimitMendsCostsLittle(t *testing.T) {
	const period = 200 * time.Millisecond
	for _, delayed := range []time.Duration{period, period * 7 / 10} {
		p := new(path)
		for range 300 {
			p.run(delayed, 100e6, 125e6, 8)
			p.run(period-delayed, 100e6, 125e6, 0)
		}
		if share := p.total / p.at.Seconds() / 100e6; share < 0.9 {
			t.Errorf("with all delayed for %v of each %v, %.2f of what was offered got through", delayed, period, share)
		}
		p.run(restTime+3*time.Second, 1250e6, 125e6, 0)
		if worst := p.run(time.Second, 1250e6, 125e6, 0); worst > 5*maxQueueDelay {
			t.Errorf("when the link was then full, packets waited up to %v", worst)
		}
	}
}

func TestDelaysThatMeanNothingAreIgnored(t *testing.T) {
	var unknown, sparse, few link
	for n := range 1000 {
		at := time.Duration(n) * time.Millisecond
		from := sender{conn: &senders[n%len(senders)]}
		unknown.note(at, from, linkStepBytes, -1)
		sparse.note(250*at, from, linkStepBytes, time.Second)
		few.note(at, sender{conn: &senders[n%(minSenders-1)]}, linkStepBytes, time.Second)
	}
	if unknown.rate != 0 || sparse.rate != 0 || few.rate != 0 {
		t.Errorf("clients that read slowly hold the link to %g, a few bytes now and then to %g, and a few clients to %g", unknown.rate, sparse.rate, few.rate)
	}
}

func TestFeignedDelayHoldsBackNoOtherAccount(t *testing.T) {
	// The last has the same token, at another address.
	for i, innocent := range [][]string{{"other"}, {"acme", "ci", "root", "sibling"}, {"acme", "ci", "root", "evil"}} {
		address := []string{"", "", "elsewhere"}[i]
		var l link
		root, n := newAccount(nil, ""), 0
		send := func(honest bool) {
			for range 10 * len(senders) {
				n++
				from, delay := sender{&senders[n%len(senders)], root.leaf([]string{"acme", "ci", "root", "evil", fmt.Sprint(n)}), ""}, time.Second
				if honest && n%windowSteps == 0 {
					from, delay = sender{new(Conn), root.leaf(innocent), address}, 0
				}
				l.note(time.Duration(n)*10*time.Millisecond, from, linkStepBytes, delay)
			}
		}
		send(false)
		if l.rate == 0 {
			t.Fatal("alone, the delayed connections should be paced")
		}
		send(true)
		if l.rate != 0 {
			t.Errorf("%v sees no delay, and is held to %g", innocent, l.rate)
		}
	}
}

func TestPacedLinkIsSharedByAccount(t *testing.T) {
	onRig(t, func(r *rig) {
		const rate = 16 * mib
		r.link = link{rate: rate, began: now() + forever} // The window never ends, so the rate stands.
		sent := map[int]*atomic.Int64{2: {}, 40: {}}
		for answers, total := range sent {
			for range answers {
				ticket := r.request(fmt.Sprint(answers))
				ticket.conn.raw = rawSocket{}
				r.running.Go(func() {
					for ticket.awaitLink(linkStepBytes) == nil {
						total.Add(int64(linkStepBytes * time.Second / rate))
					}
				})
			}
		}
		r.pass(4 * time.Second)
		r.expectShare("two answers", sent[2], 4*time.Second, 0.5)
		r.expectShare("another tenant's forty", sent[40], 4*time.Second, 0.5)
	})
}
