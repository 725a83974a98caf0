package history

// Shipment is one request of a log shipper, with all its attempts. It has so many Lines for each of its Files.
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
}

// Stored reports whether it was acknowledged.
func (s Shipment) Stored() bool { return s.Status/100 == 2 }

// ShippedFile is a whole read of a file that shippers write.
type ShippedFile struct {
	File string
	Call Time
	// Status is zero if there was no definite answer. Torn is its first line that no shipper sent to it.
	Status int
	Torn   string `json:",omitzero"`
	Runs   []Run
}

// Run is consecutive lines of one shipment, which begin with its line number First.
type Run struct {
	Shipment     uint64
	First, Lines int
}
