package workload

import (
	"errors"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"

	"fernhill.example/quarry/test/faults/history"
)

// ShippedPrefix is what the names of the shippers' files begin with, their bucket included.
func (w *Workload) ShippedPrefix() string { return "default/" + w.prefix("shipped") }

// ReadRestored follows the load. It records the shippers' files in a folder, into which a backup's point has been restored.
func (w *Workload) ReadRestored(folder string, began, ended history.Time) error {
	for _, file := range w.shippedFiles {
		read := history.ShippedFile{File: file, Call: began, Return: ended, Status: http.StatusOK}
		content, err := os.ReadFile(filepath.Join(folder, w.ShippedPrefix(), file))
		if errors.Is(err, fs.ErrNotExist) {
			read.Status = http.StatusNotFound
		} else if err != nil {
			return err
		}
		findRuns(&read, string(content))
		w.recorder.Record(history.Event{RestoredFile: &read})
	}
	return nil
}
