package history

// Shipment is one request of a log shipper, with all its attempts, or one write through a mount. It has so many Lines for each of its Files.
type Shipment struct {
	ID       uint64
	Protocol string
	Files    []string
	Lines    int

	// Once says that the documents promise to recognize its retries.
	Once     bool
	Attempts int

	Call, Return Time
	// Status is zero if it was given up in doubt. Rejected is what a success said of the one malformed record that each request has.
	Status, Rejected int
	Failure          string `json:",omitzero"`
}

// Stored reports whether it was acknowledged.
func (s Shipment) Stored() bool { return s.Status/100 == 2 }

// ShippedFile is a whole read of a file that shippers write. That of a restored file lasts as long as its backup's round.
type ShippedFile struct {
	File   string
	Call   Time
	Return Time `json:",omitzero"`
	// Status is zero if there was no definite answer. Torn is its first line that no shipper sent to it.
	Status  int
	Torn    string `json:",omitzero"`
	Runs    []Run
	Failure string `json:",omitzero"`
}

// Run is consecutive lines of one shipment, which begin with its line number First.
type Run struct {
	Shipment     uint64
	First, Lines int
}
