package ceph

// The go-ceph module has no asynchronous append, without which a file's appends cannot overlap
// and stay in order. So this file calls librados itself.

/*
#cgo LDFLAGS: -lrados
#include <rados/librados.h>

extern void appended(rados_completion_t, void *);

static inline int start_append(rados_ioctx_t pool, char *object, void *data, size_t length, uintptr_t done) {
	rados_completion_t completion;
	rados_aio_create_completion2((void *)done, appended, &completion);
	int result = rados_aio_append(pool, object, completion, data, length);
	if (result < 0) rados_aio_release(completion);
	return result;
}
*/
import "C"

import (
	"context"
	"fmt"
	"runtime/cgo"
	"strconv"
	"syscall"
	"unsafe"

	"fernhill.example/quarry/compare/load"
)

const (
	// There are several sessions, because each has only one thread for its answers.
	sessionCount = 4
	readBytes    = 4 << 20
)

type cluster struct{ sessions []session }

type session struct {
	handle C.rados_t
	pool   C.rados_ioctx_t
}

func connect(conf string) (load.Client, error) {
	c := new(cluster)
	for range sessionCount {
		s, err := openSession(conf)
		if err != nil {
			c.Close()
			return nil, fmt.Errorf("connecting by librados: %w", err)
		}
		c.sessions = append(c.sessions, s)
	}
	return c, nil
}

func openSession(conf string) (s session, err error) {
	if err := errorOf(C.rados_create(&s.handle, nil)); err != nil {
		return s, err
	}
	if err = errorOf(C.rados_conf_read_file(s.handle, cString(conf))); err == nil {
		err = errorOf(C.rados_connect(s.handle))
	}
	if err == nil {
		err = errorOf(C.rados_ioctx_create(s.handle, cString(pool), &s.pool))
	}
	if err != nil {
		C.rados_shutdown(s.handle)
	}
	return s, err
}

func (c *cluster) locate(file int) (pool C.rados_ioctx_t, object *C.char) {
	return c.sessions[file%len(c.sessions)].pool, cString(strconv.Itoa(file))
}

func (c *cluster) Append(file int, data []byte, done func(error)) {
	pool, object := c.locate(file)
	handle := cgo.NewHandle(done)
	// librados copies the name and the data before it returns.
	if err := errorOf(C.start_append(pool, object, unsafe.Pointer(&data[0]), C.size_t(len(data)), C.uintptr_t(handle))); err != nil {
		handle.Delete()
		done(err)
	}
}

//export appended
func appended(completion C.rados_completion_t, done unsafe.Pointer) {
	err := errorOf(C.rados_aio_get_return_value(completion))
	C.rados_aio_release(completion)
	handle := cgo.Handle(done)
	defer handle.Delete()
	handle.Value().(func(error))(err)
}

// InOrder needs nothing more than Append, because one session keeps its writes to an object in order.
func (c *cluster) InOrder(file, _ int) load.AppendFunc {
	return func(data []byte, done func(error)) { c.Append(file, data, done) }
}

func (c *cluster) Read(ctx context.Context, file int) (content []byte, err error) {
	pool, object := c.locate(file)
	buffer := make([]byte, readBytes)
	for ctx.Err() == nil {
		n := C.rados_read(pool, object, (*C.char)(unsafe.Pointer(&buffer[0])), readBytes, C.uint64_t(len(content)))
		if n <= 0 {
			return content, errorOf(n)
		}
		content = append(content, buffer[:n]...)
	}
	return nil, ctx.Err()
}

func (c *cluster) Close() {
	for _, s := range c.sessions {
		C.rados_ioctx_destroy(s.pool)
		C.rados_shutdown(s.handle)
	}
}

// cString lies in Go's memory, and so needs no freeing.
func cString(text string) *C.char {
	return (*C.char)(unsafe.Pointer(unsafe.StringData(text + "\x00")))
}

func errorOf(result C.int) error {
	if result < 0 {
		return syscall.Errno(-result)
	}
	return nil
}
