package sim

import "time"

// Leap makes both of the process's clocks jump ahead, as a fault in its machine's counter does.
func (p *Process) Leap(by time.Duration) { p.started, p.skew = p.started-by, p.skew+by }
