package mount

import (
	"errors"

	"fernhill.example/quarry/client"
)

// fillingGap makes a write at an offset, or a truncation to it. A retained file takes no gap, so that gets its zeros as appends.
// Otherwise cp would leave a stump of a sparse file, which nobody could remove.
func (m *Mount) fillingGap(name client.File, id string, offset int64, change func() (client.Info, error)) (client.Info, error) {
	info, refusal := change()
	if !errors.Is(refusal, client.ErrRetained) {
		return info, refusal
	}
	info, err := m.statOf(name, id)
	if err != nil {
		return client.Info{}, err
	} else if info.Size >= offset {
		return client.Info{}, refusal
	}
	zeros := make([]byte, min(offset-info.Size, wholeBytes))
	for size := info.Size; size < offset; {
		added, err := name.Append(m.ctx, zeros[:min(offset-size, wholeBytes)], client.IfFileID(id), client.IfSize(size))
		if err != nil {
			return client.Info{}, err
		}
		size = added.Size
	}
	return change()
}
