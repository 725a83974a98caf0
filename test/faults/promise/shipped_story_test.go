package promise

import (
	"net/http"
	"time"

	"fernhill.example/quarry/test/faults/history"
)

// tellOfShippers has two requests that were each sent twice before the last fault. Only the first could be recognized.
func (s *story) tellOfShippers() {
	sent := s.Faults[len(s.Faults)-1].Start - time.Second
	for id := range uint64(2) {
		s.Shipments = append(s.Shipments, history.Shipment{
			ID: id, Files: []string{"log"}, Lines: 3, Once: id == 0, Attempts: 2, Call: sent, Return: sent, Status: http.StatusOK, Rejected: 1,
		})
	}
	runs := []history.Run{{Shipment: 0, Lines: 3}, {Shipment: 1, Lines: 3}, {Shipment: 1, Lines: 3}}
	s.ShippedFiles = []history.ShippedFile{{File: "log", Call: s.now, Status: http.StatusOK, Runs: runs}}
}
