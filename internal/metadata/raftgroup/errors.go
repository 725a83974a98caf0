package raftgroup

import (
	"errors"
	"fmt"
)

// NotLeaderError means that the request certainly had no effect, because this
// node does not lead the group.
type NotLeaderError struct {
	// Leader is the best guess at who does, or zero.
	Leader uint64
	// LacksPanel is set if the group has no leader because too few of its panel answer.
	LacksPanel bool
}

func (e *NotLeaderError) Error() string {
	if e.Leader == 0 {
		return "this node does not lead the group, and knows no leader"
	}
	return fmt.Sprintf("this node does not lead the group; try node %d", e.Leader)
}

var (
	// ErrOverloaded means that the request certainly had no effect, because
	// earlier ones are still waiting.
	ErrOverloaded = errors.New("the group has too much work waiting")
	// ErrUnknown means that the command may have been applied, or may yet be.
	ErrUnknown = errors.New("the outcome is unknown")
	// ErrTooLarge refuses a command of more than MaxCommandBytes.
	ErrTooLarge = errors.New("the command is too large")
)
