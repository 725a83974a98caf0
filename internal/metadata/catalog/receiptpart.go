package catalog

import (
	"fernhill.example/quarry/internal/base/kv"
	"fernhill.example/quarry/internal/base/sidefile"
)

// The kinds of side file for byKey and for refusals. A saved layer's kind has layerSuffix too.
var receiptKinds = [2]string{"receipts", "refusals"}

const layerSuffix = "-index"

// receiptPart keeps a shard's files of receipts in step with its store.
type receiptPart struct {
	log *receiptLog
	// These are as of the last commit.
	committed    [len(receiptKinds)]committedLayers
	freeStoredAt uint64
}

// committedLayers is an index at some moment. Only the last layer can have got more receipts since: it had so many closed pages, and that open one.
type committedLayers struct {
	layers []*indexLayer
	closed int
	open   []byte
}

func (l *receiptLog) indexes() [len(receiptKinds)]*receiptIndex {
	return [...]*receiptIndex{&l.byKey, &l.refusals}
}

func (l *receiptLog) openPart(folder *sidefile.Folder) (sidefile.Part, error) {
	for kind, x := range l.indexes() {
		saved := folder.Files(receiptKinds[kind] + layerSuffix)
		for i, pages := range folder.Files(receiptKinds[kind]) {
			if i == len(saved) { // Only the last may have been unfinished.
				saved = append(saved, nil)
			}
			layer, err := x.openLayer(pages, saved[i])
			if err != nil {
				return nil, err
			}
			x.layers = append(x.layers, layer)
		}
	}
	p := &receiptPart{log: l}
	l.hasFolder = true
	p.Commit()
	return p, nil
}

func (p *receiptPart) Commit() sidefile.Backlog {
	for kind, x := range p.log.indexes() {
		p.committed[kind] = committedLayers{layers: x.layers}
		if f := x.last().pageFile(); f != nil {
			p.committed[kind].closed, p.committed[kind].open = f.closed, f.open
		}
	}
	p.freeStoredAt = p.log.freeStoredAt
	return p.log.backlog
}

// Over adds nothing, as no view reads a receipt.
func (*receiptPart) Over(stored kv.Snapshot) kv.Snapshot { return stored }

// Export yields the pages as records of the store. The other replica keeps them there until they expire.
func (p *receiptPart) Export() sidefile.Export {
	committed, next := p.committed, p.freeStoredAt
	return func(yield func(key, value []byte) bool) error {
		for _, c := range committed {
			for i, l := range c.layers {
				if l.file == nil {
					continue
				}
				closed, open := c.closed, c.open
				if i < len(c.layers)-1 {
					closed, open = l.file.closed, nil
				}
				for number := 0; number < closed || number == closed && len(open) > 0; number, next = number+1, next+1 {
					page := open
					if number < closed {
						var err error
						if page, err = l.file.closedPage(number); err != nil {
							return err
						}
					}
					if !yield(receiptPage{l.first.period, next}.key(), page) {
						return nil
					}
				}
			}
		}
		return nil
	}
}

// frozenLayer is what a save is to write of a layer.
type frozenLayer struct {
	layer    *indexLayer
	kind     string
	pages    int
	finished bool
	note     receiptsNote
}

func (p *receiptPart) Freeze() sidefile.Save {
	var frozen []frozenLayer
	for kind, x := range p.log.indexes() {
		for _, l := range x.layers {
			if f := l.file; f != nil {
				f.closePage()
				frozen = append(frozen, frozenLayer{l, receiptKinds[kind], f.closed, f.finished, receiptsNote{l.first.period, uint32(l.receipts), l.began}})
			}
		}
	}
	p.log.backlog = sidefile.Backlog{}
	return func(folder *sidefile.Folder) (files []*sidefile.File, err error) {
		for _, l := range frozen {
			f := l.layer.file
			if err = f.savePages(folder, l.kind, l.pages, l.note); err == nil && l.finished && f.savedLayer == nil {
				err = l.layer.save(folder, l.kind+layerSuffix)
			}
			if err != nil {
				return nil, err
			}
			if files = append(files, f.pages); l.finished {
				files = append(files, f.savedLayer)
			}
		}
		return files, nil
	}
}
