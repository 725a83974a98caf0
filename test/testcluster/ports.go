package testcluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"syscall"
)

// Clusters listen below the ports that the kernel gives to outgoing
// connections, so that a dead node's port is still free when it comes back.
const (
	lowestPort      = 12000
	highestPort     = 32767
	portsPerCluster = 200
)

// A portRange belongs to whichever process listens on its last port. The kernel
// thereby settles races between test processes, and frees the range of one that dies.
type portRange struct {
	first int
	claim net.Listener
}

// reservePorts waits while other test processes have all ranges.
func reservePorts() (reserved portRange, err error) {
	err = poll(Timeout, func() (err error) {
		reserved, err = tryPorts()
		return err
	})
	return reserved, err
}

func tryPorts() (portRange, error) {
	for _, index := range rand.Perm((highestPort - lowestPort) / portsPerCluster) {
		first := lowestPort + index*portsPerCluster
		claim, err := listen(first + portsPerCluster - 1)
		if err != nil {
			continue
		}
		if allFree(first, first+portsPerCluster-1) {
			return portRange{first: first, claim: claim}, nil
		}
		_ = claim.Close()
	}
	return portRange{}, errors.New("no range of loopback ports is free")
}

// SpareAddress is one on loopback that the cluster has reserved and does not use, for a program that runs beside it.
func (c *Cluster) SpareAddress() string {
	return fmt.Sprint("127.0.0.1:", c.ports.first+portsPerCluster-2)
}

func (r portRange) release() error { return r.claim.Close() }

func allFree(first, end int) bool {
	// A child that was forked meanwhile would keep a probe's port until it runs its program.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	for port := first; port < end; port++ {
		listener, err := listen(port)
		if err != nil || listener.Close() != nil {
			return false
		}
	}
	return true
}

func listen(port int) (net.Listener, error) {
	return net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port))
}
