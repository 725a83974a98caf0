package catalog

// A shard applies one log entry at a time, so whatever one of them takes, all others wait for.
// A command may do work in proportion to its own size, and visit a few extents. Work beyond that
// comes out of a budget which all commands of the log entry share. Once that is used up, a command
// either leaves its work for later (edit.go, sweep.go), or changes nothing and is answered BUSY.
//
// The budget counts extents and other small records, whether or not they were in memory, so
// that all replicas count alike. Files with many names have a second budget (manynames.go).

// Limits bound the work of a log entry. Tests set small ones, so that short files behave as long ones.
type Limits struct {
	// Budget is how many extents a log entry may visit. The command that uses it up may visit as many again.
	Budget int
	// FreeExtents is how many extents a command may visit even when the budget is used up.
	FreeExtents int
	// PageBytes is the size at which a page of a layout is closed.
	PageBytes int
	// DecodedRecords is how many a table keeps between runs of commands. The garbage collector visits every part of each.
	DecodedRecords int
}

// defaultLimits allow a few milliseconds of work, and a page holds about a dozen extents.
var defaultLimits = Limits{Budget: MaxPage, FreeExtents: 32, PageBytes: 512, DecodedRecords: 1024}

func (c *core) charge(records int) { c.spent += records }

func (c *core) exhausted() bool { return c.spent >= c.Limits.Budget }

// allowance is how many extents a command may visit next.
func (c *core) allowance() int { return max(c.Limits.Budget-c.spent, c.Limits.FreeExtents) }
