package history

// PeriodRead is a read by time of a file whose only writer is the reader.
type PeriodRead struct {
	File         string
	Since, Until Time
	// Appends are what the file consists of, though overwrites and truncations may have hit them. Repacked says that it has fewer pieces.
	Appends  []DatedAppend
	Repacked bool

	Status int
	// The answer is the bytes [From, To). Sound says that they are the file's.
	From, To int
	Sound    bool
}

// DatedAppend is the bytes [From, To) of a file, which were first written between Call and Return.
type DatedAppend struct {
	From, To     int
	Call, Return Time
}
