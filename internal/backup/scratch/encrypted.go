package scratch

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io/fs"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// encrypted gives each file a key of its own, which is only in memory. So neither a killed program nor
// the disk's free blocks tell the names of an encrypted backup. A file is written once, from its start on.
type encrypted struct {
	vfs.FS
	// keys has a cipher.Block for each path.
	keys sync.Map
}

func (e *encrypted) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	var secret [32]byte
	_, _ = rand.Read(secret[:]) // Neither can fail.
	key, _ := aes.NewCipher(secret[:])
	file, err := e.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	e.keys.Store(name, key)
	return &encryptedFile{File: file, key: key}, nil
}

func (e *encrypted) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	key, known := e.keys.Load(name)
	if !known {
		return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
	}
	file, err := e.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return &encryptedFile{File: file, key: key.(cipher.Block)}, nil
}

func (e *encrypted) Link(from, to string) error {
	err := e.FS.Link(from, to)
	if key, known := e.keys.Load(from); known && err == nil {
		e.keys.Store(to, key)
	}
	return err
}

func (e *encrypted) Rename(from, to string) error {
	if err := e.FS.Rename(from, to); err != nil {
		return err
	} else if key, known := e.keys.LoadAndDelete(from); known {
		e.keys.Store(to, key)
	}
	return nil
}

func (e *encrypted) Remove(name string) error {
	e.keys.Delete(name)
	return e.FS.Remove(name)
}

func (*encrypted) OpenReadWrite(string, vfs.DiskWriteCategory, ...vfs.OpenOption) (vfs.File, error) {
	return nil, errors.ErrUnsupported
}

func (*encrypted) ReuseForWrite(string, string, vfs.DiskWriteCategory) (vfs.File, error) {
	return nil, errors.ErrUnsupported
}

type encryptedFile struct {
	vfs.File
	key cipher.Block
	// offset is where Read or Write goes on.
	offset int64
}

// crypt is AES in counter mode, which both encrypts and decrypts.
func (f *encryptedFile) crypt(bytes []byte, offset int64) {
	var counter, skipped [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	stream := cipher.NewCTR(f.key, counter[:])
	stream.XORKeyStream(skipped[:], skipped[:offset%aes.BlockSize])
	stream.XORKeyStream(bytes, bytes)
}

// Write changes the bytes, which a [vfs.File] may.
func (f *encryptedFile) Write(bytes []byte) (int, error) {
	f.crypt(bytes, f.offset)
	f.offset += int64(len(bytes)) // Even after a failure, no part of the key stream is used twice.
	return f.File.Write(bytes)
}

func (*encryptedFile) WriteAt([]byte, int64) (int, error) { return 0, errors.ErrUnsupported }

func (f *encryptedFile) Read(into []byte) (int, error) {
	count, err := f.File.Read(into)
	f.crypt(into[:count], f.offset)
	f.offset += int64(count)
	return count, err
}

func (f *encryptedFile) ReadAt(into []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(into, offset)
	f.crypt(into[:count], offset)
	return count, err
}
