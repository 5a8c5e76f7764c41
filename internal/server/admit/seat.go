package admit

import "context"

// A Seat is a request's place in one lane at a time, for a request that learns
// what kind of work it is as it goes. The zero Seat is in no lane.
type Seat struct{ leave func() }

// Take gives up the present place, and waits for one in the lane.
func (s *Seat) Take(ctx context.Context, lane *Lane, account string) (err error) {
	s.Leave()
	s.leave, err = lane.Enter(ctx, account)
	return err
}

// Leave gives up the present place, if there is one.
func (s *Seat) Leave() {
	if s.leave != nil {
		s.leave()
		s.leave = nil
	}
}
