package commit

import (
	"slices"
	"time"
)

// A leader checks the time with its followers before it stamps a user's change (see raftgroup.Host.CheckTime). A notice lets it do so
// while the change's bytes are being stored. A check serves only what was announced, or had come, before it was asked.

const (
	// noticeLife bounds how far a check may lie before its stamp.
	noticeLife = 100 * time.Millisecond
	// coarsestGrid bounds what a gateway may claim.
	coarsestGrid = 5 * time.Millisecond
	// mostAnnounced bounds the notices on the grid whose commits are still to come.
	mostAnnounced = 256
)

// notice says that commits will follow. Its grid is zero unless its batch has left on one.
type notice struct {
	number   uint64
	at, grid time.Duration
	check    *timeCheck
}

// timeCheck is one question to the followers. Its number is zero until it has been asked.
type timeCheck struct {
	groups []uint32
	number uint64
	// If a round is worth holding for it, it is awaited until its answer comes, but not beyond overdueAt.
	awaited   bool
	overdueAt time.Duration
}

func (c *timeCheck) isAwaited(now time.Duration) bool {
	return c != nil && c.awaited && now < c.overdueAt
}

// announcements are what a leader has been told of commits to come.
type announcements struct {
	// recent notices lie at their numbers. Two that share a place cost one of them its check.
	recent [4096]*notice
	// announced are those on the grid whose commits have not come.
	announced []*notice
	// The last notice on the grid is lastOnGrid. Its beat began at beatAt, and has had heard notices. The beat before had expected.
	lastOnGrid      *notice
	beatAt          time.Duration
	heard, expected int
	// forming is the check that has not been asked yet, or nil. checkTime is how long an answer has lately taken.
	forming   *timeCheck
	checkTime time.Duration
}

// Announce takes in a notice. One on the grid shares its check with the others of its beat: that is asked with the last
// of them, if the beat is as full as the one before, and otherwise with the first commit.
func (r *Rounds[R]) Announce(number uint64, groups []uint32, grid time.Duration) {
	r.mu.Lock()
	now := r.rt.Elapsed()
	n := &notice{number: number, at: now, grid: min(grid, coarsestGrid)}
	r.recent[number%uint64(len(r.recent))] = n
	if n.grid <= 0 {
		n.check = &timeCheck{groups: groups}
		r.askAndUnlock(n.check)
		return
	}
	if now-r.beatAt > n.grid/2 {
		r.beatAt, r.heard, r.expected = now, 0, r.heard
	}
	r.announced = slices.DeleteFunc(r.announced, func(old *notice) bool { return now-old.at > noticeLife })
	r.announced = append(r.announced[max(len(r.announced)+1-mostAnnounced, 0):], n)
	r.lastOnGrid, n.check = n, r.joinCheck(groups...)
	if r.heard++; r.heard < r.expected {
		r.mu.Unlock()
		return
	}
	r.askAndUnlock(r.takeCheck(now))
}

// arrived returns the notice of a proposal that has come, or nil.
func (a *announcements) arrived(number uint64, now time.Duration) *notice {
	n := a.recent[number%uint64(len(a.recent))]
	if number == 0 || n == nil || n.number != number || now-n.at > noticeLife {
		return nil
	}
	if at := slices.Index(a.announced, n); at >= 0 {
		a.announced = slices.Delete(a.announced, at, at+1)
	}
	return n
}

// isOnGrid reports whether batches are coming on a grid.
func (a *announcements) isOnGrid(now time.Duration) bool {
	return a.lastOnGrid != nil && now-a.lastOnGrid.at < 2*a.lastOnGrid.grid
}

// awaitsCompany reports whether commits are still to come that left on the same beat as a notice's.
func (a *announcements) awaitsCompany(beat *notice) bool {
	return slices.ContainsFunc(a.announced, func(n *notice) bool { return (n.at - beat.at).Abs() <= beat.grid/2 })
}

func (a *announcements) joinCheck(groups ...uint32) *timeCheck {
	if a.forming == nil {
		a.forming = &timeCheck{awaited: true}
	}
	for _, group := range groups {
		if at, found := slices.BinarySearch(a.forming.groups, group); !found {
			a.forming.groups = slices.Insert(a.forming.groups, at, group)
		}
	}
	return a.forming
}

// takeCheck ends the forming of a check, and returns it or nil. If a follower is slow to answer, the round
// leaves without that, and the host asks the others.
func (a *announcements) takeCheck(now time.Duration) *timeCheck {
	check := a.forming
	if a.forming = nil; check != nil {
		check.overdueAt = now + companyWait + 2*a.checkTime
	}
	return check
}

// askAndUnlock asks a check, unless it is nil.
func (r *Rounds[R]) askAndUnlock(check *timeCheck) {
	if r.mu.Unlock(); check == nil {
		return
	}
	askedAt := r.rt.Elapsed()
	var numbered, answered bool // The answer may come before the number has been noted.
	note := func(change func()) {
		r.mu.Lock()
		change()
		ends := check.awaited && numbered && answered
		if ends {
			check.awaited = false
			r.checkTime += (min(r.rt.Elapsed()-askedAt, longestRound) - r.checkTime) / 8
		}
		if r.mu.Unlock(); ends {
			r.advance()
		}
	}
	number := r.config.CheckTime(check.groups, func() { note(func() { answered = true }) })
	note(func() { check.number, check.groups, numbered = number, nil, true })
}
