package credit

import "time"

const (
	// MaxClockStep is the most that one piece of news moves a [Line]'s clock.
	MaxClockStep = 100 * time.Millisecond
	// What piles up in a silence is no backlog, so that is at most maxAges times the mean age of those under way.
	maxAges = 3
)

// A Line is what is under way at a stage. Its backlog is how long they will take, at the rate at which they end.
// That goes by a clock which only news from the stage moves. So one that falls behind has a backlog, and one that is silent has none.
// The zero value is empty. It is not safe for concurrent use.
type Line struct {
	underWay int
	// clock is what their ages go by, and enteredAt the sum of its readings as they entered.
	clock, enteredAt time.Duration
	// ended is how many have ended in elapsed. Both fade.
	ended   float64
	elapsed time.Duration
	// moved is when the clock last did, or the line began.
	moved time.Time
}

// Enter returns what [Line.Leave] needs.
func (l *Line) Enter() (entered time.Duration) {
	if l.underWay == 0 {
		l.moved = time.Now()
	}
	l.underWay++
	l.enteredAt += l.clock
	return l.clock
}

// Leave follows each Enter.
func (l *Line) Leave(entered time.Duration) {
	l.underWay--
	l.ended++
	l.enteredAt -= entered
}

// Move takes in news, and returns for how long there had been none. The rate is over about so many pieces of it.
func (l *Line) Move(pieces int) (silence time.Duration) {
	silence = time.Since(l.moved)
	step := min(silence, MaxClockStep)
	l.clock += step
	l.elapsed += step - l.elapsed/time.Duration(pieces)
	l.ended -= l.ended / float64(pieces)
	l.moved = l.moved.Add(silence)
	return silence
}

// Len returns how many are under way.
func (l *Line) Len() int { return l.underWay }

// Backlog is zero while fewer than standing are under way. That must be positive.
func (l *Line) Backlog(standing int) time.Duration {
	if l.underWay < standing {
		return 0
	}
	meanAge := l.clock - l.enteredAt/time.Duration(l.underWay)
	return min(time.Duration(float64(l.elapsed)*float64(l.underWay)/max(1, l.ended)), maxAges*meanAge)
}
