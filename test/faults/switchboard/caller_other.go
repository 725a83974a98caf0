//go:build !linux

package switchboard

import "net"

// identify knows nobody: only Linux is asked who holds a socket.
func (*Switchboard) identify(net.Conn) string { return "" }
