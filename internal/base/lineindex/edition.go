package lineindex

import (
	"maps"
	"slices"

	"fernhill.example/quarry/internal/base/logline"
)

// Edition counts the changes to how package logline reads a line. Indexes of the first edition, which is zero, stay on disk. They differ in this:
//
//   - They lack the words of a field within a message, if the application wrote those with an escape.
//   - They have no time for a line that has it under one of the later names, or with the name of a zone. Such a line may have been dated by another field.
//   - They date a line by a number named time, even beside timestamp or ts.
//
// The words of a band tell whether it can have such a line. If so, the index says nothing about it.
const Edition = 1

var (
	hasMessage    = anyWordOf(logline.MessageNames...)
	mayBeMisdated = Need{choices: [][]Need{{needOfWords("time").And(anyWordOf("timestamp", "ts")), anyWordOf(slices.Sorted(maps.Keys(logline.ZoneOffsets))...)}}}
)

func anyWordOf(words ...string) Need {
	choice := make([]Need, len(words))
	for i, word := range words {
		choice[i] = needOfWords(word)
	}
	return Need{choices: [][]Need{choice}}
}

func (n Need) ofFirstEdition() Need {
	if n.inFirstEdition != nil {
		return *n.inFirstEdition
	}
	return n
}
