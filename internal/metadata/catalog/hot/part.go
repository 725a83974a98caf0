package hot

import (
	"fernhill.example/quarry/internal/base/kv"
	"fernhill.example/quarry/internal/base/sidefile"
)

// part keeps a table in step with its replica's store: it is committed with each batch, shown to each view, and saved with each drain.
type part struct {
	table *Table
	// saved is the last image, or nothing if that had no files. changed is set if the table differs from it.
	saved   []*sidefile.File
	changed bool
}

// OpenPart fills an empty table from the image that a replica's store names, if there is one.
func (t *Table) OpenPart(folder *sidefile.Folder, now int64) (sidefile.Part, error) {
	p := &part{table: t, saved: folder.Files(imageKind)}
	for _, image := range p.saved {
		if err := t.readImage(image, now); err != nil {
			return nil, err
		}
	}
	return p, nil
}

func (p *part) Commit() sidefile.Backlog {
	p.changed = p.changed || len(p.table.changed) > 0
	if p.table.Commit(); !p.changed {
		return sidefile.Backlog{}
	}
	return sidefile.Backlog{Rewritten: p.table.bytes / 2} // An image has about half the bytes of its table.
}

func (p *part) Over(stored kv.Snapshot) kv.Snapshot {
	files := p.table.Snapshot()
	if files.files == 0 {
		files.Close()
		return stored
	}
	return &view{reader{stored, files}, stored, files}
}

type view struct {
	reader
	stored kv.Snapshot
	hot    *Snapshot
}

func (v *view) Close() {
	v.hot.Close()
	v.stored.Close()
}

// Export has nothing to add. Another replica gets the keys of a view, and so gets hot files as cold ones.
func (*part) Export() sidefile.Export { return nil }

func (p *part) Freeze() sidefile.Save {
	if !p.changed {
		return func(*sidefile.Folder) ([]*sidefile.File, error) { return p.saved, nil }
	}
	files := p.table.Snapshot()
	p.changed = false
	return func(folder *sidefile.Folder) ([]*sidefile.File, error) {
		defer files.Close()
		if p.saved = nil; files.files == 0 {
			return nil, nil
		}
		image, err := folder.Create(imageKind)
		if err != nil {
			return nil, err
		}
		p.saved = []*sidefile.File{image}
		return p.saved, files.writeImage(image)
	}
}
