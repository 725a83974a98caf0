package switchboard

import (
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"strings"
)

// identify returns the party that holds the other end of a loopback connection.
func (s *Switchboard) identify(connection net.Conn) (name string, known bool) {
	s.mutex.Lock()
	parties := maps.Clone(s.parties)
	s.mutex.Unlock()

	// The kernel's table can skip a line while it changes.
	const attempts = 5
	for range attempts {
		socket := farSocket(connection)
		for name, pid := range parties {
			if socket != "" && holds(pid(), socket) {
				return name, true
			}
		}
	}
	return "", false
}

// farSocket returns what a descriptor of the connection's other end links to.
func farSocket(connection net.Conn) string {
	const localColumn, remoteColumn, inodeColumn = 1, 2, 9
	far := fmt.Sprintf(":%04X", connection.RemoteAddr().(*net.TCPAddr).Port)
	near := fmt.Sprintf(":%04X", connection.LocalAddr().(*net.TCPAddr).Port)
	table, _ := os.ReadFile("/proc/net/tcp") // without it, nobody is known
	for line := range strings.Lines(string(table)) {
		if !strings.Contains(line, far) {
			continue
		}
		columns := strings.Fields(line)
		if strings.HasSuffix(columns[localColumn], far) && strings.HasSuffix(columns[remoteColumn], near) {
			return "socket:[" + columns[inodeColumn] + "]"
		}
	}
	return ""
}

func holds(pid int, socket string) bool {
	descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid)) // the pattern is valid
	for _, descriptor := range descriptors {
		if target, err := os.Readlink(descriptor); err == nil && target == socket {
			return true
		}
	}
	return false
}
