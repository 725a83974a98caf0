package catalog

import "fernhill.example/quarry/internal/base/sidefile"

// OpenParts follows NewShard, and loads what the shard has in side files. A shard that is never given a folder keeps everything in its store.
func (s *Shard) OpenParts(folder *sidefile.Folder) ([]sidefile.Part, error) {
	receipts, err := s.receipts.openPart(folder)
	if err != nil {
		return nil, err
	}
	files, err := s.hot.openPart(folder)
	if err != nil {
		return nil, err
	}
	return []sidefile.Part{receipts, files}, nil
}
