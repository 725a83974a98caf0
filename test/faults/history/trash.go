package history

// TrashRound is one file's way through the trash, as its only client saw it. Every request in it had a definite answer.
type TrashRound struct {
	Key string
	// Way is how the content was lost: "delete", "put", "truncate" or "rename".
	Way     string
	Content string
	// Statuses are those of the requests that wrote the content and lost it.
	Statuses []int
	// Listed has the sizes that the trash showed under the key right after that, and Left those after the file was taken out.
	Listed, Left []int
	// Purged is false for a file that was restored. Taken is the status of either.
	Purged bool
	Taken  int
	// Restored is what was read afterwards.
	Restored          string
	Lost, LeftTrashAt Time
}
