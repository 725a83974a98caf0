package lifecycle_test

import (
	"bytes"
	"os"
	"testing"

	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/testcluster"
)

// docs/security.md: whoever has a store can "receive the copies that are meant for it, and lose them".
// Spoiling a file is listed for a repacker only. Here the host of one store edits its own disk, and nothing else.
func TestOneStoreCannotChangeAFilesContent(t *testing.T) {
	knownbug.Open(t, "store-alters-files")
	cluster := startPaused(t, testcluster.Options{Stores: 4, Gateways: 1})
	honest := []byte("pay 0000100 to account 12345678; reference ....\n")
	// CRC-32C is linear, so four free bytes make up for any other change, in the frame's sum and the chunk's alike.
	forged := withSameCRC(honest, []byte("pay 9999999 to account 66666666; reference ....\n"))
	var files []testcluster.File
	for i := range 24 {
		file := cluster.File(t, "ledger").Beside(i)
		file.Append(honest)
		file.Append([]byte("a second line\n"))
		files = append(files, file)
	}
	// The store is one that readers of the first file use. Its edit is undone if they do not.
	edit := func(store *testcluster.Node, from, to []byte) {
		for path := range store.Files() {
			data, _ := os.ReadFile(path)
			for at := bytes.Index(data, from); at >= 0; at = bytes.Index(data, from) {
				copy(data[at:], to)
				f, err := os.OpenFile(path, os.O_WRONLY, 0)
				if err != nil {
					t.Skip(err)
				}
				_, _ = f.WriteAt(to, int64(at))
				_ = f.Close()
			}
		}
	}
	wrong := func() (count int, last []byte) {
		for _, file := range files {
			if answer := file.Do("GET", "", nil); answer.Status == 200 && !bytes.HasPrefix(answer.Body, honest) {
				count, last = count+1, answer.Body
			}
		}
		return count, last
	}
	for _, name := range files[0].Layout().Extents[0].Stores {
		store := cluster.Node(name)
		edit(store, honest, forged)
		count, body := wrong()
		if count == 0 {
			edit(store, forged, honest)
			continue
		}
		t.Errorf("after only %s was edited, %d of %d files are read with 200 as %q", name, count, len(files), body)
		for _, file := range files {
			file.Post("?repack")
		}
		store.Kill(t)
		count, _ = wrong()
		t.Logf("after a repack, and with %s dead, %d of %d files are still forged", name, count, len(files))
		return
	}
}

// withSameCRC sets the four bytes before the last of a text, so that it has the CRC-32C of another of its length.
func withSameCRC(original, text []byte) []byte {
	const polynomial = 0x82F63B78
	free := len(text) - 5
	var difference uint32
	for i := range free {
		difference ^= uint32(original[i] ^ text[i])
		for range 8 {
			difference = difference>>1 ^ (difference&1)*polynomial
		}
	}
	for i := range 4 {
		text[free+i] = original[free+i] ^ byte(difference>>(8*i))
	}
	return text
}
