package flow

import "slices"

// fadeShares is by which part the counts of what keys have asked for fall after each sample. They halve in a quarter of a second.
const fadeShares = 8

func faded(count int) int { return count - (count+fadeShares-1)/fadeShares }

// findGreedy marks the keys that have lately asked for more than their max-min fair share of the writes that were let in.
// While all are let in, that is the key which asks for most.
func (s *Shedder) findGreedy() {
	l := s.Limit
	s.askers = append(s.askers[:0], &l.unkeyed)
	for _, a := range l.accounts {
		s.askers = append(s.askers, a)
	}
	most := slices.MaxFunc(s.askers, func(a, b *account) int { return a.asked - b.asked }).asked
	share := min(fairShare(s.askers, s.admitted), most)
	s.admitted = faded(s.admitted)
	for _, a := range s.askers {
		a.greedy, a.floods, a.asked = a.asked > 0 && a.asked >= share, a.asked >= most/2, faded(a.asked)
		l.forgetIfIdle(a)
	}
}

// fairShare is what each of the keys that ask for most would get, if the others got all that they ask for.
func fairShare(askers []*account, total int) int {
	for share := 0; ; {
		left, wanting := total, 0
		for _, a := range askers {
			if a.asked <= share {
				left -= a.asked
			} else {
				wanting++
			}
		}
		if wanting == 0 || left/wanting <= share {
			return share
		}
		share = left / wanting
	}
}
